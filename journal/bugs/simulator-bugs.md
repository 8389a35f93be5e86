# Bugs that the simulator found

2027-01-01 · tests · current

Seeds are those of the day, and mean nothing at a later commit. Tests are in `testing/sim/tests/scripts` unless a crate
is named.

**1. A trial erased a context's state** (wrong answers; seeds 29, 41, 57 and 79 of the first 200). After a timeout, an
event is run as a *trial*, whose calls don't see each other. One that uprooted a context and planted it at the same path
therefore planted over cells that were still there, and undoing the plant cleared them, in the leader's memory only.
The grove's replay caught it. A plant now clears first, undoably.
Test: `a_dry_run_that_plants_a_context_where_it_uprooted_it_leaves_its_state_alone`.

**2. A move's old messages made a second owner** (wrong answers; found by a script, after reading the code). After a
move there and back, a repeat of the first move's offer, chunks and decision was taken for a new move. TCP would not
repeat them, but lanes promise to bear it. The destination's welcome now has a random number that chunks must repeat.
Test: `a_move_there_and_back_is_not_undone_by_its_old_messages`.

**3. Two shards sent a call to each other for ever** (a context out of reach for good; seed 10416, and by its look
13514). A region came back to a shard without one of its rooms. The shard kept a long outdated entry for a player of that
room, pointing at a shard whose own entry for the region had been shortened to point back. "The longest entry decides"
is wrong here; "the newest decides" makes other circles, since the old entry may also be the only way to the player.
Only the asker's way there tells which. Sending that along would change every request, so a shard that has two
candidates gives out either, by a coin. We failed to stage it as a script: gateways kept escaping through routes they had
learnt on the way. Test, in `loom-engine`: `after_any_moves_the_signposts_lead_from_every_shard_to_the_owner`.

**4. A snapshot that never ended** (a copy never repaired; seeds 2203, 2432, 6073, 6991). A leader kept a fixed amount
of log for a follower that was being sent a snapshot, and a quarter of that once it was installed. A shard large and busy
enough outran each snapshot and began the next. The allowance now grows with the snapshot, and lasts until the follower
has caught up. Test: `a_snapshot_that_takes_longer_than_the_log_is_usually_kept_still_ends`.

**5. `loom lost` answered 200 and was forgotten** (shards waited for ever; seed 240, then 673, 999, 1735). The word was
put on the record that the asked node had, and a newer record of the same dead machine replaced it. Our first fix covered
only records read from disk; stronger storms soon showed the general case. The word is now upheld for 30 s.
Tests: the two `a_machine_declared_lost_…`.

**6. A leader burnt a core** (seed 10104). Removing a voter shrinks the quorum, and can commit entries with no
acknowledgement. Lazy replication never heard of that, and thought the commit late until the next one.
Test, in `loom-replica`: `a_round_that_a_change_of_members_committed_is_not_late_for_ever`.

**7. A removed copy never left** (seed 8871). A roll call admitted it for the entry that committed its removal, and it
ignored every removal older than its admission.
Test, in `loom-replica`: `a_copy_that_a_roll_call_admits_just_before_its_removal_commits_still_goes`.

**8. Half-founded shards stayed for ever** (seeds 110 and 610; later 3624, 4824, 10299 and 10912), when their founder
gave up or was lost, or when a blackout took their record before any node had saved it. They held no data.
Tests: the two `a_shard_whose_founder_…`. The forgotten record has none; its seed passes.

**9. Our fix for 8 left a shard without a leader** (seed 14575). It let any member drop its copy of an abandoned shard.
We had thought of a founder that succeeds after all, and judged it too rare; it came within 15,000 seeds. Members now
drop theirs only while the founding waits for an absent member. This one has no script.

**10. Our fix for 8 did so again** (seeds 32202, 48285, 70212, 73574, 83746, 92679, 95342, 102841 and 123442, of 100,000 at
ded1f94). In all nine, most of a shard's machines stopped 15 to 165 ms after its founding roll call was won. The leader had
committed its first entry, the followers would have heard of that with the next heartbeat, and they had not saved the
shard's record. Back first, they saw a founding that nobody knew of and that waited for an absent member, and erased
themselves. The leader came back to too many stale copies. In 73574 two disks were also wiped, which is within the promise.

We had argued that such a copy holds no write, which is true. We had missed that it holds a *vote*: the first leader commits
once every copy has its entry, so having that entry is a promise, as in two-phase commit. Now a copy that knows of no later
commit goes in two cases only. Either it is known stale, so that every roll call counts it as lost already. Or the stale and
the *declared* lost are more than the group tolerates, so that no roll call can be held. Absence alone proves nothing.
The other way out was to let any roll call go ahead whose best log has no write. That would restart a shard empty if its
three current disks were wiped, so it was not built. All nine seeds pass with this change alone.
That left copies waiting for a founder that is gone before any node has saved its name; see 15.
Test: `a_shard_survives_a_power_loss_before_its_followers_hear_of_its_first_commit`.

**11. Two shards were never repaired** (found by the script `two_lost_machines_are_made_up_for_…`, once failures were noticed
sooner). Both had lost their homes, and one lane led them. After 10 s both handed over to the same idle lane, just before the
10 s of grace for their dead copies ran out; the new leaders began both waits again, for ever. Such a handover now waits longer
than the grace period, and the shards of a lane go one after another.
Test, in `loom-cluster`: `a_leader_whose_lane_is_crowded_replaces_a_lost_copy_before_it_hands_over`.

`loom-sim 200000..300000` at 25d3ce7 found no wrong answer, and three seeds that failed `progress`: 12 and 14.

**12. A dead node's packet withdrew `loom lost`** (a roll call waited for ever; seeds 224900 and 285846). Any message from a node
ended the 30 s of bug 5. In 224900 a packet that the weather had held up arrived 1.9 s after its sender's death, and 22 ms before
the record that the word was waiting for went down. In 285846 all had just started from their notes, and a packet from the dead node's
last life but one both ended the word and brought a record that outranked it.

| option | why not |
| --- | --- |
| ignore messages with the nonce of the record that was declared lost | 285846's had another; and a node that was only cut off keeps its own |
| put the word on a version far above any in use, which only a living node can outbid | needs no timer, but a cut-off node could bring it out a day later, against a node that had come back meanwhile |
| a ping with a random number | right, but a new format between nodes |
| **send the lost node alone a rumour with such a version** | chosen: it is that ping, made of the refutation that exists |

Tests: the two `a_late_…_of_a_dead_machine_does_not_undo_its_being_declared_lost`.

**13. `loom lost` outlasted the node's return** (found while reading for 12). We had said that the old rule erred on the safe side. But
only neighbours get a node's messages. Told at any other node, the word stood for its 30 s, and a node that came back and failed again
in that time was lost without anybody saying so, although it might hold writes by then. The rumour of 12 is sent from wherever the word
was given. What is left: the word stands for those 30 s if that node can't reach the one that came back.
Test, in `loom-cluster`: `a_node_that_was_declared_lost_and_came_back_is_only_down_when_it_next_fails`.

**14. Survivors never met in gossip** (`status` stayed wrong; seed 234564). With five of eight nodes dead, one survivor sent only to
those five, and the other two only to them and to each other. We had planned that a node which hears nobody should visit everyone. That mends
this seed, but not two *pairs*. Having every node try every dead one would, but in a cluster of 800 all would dial one dead machine. So a node
visits, in turn, only the dead between it and its next living neighbours. That covers every node from every side, and costs
nothing until three in a row are down. One that hears nobody accuses nobody, and so has no such stretch: it visits all.
Tests, in `loom-cluster`: the two `nodes_that_…_find_each_other`.

**15. A founder that died before its name was saved** (contexts out of reach; no seed found it). We had taken this for idle copies without
data. A script showed a room on such a shard: a node joins, is given the room, and is destroyed in a blackout before the next save of the
note, which in a cluster of 800 may be 16 s away. The roll call awaited a node that `loom lost` called unknown. A node now saves at once when
it shares a shard with a name that it has not saved. The script still failed, since the operator asked a node that had just started and
not yet heard the name from those that had; such a node now says to try again. Accepting any name would close the rest of the window, a hop of
gossip and a flush, but each typing error would stay in `status` for ever.
Test: `a_machine_that_joins_and_is_destroyed_in_a_blackout_at_once_can_be_declared_lost`.

**16. A shard stood still while its repair kept to a polite pace** (`waits`; seed 349541, the one failure of `300000..350000` after 12 to 15; then 356335).
Two followers were being sent snapshots when their leader was cut off, so nothing could commit until a snapshot ended. The first chunk
held one large page, and at this seed's 50 KiB/s the new leader then rested for over 5 s. It died first, and the next began again. At the usual
32 MiB/s the same would stop a shard of 1 GiB for half a minute. The pace is there to spare events, so it is now off while commits wait for
the snapshot. That includes one that a roll call waits for, which no seed had shown. One chunk is still in flight at a time. What an
unpaced snapshot costs the other shards of a real lane was not measured.
Tests, in `loom-replica`: `a_snapshot_keeps_its_pace_only_while_the_shard_can_commit_without_it` and `a_snapshot_that_a_roll_call_waits_for_is_not_paced`.

**17. A copy said that it had caught up before its disk did** (a shard waited for `salvage`; seed 373402). A wiped copy installed a snapshot
and called itself a voter, while a flush of about a second still held the state that said "stale". The storm believed it and harmed two more disks, and a
power loss made it stale again: three in all. Nothing was lost, since its votes and acknowledgements waited for that flush, and its leader
had not counted it for `tolerates`. But a leader chosen by roll call vouches for itself by the same account. That account now says "stale" until the
flush. The simulator is unchanged, but it goes by that account, so it now harms the next disk one flush later.
Test, in `loom-replica`: `a_copy_that_says_it_has_caught_up_is_not_stale_again_after_a_power_loss`.

That was the one failure of `350000..400000` at 01e0312. With it fixed, `400000..412000` passed at 687fe6a. A fix changes the course of a
seed, so that these seeds now pass proves little; each test above was seen to fail without its fix.

**18. A timer was an hour late** (seed 923369), because the time of two wrong clocks outlasted them. [Wrong clocks](../decisions/wrong-clocks.md#setting-the-time-back-at-once) has the story.

**19. Moves starved a long event** (`waits`; seed 2000921384). An event made 398 calls in sequence, which took 2.5 s, and the operator moved one of its two
calling contexts about once a second. A move waited for intents, but a caller holds none until it ends. So the move went ahead, and the event
started over at the new shard, five times in 10 s. Worse, a coordinator whose home had moved only found that out when its callee had finished, and
until then its locks kept out its own retry.
Carrying a job along with its context would need its remembered answers and its attempt to change coordinator. Counting it as a lock would
fail every move of a context that always has such events. So a move now waits, with nothing paused, for the sequences that were under way when it became
ready, and for no later ones. A job that it does leave behind is sent on at once. Events of one round, as all of Emberfall's are, delay no move.
Test: `a_long_sequence_ends_though_its_callers_are_moved_again_and_again`.

**20. A move made an event young again** (`waits`; seed 200195). An event's priority was drawn when its job began, and a job begins anew wherever its home has moved
to. With a move every 0.3 s it lost every conflict. The priority now counts from the call's arrival at its gateway. That alone did not make the seed pass: see the next story.
Test: `an_event_that_reaches_its_shard_late_keeps_the_priority_of_its_arrival`.

**21. Checkpoints held up events** (`waits`; **partly mended**). Five of 40,000 seeds left an event across shards unanswered for 10 s. Once followers gave credit, so did one in a
hundred of the caravan's. All had small budgets, and 70 to 85% of their logs were page images. These were tried in turn:

| change | failures |
| --- | --- |
| Images that time pays for wait until the log has nearly run dry | The five seeds passed, **which proved nothing: five others of the same 40,000 failed.** It was kept. |
| No image queues behind a full window | 15 of about 1,600 caravan seeds, as before. It was dropped. |
| A leader proposes images only while a quorum would still have credit for events | Commits took 44 ms instead of 155 at the 90th percentile, but 11 of about 1,500 failed. |
| That, and a checkpoint that is larger than the period may have a tail to match | 5 of 1,600. Both were kept. With only the second, failures came as often as before, and that run was ended. |

The guess that the link was too narrow was wrong. Followers had no credit, because images waited for their page stores, and the log is in order. And a leader stopped all writes
once its tail was three periods long, which a checkpoint of many periods' size always reached. One of the seeds that still fail has memory for a tail of only 4 KB. The others were not traced.

**22. Followers caught up for longer than 30 s** (`leftovers`; seeds 7000000024 and 7000000030, with backups). The log now holds every image, so a shard of 25 KB had a megabyte
of it, and several followers shared one lane's pace. Old entries are now paced only while the lane has events to commit. Sending a snapshot whenever that is smaller would be better, and is not built. With both stories mended so far, 7 of 1,600 caravan seeds still fail `waits`, among them 7000051136 and 7000051480.

**23. Follow-ups were crowded out by their own duplicates** (`follow_ups`; seed 4500054377). It looked like a lost report, but the reports were only late: one in two
seconds, where a call took 120 ms. At each timeout or refusal a queue sent its whole window again, and the receiver spent its turns on the duplicates. A queue that times
out now begins again with one follow-up, and each outcome allows one more. With 30 s to deliver two follow-ups for each letter at 120 ms a call, 40 letters passed before and
50 did not. Now 60 pass and 80 do not, though they are only 19 s of work, so some is still wasted.
Test: `follow_ups_to_a_slow_receiver_are_not_crowded_out_by_their_own_duplicates`.
Of the 300 seeds from 7,000,000,000, seed 7000000038 fails `leftovers` with and without this change, and 7000000030 only with it (**not mended**). In both, messages are
of 300 bytes and a replica is still thousands of entries behind, long after the last follow-up was sent.

The very first run also failed every `travel`, on a `RefCell` borrowed twice. The game's own tests found that too.

## Bugs in the simulator

- It took a node for caught up while a shard's other copies had only just started and knew no members yet, and so lost a
  third disk, which nothing promises to survive (seed 1945). It now goes by the shards that were ever served.
- A script that holds back a decision failed when the next leader happened to be on the coordinator's own lane, where no
  packet passes. It now also holds back that node's candidacy; its assertions are unchanged.
- When storms were made denser, the share of seeds that judge `waits` fell from one in five to one in eight, unnoticed. It
  is one in five again.

## The latest run

`loom-sim 600000..700000` at 6e7c566: all 100,000 seeds passed, with 48.6 million commits and 3.9 million moves.
