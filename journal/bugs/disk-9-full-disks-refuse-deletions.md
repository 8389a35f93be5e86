# disk-9: disks that are full of pages refuse reads and deletions for good

2027-01-02 · disks · current

## How it showed

`disk_full_of_pages`: "pages take 82 and the log 30 of 128 MiB; a read at another shard: no outcome; a deletion: no outcome". Meanwhile `status` said
that all was well.

## Cause

A disk was either full or not, and a full one stopped every event. Nor would a deletion have helped: cleaning copied nothing while half of what it examined was
live, and an idle shard did not clean.

## Fix

- A disk has [levels](../../docs/configuration.md#disk). While it is full of pages, each event is run, and is undone if it has written more than it has removed. A client gets
  `unavailable`. Timers, follow-ups and calls from other shards wait, since a refusal would use them up or reject their event.
- Reads leave retry records, so they could use up the room that deletions need. At half of the reserve a call must remove something.
- On a full disk a checkpoint cleans any segment with garbage, and an idle shard goes on making them for as long as they free something.
- An event that could not be imaged in the room that is left is refused in the same way, and so is a chunk of a move. A move stops at twice the reserve, so
  that it fills no disk, and what has arrived of it is then erased at once.
- A full leader used to trim its log past followers that were only 20 ms behind, which then erased all that they had for a snapshot. It now waits for those.
- `status` has `full` for each shard, and advice. The flag shares a byte with `orphaned`, so saved directories still decode.

Afterwards `disk_full_of_pages` gives "pages take 84 and the log 27 of 128 MiB; a read at another shard: 0; a deletion: 290".

## Test

In the simulator's scripts, under `room`: `disks_that_are_full_of_pages_refuse_growth_serve_reads_and_deletions_and_recover_by_themselves`,
`a_move_that_does_not_fit_fails_and_leaves_room_for_events` and `an_event_whose_checkpoint_would_not_fit_is_refused_until_there_is_room`. Each fails at f884216.

## Cost

On a small disk, a large event is refused, retryably, even if it would compress well. No subtree moves to a node with less than twice
the reserve free. `ack` and the gossiped record of a shard have changed.

## What is left

Another program that takes the whole reserve can use up the credit of a disk, until it gives that room back.

## A second opinion

Timers, follow-ups, a task's result and a call from another shard now have scripts on full disks, one with a failover. They wait, run once when there is room, and hold up no read or deletion. Two things broke, and were mended:

- **A result was not counted,** though its retry record holds it. So a read could log any amount. It now counts towards the largest event
  (`an_event_whose_result_would_not_fit_in_its_retry_record_is_refused_until_there_is_room`, which failed before).
- **A timer or task that was too large was woken only when the limit passed a power of two,** so it could wait for good with room enough. It is now woken as soon as it fits
  (`a_timer_that_is_too_large_for_the_disks_fires_as_soon_as_it_fits`; found by reading).

## Large events at several shards at once

Each leader admitted one large event by the room of its whole lane, and so did the others at the same moment. Five events of 280 KiB took more than half of each disk of 2 MiB, which then gave no credit for the
checkpoints that would have trimmed them.

An event may now take half of its *replica's share* of the room, less what that owes. The shares of a lane's replicas add up to its room, so all may do so at once, and no leader has to ask another.
This only refuses more events, before they are logged, so no confirmed write can be lost by it.

`large_events_that_come_to_several_shards_at_once_leave_room_for_deletions` was the expected failure, and the test after it has smaller events.

The cost is a smaller largest event on a small disk: a sixth of what a lane has free, divided by the number of its replicas. With five of those, an event of 64 MiB needs about 2 GiB free for each lane, where 400 MiB
were enough. A larger event gets `unavailable`, so on a full disk a very large deletion may have to be made in parts. To lend one shard the others' shares, their leaders would have to agree first.

## A second opinion on the share
The fix holds, but its tests passed only because every large event was refused, and did not say so. They now also demand that each refused event commits once the disks are larger, and that five events which fit their
shares all commit at once (`events_that_fit_the_shares_of_their_replicas_are_all_committed_at_once`). The system tests of budgets and extremes pass.

The cost is a real loss. An event between a thirtieth and a sixth of what a lane has free used to commit if it came alone, and is now refused until there is more room. So is the move of a value of that size. The chart's
default of 25 GiB a core takes any event within the limits, but a disk of under 2 GiB a core does not. `a_large_event_that_comes_alone_may_use_the_room_of_its_whole_lane` is expected to fail.

The fix was kept, because the old bug was worse. It let a few callers stop every shard on a disk, reads and deletions included, while this refuses one event and says so. No rule that a leader applies alone can avoid both,
since it can't know whether another is admitting such an event at the same moment.

## Why the factor stays
This was reckoned from the code, and nothing was changed or run.

An event takes five times its size of what is counted as free. Its entry and its image each go through the log, each counts once more for the copy that the log may have to make, and the image goes to a segment.
Five replicas can do that at once, which makes 25. Even without the copies, the entries and images must fit the half of the budget that the log may take, which makes 20. The step from 25 to 30 is all that is left
for the events that are admitted before that checkpoint ends. Without it, credit could end before the manifest, which is the old bug.

The expected failure needs a factor of 7, so it needs nearly all of the other replicas' shares. Those can be lent only once each of their leaders has confirmed that it has stopped using its own, on every disk that they share.
The loan must also outlast the borrower's checkpoint, through failovers and restarts, since no measure of the disk shows an image that is only owed. That is a new agreement between shards, in which a mistake stops every shard on a disk.
It was not attempted, to spare one event a refusal that says what to do.

## A second opinion on the factor
That argument was read, and its sums were not checked against the code. Nothing was run, and the bug stays open.

When the scripts of large events were rewritten, the case of 25 KiB was dropped. It is back, and passes. Their other demands are stricter than they were.
