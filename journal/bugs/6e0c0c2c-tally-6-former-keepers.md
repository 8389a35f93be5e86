# tally-6: Former keepers answered a ban

2027-01-09 · operators · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** Four nodes tolerated one loss. A follower of the root shard was paused until it had been replaced. Another follower was killed, and the remaining majority banned `eve`. Those two nodes then ran while all others were paused. They listed no ban, and answered a ban of `mallory` with 200. After the loss of that one member's disk, the whole cluster had no ban of `mallory`.

**Cause.** A restarted node gives the shards' records that it has saved the counter 0 (`restore` in `crates/cluster/src/membership/saved.rs`). The replaced node's older record of the same term outranks that. `Round::advance` in `crates/lane/src/control/keepers.rs` counts its majority by that record, in which the two are most of the members.

**Fix.** The directory now only says whom to ask first. Each keeper's answer has the members that its replica of the root shard has applied, and a round needs a quorum of the latest of those: of both sides, while they are joint. A replica that has just started gives none until it has replayed what it knew to be committed.

To answer only while the replica has a leader was the other way. It rests on a timer, and would make a ban wait for each failover.

**Tests.** `tally_keeper_of_old_answers`, and the simulator's `a_former_keeper_and_a_restarted_one_are_no_majority`.

**Cost.** About 50 bytes in each answer, under peer protocol 29.
