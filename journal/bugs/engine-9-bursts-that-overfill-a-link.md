# engine-9: a large burst was dropped at every try

2027-01-02 · flow control · current

## How it showed
On nodes of 1 GiB, `engine_cold_move` (a context of 40 MB that is not in memory) got "503 after 25.0 s", and `engine_large_answers` (400 results of 100 KB) had no outcome.

## Cause
A link's queue is bounded, and drops what does not fit. A move sent a long page that was not resident in one turn, and one commit released all of an event's answers. Both then
started over, and made the same burst. Nor did any deadline allow for the time that megabytes take to send.

## Fix
**Moves.** The chunks of a long page wait for the window, which now counts bytes as well as chunks. Live writes join the same line, so none passes the page that it changes. Each full chunk
of them lets the oldest go, so the line does not grow. The wait for the target allows for a large cell.

**Calls.** Nobody knows an answer's size beforehand, and a branch remembers nothing of earlier attempts. So the attempt itself recovers.
- Each 256 KiB of answered calls counts as progress. If the answers then stop for half of the allowance, the missing calls are repeated, once for each such progress.
  A branch thus repeats its calls before its caller would give it up.
- The allowance grows by the time to send what the event's calls have been seen to carry and to write: at 1 Gbit/s, and at half the rate after each attempt that ran out of time.

## Test
The simulator's scripts under `bursts`, for which its links between shards can be given a rate and a queue. All four failed without the fix.
Afterwards `engine_cold_move` was answered after 1.0 s, and `engine_large_answers` after 0.4 s.

## Cost
An event that carries megabytes holds its locks for longer when a shard falls silent: 16 ms more for each MB, and up to 32 times that after several timeouts. No format has changed.

The first burst of calls or answers still overfills the queue. Other calls on that link are dropped with it, and wait for their own repeats. Pacing answers at their shard was not tried.

## A second opinion
Reading found nothing more: an attempt repeats its calls only after 256 KiB of new answers, so it can't wait for ever, and chunks leave in the order in which they were made. `a_wide_event_leaves_room_on_its_link` shows the
first burst, and is expected to fail.
