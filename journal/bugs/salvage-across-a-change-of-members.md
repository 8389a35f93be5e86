# A salvage passed over the best replica if another survivor had missed its joining

2027-01-02 · salvage and lost nodes · replaced by [A rescue in place of a salvage](../decisions/rescue.md)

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

## A survivor that has not heard of the better replica
A second model found that a survivor whose own directory was not settled was told of no voters, and so compared its log with nobody's. And one that knew of a voter but had not heard from it
took it for no better. Either could win against a newer member, and give up writes that this still had.

The node that takes the command now sends the list of those that it tells, and refuses with 503 until its own directory is settled. A survivor asks each of them for its status, and stands only when all
have answered. Its own directory matters only for going on empty. `a_salvage_waits_to_hear_from_a_member_that_the_survivor_does_not_know` fails without that.
The packet `Salvage` has the list, in version 7 of the peers' protocol. A salvage waits while a link between two of the shard's nodes is down.

## A second opinion
It held. The lane's half now has three scripts in `salvaged_moves`: a survivor whose directory is out of date gives way to a better one that is told a second later; it does not wait for good for a wiped member that
it never knew; and a node that has only its saved directory refuses the command.
