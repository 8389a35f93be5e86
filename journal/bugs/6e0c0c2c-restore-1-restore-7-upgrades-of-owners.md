# restore-1 and restore-7: a restored subtree got its owner's upgrade twice, or never

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. The root's upgrade turns each region's coins into cents. A region with 500 cents came back with 50,000 in a new cluster, and with 5 from an earlier backup (`restore_roots_upgrade_runs_again`, `restore_misses_roots_upgrade`).

## Cause

A subtree's state depends on its owners' versions, which the restore did not look at. A new cluster's root is at version 1 until its first event.

## Fix

The owners' versions are read from a larger file, and a subtree's own backup has them in its header. If one differs from the build's, the command asks. The owners' due upgrades run before anything is loaded.
If the file does not tell, the lowest version that the old cluster remembered counts.

Running an upgrade for the restored subtree alone is not possible: it is the author's code, and reaches all children.

## Test

`restored_builds::an_owners_upgrade_does_not_run_again_over_a_restored_subtree` and `a_subtree_that_has_missed_its_owners_upgrade_is_restored_only_if_the_operator_agrees` of the command's tests, which failed before the fix.

## Cost

The command also asks about upgrades that touch no child. A subtree's backup waits up to 4 s for each owner that does not answer, if that kind has had several versions.
