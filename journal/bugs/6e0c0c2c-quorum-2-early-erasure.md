# quorum-2: a moved replica erased itself too early

2027-01-09 · replication · current

## How it showed
A model found it on real nodes. A blackout with two lost disks, just after a move, left a shard without a leader.

## Cause
The replica was told once all voters held its removal. They had not flushed that it was committed, so after the blackout it was a third stale voter.

## Fix
Acknowledgements carry the last membership whose commit is flushed, and the leader waits for that. See [the design](../decisions/one-history.md).

## Test
`two_disks_may_be_lost_in_a_blackout_just_as_a_removed_replica_has_erased_itself` in `crates/replica/tests/group/former_members.rs`, which failed first, and the checks `quorum_blackout_during_drain*`.

## Cost
One more flush before a promotion, and one before an erasure.
