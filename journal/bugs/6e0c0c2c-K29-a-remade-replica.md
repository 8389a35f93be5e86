# K29: a replica that was made again was taken for an old one

2027-01-09 · replication · current

## How it showed
A model noted it: a node returned to an earlier `LOOM_WITNESS_DIR` after its replica had been removed and made again.

## Cause
Erasure dropped the list of the lineages that the disk had had.

## Fix
The tombstone keeps that list. Two clusters that share one guard directory still confuse each other. See [the design](../decisions/one-history.md).

## Test
`a_disk_whose_replica_was_removed_and_made_again_under_another_guard_is_not_taken_for_old`, which had been expected to fail.

## Cost
None.
