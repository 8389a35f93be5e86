# A salvage passed over the best replica if another survivor had missed its joining

## How it showed
In a group test. Node 5 replaces node 3 while nodes 3 and 4 are cut off, and the other three disks are then lost. Node 4 won the salvage among the old voters, and gave up six
confirmed writes that node 5 still held.

And if node 5 was away for such a salvage, it kept its replica for ever, and went on asking the others for their status.

## Cause
A replica compared logs only with the voters that it knew. And a removal counts only if its version is at least the receiver's, but a salvage may give up versions.

## Fix
- A salvage comes with the directory's voters. A replica does not stand while one of those has a better log and is a voter by that log.
- A replica says that another was removed only once it has applied an entry of its era. That proves that the salvage is committed, so a receiver from an earlier era keeps a
  copy and goes, whatever the versions.

## Test
`a_salvage_goes_on_from_the_best_replica_though_another_does_not_know_it_as_a_member` and `a_member_that_a_salvage_has_forgotten_keeps_a_copy_and_goes`, in
`crates/replica/tests/group/lineages.rs`. Both failed before.

## Cost
None in speed or format. The best replica still needs an answer from every voter that its own log names. If one of those has since been retired, a node of that name must be
started, with an empty disk. A survivor that is only a learner by its own log is still passed over.

## What remains
A second reader found a gap, which has not been reproduced and has no test. A survivor whose directory is not settled, or does not show the shard as unavailable yet, is told of no voters
(`Lane::salvage`). It then compares its log with nobody's, and can win against a newer member, which keeps a copy. The fix to try is to pass the record's members for that comparison always,
and to demand a settled directory only for going on empty.
