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
- A log from before a salvage gives none, since it would then pass for one of the new era. Nor is one asked for at a founding.

The other way was to leave the replica out if the tolerance allows. That does without an operator what only `lost` may do, and drops the proof above, so it was not taken.

## Test
`a_shard_serves_after_a_power_loss_of_all_though_one_follower_is_full` was the bug's expected failure. `pledges.rs` in the replica's group tests has the rest, and some of it fails if pledges are
not asked for, are asked for too early, or don't bind.

## What remains
A disk that fails even the write of a vote, because something else has filled it, still holds up a recovery election. So does a full follower during a salvage.
`status` then says to check the disks for room before a salvage, but does not name the node. Give it room, or stop it and call `loom lost`.

## Cost
An `append` has one more byte, and there is one more message, under peer protocol 7. Nothing changes on disk.
