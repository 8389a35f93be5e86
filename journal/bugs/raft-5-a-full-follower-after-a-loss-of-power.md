# raft-5: after a loss of power, one follower with a full disk kept its shards down

2027-01-02 · replication · current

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
- None is asked for at a founding.

The other way was to leave the replica out if the tolerance allows. That does without an operator what only `lost` may do, and drops the proof above, so it was not taken.

## Test
`a_shard_serves_after_a_power_loss_of_all_though_one_follower_is_full` was the bug's expected failure. `pledges.rs` in the replica's group tests has the rest, and some of it fails if pledges are
not asked for, are asked for too early, or don't bind.

## Cost
An `append` has one more byte, and there is one more message, under peer protocol 7. Nothing changes on disk.

## A second opinion
The random group tests had no disks without credit. `no_confirmed_write_is_lost_when_power_fails_while_disks_are_used_up` now mixes those with repeated losses of power, wiped and old disks, `lost`, salvages and changes of members and
of machines, and demands a write whenever all nodes are up. In 6,000 seeds no confirmed write was lost, and reading found no way either: a pledge counts only in the generation and the term that voted, as holding the entry does.

But shards stopped in three ways. An *empty* full follower gave no pledge in a shard that had ever been salvaged. It now does (`an_empty_follower_pledges_in_a_shard_that_was_once_salvaged`). The second is
[raft-13](raft-13-a-full-follower-blocks-rejoins.md), which is fixed. The third was a log from before a salvage, which seed 3611 met. That is next.

If all the disks that hold a pledged entry are replaced by old copies, which is beyond the tolerance, the pledge refuses every candidate and no salvage is offered. Wiping the disk that pledged should end that, but this was not run.

## A full disk from before a salvage
Such a replica gave no pledge, because `has_missed_salvage` went by the later of its log and its pledge. A pledge would have made the old log pass for one of the new era, without its being compared.
That question is now put to the log alone, unless that is empty, and any replica may pledge.

No confirmed write can be lost by this. The pledge only makes the replica refuse more candidates. Its log stays in doubt, so it acknowledges only what it has compared, and keeps a copy of what differs.
The answer has changed only from "no" to "yes", which makes a replica trust itself less.

`a_full_disk_from_before_a_salvage_holds_up_no_recovery_election` was the expected failure. `a_log_with_writes_that_a_salvage_gave_up_is_rebuilt_though_its_replica_has_pledged` is for the doubt.
The cost is that a replica which only pledged in a salvage counts as stale until it has caught up. Nothing new is stored, but a build from before this would misread such a pledge.

A second model found no way to lose a write by this. Such a replica can't stand, since its own log falls short of its pledge, and its later era is flushed with that pledge. A snapshot from before the salvage
that is finished afterwards leaves a log of the earlier era, which is in doubt like any other. `no_confirmed_write_is_lost_when_full_disks_from_before_a_salvage_return` passed with 800 seeds.

## A disk that fails every write
Its replica keeps quiet, so it is awaited like a dead one, while `lost` is refused because its node is up. It can't be left out: two other disks may have been rewound, and it may hold the last copy of a write
(`writes_that_only_a_failing_disk_still_holds_are_not_given_up`).

A lane whose disk fails now tells every node so about once a second. `status` then names the node, and does not advise a salvage for its shards. The simulator's script
`every_node_names_a_disk_that_fails_every_write_and_advises_no_salvage` is for that. The cost is one more message, under peer protocol 9. A node of protocol 7 drops a packet that has it.

## An attempt that lost writes
Such a replica was let vote and pledge from memory, while a quorum of the votes was flushed, and only if it had started without a guarded mark. It seemed sure to restart as a recovering replica, which may have forgotten anything.
That ended the wait, and passed the random tests. A second model broke it, and it was taken out.

A missing mark does not prove a reboot. The disk may have been moved from a machine that is still running, and whose guard still vouches for it. A flushed vote ends that, since it saves a new lineage. A vote from memory leaves no trace.
So let one disk move to another machine and fail every write there, while two other nodes move to spare machines. The five hold a recovery election, and confirm writes. Then the first disk is moved back, and the other
two nodes return to their old disks. All three are trusted, and elect a log without those writes, though only two disks are old.
`a_disk_that_failed_every_write_on_another_machine_elects_no_old_log_when_it_is_back` failed in that way, with two leaders in one term, and passes now. The random tests missed it, since they count every change of machine as a lost disk.

The three can't tell that from having been killed and restarted, so the vote itself must be withheld. Another attempt would have to save with the log which machine's guard holds its mark, and vote from memory only on
that machine, after a reboot. That changes what is stored.

## What remains
A disk that fails every write still holds up a recovery election. `status` names it. Give it room, or stop its node and call `loom lost`.
`a_disk_that_fails_every_write_holds_up_no_recovery_election` is expected to fail.

## A review of the removal
By reading, nothing is left of the vote from memory. A replica that can't write takes no message, every recovery vote waits for its flush, and the two messages were the last of their enum, so no other has a new number.
