# Open bugs that had no test

2027-01-02 · testing and measuring · current

All are open, and no fix was tried here. Each test is deterministic, and is expected to fail with its id. The same set-up without the fault passes, as a test of its own or as an earlier assertion.

| id | test | how it fails |
| --- | --- | --- |
| ack-1 | `a_subject_that_never_acknowledges_is_served_beyond_its_bound`, in the engine | Of 200 calls, 81 are served. To serve the rest, a shard would have to forget results that a retry may still ask for, or keep them without a bound. So it [can't be mended](../bugs/known-3-many-callers.md#what-cant-be-mended). |
| calls-1 | `calls_to_a_child_on_another_shard_take_linear_work`, a script | The caller [runs again from its start](../decisions/run-again-instead-of-waiting.md) for each answer, so twice the calls take over three times the rounds of its loop. |
| nodes-1 | `a_node_that_was_lost_a_year_ago_is_forgotten`, in the cluster | The directory never removes a record. |
| slow-1 | `a_room_too_hot_to_split_leaves_a_slow_machine`, in the cluster | A room's lane needs 1.3 cores for a quarter of an hour, where any other machine would need 0.7. |
| promises-8 | `no_wait_passes_10_s_when_a_busy_node_is_killed`, a script | Five nodes are 70% busy with slow handlers, one is killed, and a call waits for over 10 s. At 30% none does. |
| P114 | `a_context_is_created_at_a_path_of_757_bytes`, a script | The event fails. At 689 bytes it commits. |

The script for promises-8 shows the symptom by the cause of promises-2. That the slow machine's run had this cause is likely, but was not established. Its moves that failed have no test.

## Those that were seen in long or large runs
These got their tests later, and no fix was tried either. Each test stages one way to the symptom. Where the run's cause was never established, it need not have been this one.

| id | test | how it fails |
| --- | --- | --- |
| known-5 (P73) | `a_subscriber_on_a_starved_link_gets_no_gap`, a script | After a burst of 6,000 outputs, a subscriber that reads 25 a second gets a gap, though its context now emits only ten a second. At 150 it gets none. |
| known-6 (P40) | `silent_links_hold_up_no_event_that_needs_no_failed_node`, a script | One machine's links to four others are silent, as [in one of the runs](2027-01-01-separate-machines.md). Its room keeps a quorum, and calls through those four wait for 710 ms. |
| outside-1 (P48) | `known_busy_leader_is_stopped`, on real processes | A call waited for 1.06 s after SIGTERM, and for 0.03 s in the control. The check does not tell replaying the tail from loading a large context. |
| outside-1 | `a_leader_that_stops_leaves_a_short_tail`, a script | The successor has 617 entries to replay. The simulator charges nothing for that, so this measures the cause, as the fix's own test does. |
| known-3 (P119) | `known_many_addresses`, on real processes | A thousand addresses begin up to 12,000 TLS handshakes a second, and 3 of 3 health checks failed. From one address, none of 53 did. Links between nodes are not checked. |
| promises-6 (P55) | `the_move_of_a_large_context_amid_a_cut_pauses_no_other`, a script | A value of 5 MB moves over links of 100 Mbit/s, and another context at the target answers nothing for 400 ms. It does so without the cut too, so this is probably not what stopped rooms for 303 ms. |
| flood-1 (P39) | `no_wait_passes_10_s_when_hasty_clients_keep_five_seconds_of_work_open`, a script | Among clients that ignore `after_ms`, as in [the drill](../bugs/flood-drill-counted-unread-time.md#runs), a call waits for over 10 s. One did with 3.5 s of work open too, and with 2.5 s the longest wait was 5 s. |
| raft-9 (P39) | `a_change_of_owner_ends_within_10_s_while_checkpoints_are_behind`, a script | The nodes have the least memory of any seed, and both shards are sent [more than their checkpoints can take](../bugs/raft-9-events-wait-for-a-slow-page-store.md#what-remains). With 40 MiB for replicas, like runs took under 0.5 s. |
| names-1 | `deleting_owners_of_names_on_as_many_shards_takes_linear_work`, a script | Each call names the intents on all shards, so twice the owners have over three times as many named. |
| names-1 (P98) | `deleting_an_unfinished_restore_frees_its_names_though_its_leader_changes`, a script | The name was still taken 30 s later. That has [since been fixed](../bugs/names-1-a-late-round-trip.md#names-in-an-unfinished-restore), and this is now an ordinary test. |
| names-1 | `an_owner_of_a_name_is_deleted_though_it_has_no_room_for_a_follow_up`, in the runtime | The deletion is rejected with `PENDING_FOLLOW_UPS`. With one follow-up fewer it commits. |
| cluster-12 (P58) | `no_room_goes_to_and_fro_under_a_load_that_wanders`, in the cluster | Each room's load wanders by 50%, and rooms go back to shards that they have left. Not every draw of the loads shows that, so it tries up to eight fixed ones. |
| known-10 (P104) | `one_declaration_is_enough_if_those_who_knew_better_start_after_it`, in the cluster | The node is not lost in the end, so `lost` must be said again. |

Two more things showed on the way. A client that heeds `after_ms` and never gives up can wait for over 10 s in a flood too, as in cell-1. One took 15.5 s, with 8 s of work open and the leader killed.
And on a very busy machine, a single address that began handshakes made one health check fail, in two runs of three. Where the times were noted, the slow checks were the first ones. So `known_many_addresses` waits for 3 s, until an address has spent its burst.

## What still has none
- **outside-2.** On real processes and a busy machine, one context was sent 6,000 events in 100 s, each of which rewrote 2,000 small entries. None took over 0.11 s. `convoy` was not run again.
  The simulator charges nothing for computing, and to pause a node there would only show that a paused node does not answer.
- **The pause of 303 ms during a move amid a cut** was not reproduced as it was seen. In 160 runs of the simulator, a small room was asked to move at some time after two nodes had been cut off, with flushes of 1 to 50 ms.
  That made another room's longest pause longer by 50 ms at most.
- **The waits of known-5** need root, `tc` and thousands of real sockets. The simulator's clients have connections that lose nothing.
- **The waits of known-6 after deaths.** In 80 runs in which two of ten machines lost power at once, no bystander waited for over 210 ms.
- **That one event moves only 90,000 findable contexts** is the guide's `EVENT_BYTES`, and breaks no promise.
- **The cost of the fix of known-7** is what `a_view_with_a_value_that_the_build_cannot_read_is_not_shown_without_it` demands, so no test can expect the opposite.
