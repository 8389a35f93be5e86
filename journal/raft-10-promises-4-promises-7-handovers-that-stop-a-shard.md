# raft-10, promises-4, promises-7: a handover stopped a healthy shard for half a second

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
