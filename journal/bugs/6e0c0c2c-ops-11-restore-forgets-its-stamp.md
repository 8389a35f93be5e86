# ops-11: a subtree forgot the stamp that it first came with

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A region from another cluster was deleted, and restored from the new cluster's own backup. A region of another stamp was then let in, and 500 coins were lost (`ops_restore_forgets_its_stamp`).

## Cause

A restore that needed no source of its own removed the one at its root. So did a restore that was refused.

## Fix

Both leave the earlier source in place, or put it back.

## Test

`in_place::a_subtree_keeps_the_stamp_that_it_first_came_with` of the command's tests.

## Cost

None.
