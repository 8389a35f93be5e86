# features-11: one player stopped a shared context's sends by filling its dead letters

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
After 11 s of one player's letters to nobody, another's letter and an account's leaving the town both got `handler_failed` (`features_full_of_dead_letters`).

## Cause
`DEAD_LETTER_BYTES` was a bound on the address. It held for every caller, and for the follow-ups with which Loom keeps its directory of names.

## Fix
A follow-up stores a digest of the caller of the event that sent it, and so does its dead letter. An address keeps a cell with each caller's *share* of the bytes, which a restore derives anew.
From 16 MiB on, it refuses only the callers who have 64 KiB there. Loom's own follow-ups are not held to these bounds.

Dead letters are in the resident page, so there is also a bound on all of them, of 256 MiB. One caller must not reach that with what is already on its way, and pending follow-ups were bounded only by their
number, so that a page could grow to gigabytes while its receiver was postponed. They are now bounded at 128 MiB too.

Found by reading, and mended with it: a queue wrote up to 128 whole follow-ups again, for redirects or new dates, without looking at the size of the batch. It now leaves the rest to the next batch.

## Test
`forwarding::a_player_who_fills_a_shared_contexts_dead_letters_stops_only_his_own_sends` and `a_context_with_too_many_bytes_on_their_way_can_send_no_more`, in the runtime's tests.
The full batch has `backlogs::large_follow_ups_that_are_redirected_together_are_spread_over_entries_and_keep_their_order`, in the engine's.

Afterwards the reproduction gave "another's letter: ok; leaving the town: ok".

## Cost
- **Format.** A follow-up and a dead letter take about 10 bytes more, and there is a new kind of cell, within format 5 and layout 4. Older cells are read, and count to no caller. So an address that was full under an earlier build takes 64 KiB more from each.
- **A new limit,** `PENDING_FOLLOW_UP_BYTES`. An event that meets it is rejected, and changes nothing.

## What remains
A player who can have a shared context's *timer* send the letters uses up the share of that context's timers. `TASKS` and the bounds on pending follow-ups know no callers. The latter free themselves as follow-ups arrive, but parked tasks don't.

## A second opinion
`restores::a_callers_share_of_dead_letters_is_restored_with_them` passed, as did the new test of the full batch. A move was only read: it copies the shares with the page. Nothing broke.
`tasks::a_player_whose_tasks_are_parked_at_a_shared_context_stops_only_his_own` is an expected failure for what remains. A fix would store a caller with each task, and move the shares with their context.

## Tasks
**How it showed.** One player had 100,000 tasks parked at a shared context, and another's one task was rejected with `TASKS`. With little memory he needed fewer, since the context then met its share of the shard's room.

**Fix.** A task stores the digest of its event's caller, and the context counts each caller's tasks in a cell of its state. So the counts move, change owner and are backed up with the tasks.
From half of `TASKS` on, a player or another context has a share that shrinks as the rest fills, by the rule of [known-3](known-3-many-callers.md). The shard's room now also goes by a caller's tasks at a context, and not by all of the context's.

**Tests.** `a_player_whose_tasks_are_parked_at_a_shared_context_stops_only_his_own` is an ordinary test now. Beside it is `a_players_share_of_tasks_goes_with_their_context_and_comes_back_as_they_end`.
The engine has `a_player_who_fills_a_shards_room_for_tasks_at_a_shared_context_keeps_no_other_out`.

**Cost.** A task takes about 10 bytes more, and its start and its end one more write each. There is a new kind of cell, within format 5 and layout 4. Older tasks are read, and count to no caller.
One player's events can have only 50,000 tasks at a context. Beyond that number, players' starts there wait for open events across shards that start tasks, as does the end of a caller's last task for his own. Speed was not measured.

### A second opinion on tasks
The fix holds, and one thing was mended. An older build of format 5 ignores a task's caller and the new cells, so it misreads nothing, and the format keeps its number. But it ends tasks without lowering their
callers' counts, which then stayed too high for good after a rollback, or in a cluster of both builds. Such counts now go with the context's last task (`the_counts_that_an_older_build_left_too_high_go_with_the_last_task`, which failed before).
Until then they only make their callers meet a share sooner.

`tasks_that_an_older_build_started_end_beside_new_ones` and `the_counts_of_callers_tasks_are_restored_and_go_as_the_tasks_end` use cells in the old form, made by hand. No directory that an older build wrote was opened.

Two more costs were found by reading. One other context, too, may have only 50,000 tasks at a context, and its further follow-ups there are rejected. And very many callers at one shared context can now fill a shard's whole room for tasks,
where that context used to stop at half.

A further reading found no fault in the clearing of counts. It takes a lock on all of them, so it waits for any open event across shards that starts a task there, and can't erase that task's count.
The test of restores demands the count while there are tasks, and its absence afterwards.
