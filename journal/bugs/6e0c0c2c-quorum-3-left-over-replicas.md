# quorum-3: a left-over replica stayed for good

2027-01-09 · replication · current

## How it showed
A model found it on real nodes. A value that had been erased stayed in the files of a node that had been away.

## Cause
A replica asked only the members that it knew, and they had all been replaced.

## Fix
It also shows itself to the voters that the directory names. Only their answer erases it; erasing on gossip alone was rejected. Damaged and half-built replicas ask too. See [the design](../decisions/one-history.md).

## Test
`a_left_over_replica_erases_itself_once_it_hears_who_the_voters_are` in `crates/replica/tests/group/former_members.rs`, and the check `quorum_erasure_at_a_returned_node`.

## Cost
A few more statuses from a replica that has no leader.
