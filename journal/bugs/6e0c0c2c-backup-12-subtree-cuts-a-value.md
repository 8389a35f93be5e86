# backup-12: `restore --context` cut a long value, and reported success

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A town with values of 700 KB lived on another shard than its region. Taken out of the world's backup, one value could no longer be read (`backup_subtree_cuts_a_value`).

## Cause

A subtree takes along its owners' parts of expired dates, under its own root's path. Shards are read side by side, so such a part could lie between two stretches of a long value.
The staged stretches had no key, and went to whichever cell ended next.

## Fix

A part of expired dates no longer touches what is staged. Staged stretches carry a hash of their key, and both the vetting and the import reject another cell before their end.
The command runs the same vetting on the file, and also refuses a value that never ends.

Sorting those parts to the front in the command would have mended this trigger alone, and left the import as trusting as it was.

## Test

`a_long_value_is_whole_wherever_expired_dates_lie_among_its_parts` and `the_start_of_a_long_value_is_never_joined_to_another_cell` in `testing/api/tests/api/restores.rs`. Both failed before the fix.

## Cost

The command parses each cell once. Files that 6e0c0c2c wrote were whole, and now restore so.
