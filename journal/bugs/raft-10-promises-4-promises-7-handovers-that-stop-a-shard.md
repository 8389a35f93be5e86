# raft-10, promises-4, promises-7: a handover stopped a healthy shard for half a second

2027-01-02 · replication · current

## How it showed
A node stalled twice within a few seconds, and the second time just before it was handed its shard back. Calls on the healthy leader waited for 0.5 s (raft-10, promises-4).
And in the second after a cut had healed, shards that never needed the cut nodes committed nothing for about 0.4 s (promises-7).

## Cause
With a short tail, a transfer stopped proposals at once, on acknowledgements up to 350 ms old, and waited a whole election timeout for the transferee.

A transfer also knew only that the transferee reached the *leader*. After a cut each link is dialled again on its own, at intervals of up to 400 ms. So the lead could go to a node that reached no
majority, and the shard had no leader until it did. The simulator shows that. That it is what happened in the two runs of promises-7 is inferred from their timing, since their logs were not kept.

## Fix
- Proposals go on until the transferee has answered that it is ready.
- It also asks the other voters for their status, and says who has answered. The leader waits until all the healthy ones have. After 2 s a majority is enough, and with less the transfer is called off.
- Once proposals have stopped, it has 100 ms and four usual commits to catch up. That doubles with each transfer to it that was called off, up to 500 ms, so that a slow one gets the lead in the end.
- A transfer is called off as soon as the transferee has been silent for an election timeout, so a leader that is stopping tries another.

## Test
`handovers.rs` in the simulator's scripts has the bug's expected failure, and `the_end_of_a_cut_holds_up_no_event_though_its_links_return_one_by_one`, which fails without the second point.
`a_transferee_that_falls_silent_at_any_step_holds_writes_up_only_briefly` fails without the third.

`a_transfer_confirms_what_was_proposed_first` expected proposals to stop at the very call. It now proposes until they do, checks that some are open then, and has the same 20 ms for the whole transfer.

## What remains
A transferee that dies once it has been elected is a leader that has failed. A gateway on a node without a replica may get its link to the new leader up to 400 ms later than the voters.
Nothing shows that [outside-1 and outside-2](outside-1-outside-2-stalls-of-a-hot-room.md) have this cause. The second had no fault, and so no handover.

## Cost
A handover takes two more round trips, during which events go on. An `ack` lists the voters that a transferee has reached, under peer protocol 7.

## A second opinion
`a_transfer_confirms_what_was_proposed_first` is as strict as before: its 20 ms now cover more steps, and it checks that proposals are open when the drain begins. So is the finer sampling of raft-11's test.
Reading found no transfer that can never end: the leader counts itself among those reached, every wait ends or falls back to a majority, and the time to drain grows to the 500 ms that it had before.
The reproduction `promises_handover` passes, with waits of 20 ms.

## A bystander of 553 ms in the outside check of a5562a9
The run `mirrors` broke P40 once, in the second after n4 was paused at 22.049 s. This was looked into by reading alone. **The record points to a mistake of the judge's, but does not prove one, so the verdict stands.**

- The move of `/region:0/room:13` from n6 to n4 began at 22.002 s, succeeded, and claimed a pause of 2.7 ms. The room then committed nothing for 538 ms, as befits a context on the paused node. Others there waited for up to 1015 ms.
- The judge lets a fault begin as soon as a move of the same second has *begun*. It then asks once where every context is, and never corrects that by the moves that it has made. So that question raced with this move.
  If the answer was n6, the room's events count as bystanders. So do those that wait behind a `travel` to or from the room, since only an event that is known to need the failed node excuses another.
- The figures fit that. About 19 of that second's 1840 bystanders took over 320 ms, and their median was 1.7 ms. The slowest `trade` took 541 ms by a histogram whose steps are 4 ms, and the room's slowest event 538 ms.
  No healthy node's commits had a gap of over 124 ms. Away from the run's blackout, no other 10 s had a bystander of over 36 ms.
- The slowest, a `walk` of 553 ms, was *not* in that room, since it took longer than any event there. A `travel` took 549 ms, and the walk may have waited behind it, which P40 allows if the travel needed that room.

The report has neither the answer to that question nor single events, so the last step can't be checked. Nothing in it points to a fault of Loom's, or to a handover: n4 stayed paused until 27 s.
