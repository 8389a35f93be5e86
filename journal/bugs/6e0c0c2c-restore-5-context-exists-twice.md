# restore-5: a context that had left a restored subtree existed twice

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A pet with 500 coins left its region after the backup. The region was deleted and restored, and the world had two such pets (`restore_doubles_who_has_left`).

## Cause

Only unique names were looked for elsewhere.

## Fix

Before a restore in place, the command reads a snapshot of the world, and looks for the identities of the backup's contexts. It names each that it finds, and asks. It asks too if it can't read the world.

Looking at forwarding addresses would have passed the reproduction, but they last for a retry window, and most restores come later. Leaving the context out was turned down, since its owner's fields may count on it.

## Test

`in_place::a_context_that_has_left_is_doubled_only_if_the_operator_agrees` of the command's tests, which failed before the fix.

## Cost

A restore in place costs the cluster as much as a backup, unless all its contexts have unique names. While a shard is down or another restore is loading, it needs `--yes`.
