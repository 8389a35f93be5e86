# raft-5: after a loss of power, one follower with a full disk kept its shards down

## How it showed
All five nodes rebooted while one follower was behind and had no credit. Nothing was served. `lost` was refused, since the node was up, and `status` advised a salvage.

## Cause
The winner of a recovery election commits nothing until every replica that voted holds its first entry. The full one could be sent no entries. One that needed a snapshot held the shard up too, for as long as that took.

## Fix
That rule does two things. Votes arrive over time, so a voter may since have lost its disk and rejoined under another leader, and an answer *after* the win proves that it has not.
And a replica that holds the entry votes for no log without it. Neither needs the entries before it.

So such a replica now *pledges* the entry (`replica/pledge.rs`). It flushes its position as the least log that it will vote for, as it does when it gives up its log for a snapshot, and then says so.
The winner still waits for every voter, in the generation that voted. A pledge never counts towards a commit, and does not improve a recovery status.

- It is asked for only once a quorum holds the entry. Otherwise the entry could be lost, and the pledge would refuse every candidate that is left.
- A log from before a salvage gives none, since it would then pass for one of the new era. An empty one does. Nor is one asked for at a founding.

The other way was to leave the replica out if the tolerance allows. That does without an operator what only `lost` may do, and drops the proof above, so it was not taken.

## Test
`a_shard_serves_after_a_power_loss_of_all_though_one_follower_is_full` was the bug's expected failure. `pledges.rs` in the replica's group tests has the rest, and some of it fails if pledges are
not asked for, are asked for too early, or don't bind.

## What remains
A disk that fails even the write of a vote, because something else has filled it, still holds up a recovery election. So does a full follower whose log is from before a salvage, during that or later.
`status` then says to check the disks for room before a salvage, but does not name the node. Give it room, or stop it and call `loom lost`.
`a_disk_that_fails_every_write_holds_up_no_recovery_election` and `a_full_disk_from_before_a_salvage_holds_up_no_recovery_election` are expected to fail.

## Cost
An `append` has one more byte, and there is one more message, under peer protocol 7. Nothing changes on disk.

## A second opinion
The random group tests had no disks without credit. `no_confirmed_write_is_lost_when_power_fails_while_disks_are_used_up` now mixes those with repeated losses of power, wiped and old disks, `lost`, salvages and changes of members and
of machines, and demands a write whenever all nodes are up. In 6,000 seeds no confirmed write was lost, and reading found no way either: a pledge counts only in the generation and the term that voted, as holding the entry does.

But shards stopped in three ways. An *empty* full follower gave no pledge in a shard that had ever been salvaged. It now does (`an_empty_follower_pledges_in_a_shard_that_was_once_salvaged`). The second is
[raft-13](raft-13-a-full-follower-blocks-rejoins.md), which is fixed. The third is the log from before a salvage that is named above, which seed 3611 met.

If all the disks that hold a pledged entry are replaced by old copies, which is beyond the tolerance, the pledge refuses every candidate and no salvage is offered. Wiping the disk that pledged should end that, but this was not run.
