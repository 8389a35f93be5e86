# user-3: a backup from amid a deploy was restored into a build that could not read it

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A new node had upgraded a context. The backup was restored into the old build without a word, and the context did not answer (`user_restore_into_a_build_that_cannot_read_it`).

## Cause

Any build that some node had been running was excused from the check, so that a deploy which was turned back would not block restores.

## Fix

Only a build that all nodes ran is excused. No build is excused if a context in the file has a higher version than it knows, since the new node may have been down at the time.

## Test

`restored_builds::a_backup_from_amid_a_deploy_is_refused_by_the_earlier_build` of the command's tests, which failed before the fix.

## Cost

The earlier build needs `--force-schema` for such a backup, even if the later one had written nothing yet.
