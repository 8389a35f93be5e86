# raft-9, again: a leader with little memory stops the events that have begun

2027-01-02 · replication · current

## How it showed
After [the first fix](raft-9-every-checkpoint-closes-its-shard.md), seeds of the caravan still failed `waits` now and then. At 4859dfb those were 7000050637, and 7000000019 with backups. Every change redraws them.

## Cause
A trace of why each leader had no room showed two causes. The bytes owed to the disks were not one of them. With 20 KiB of memory, a checkpoint gets about 13 KB a second through the page store.

- A leader stopped all events whenever its page store was behind, which one part of an image brings about. That saved no memory, since events add nothing to what waits for that store, and images have their own credit.
- Unless the memory for tails was the tighter bound, the tail at which no event starts was the very one at which all stop. So new work used up all the room, and the events that had begun were left none.
  One shard was closed for 9 of 10 s.

## Fix
- While a checkpoint runs, a page store that is behind holds back only images. That is how a follower's is treated already. With no checkpoint running it still stops events, since nothing else would bound the tail.
- Events stop starting at three periods, as before. Those that have begun go on up to six.

## Test
`a_leader_whose_checkpoint_is_slow_stops_starting_events_before_it_stops_finishing_them` fails without either half.

The plans of 7000000019 and of the seven seeds of the first fix were run with other random draws, at 1bd8b49. The rows give each run's longest wait.

| | before | after |
| --- | --- | --- |
| runs | 539 | 535 |
| over 6 s | 110 | 57 |
| over 8 s | 29 | 8 |
| over 10 s, which fails `waits` | 5 | 0 |

The seeds 7000060000..7000060400 with backups all passed, before and after. Only 69 of them check `waits`. Their longest wait was 7.1 s before, and 9.4 s after, in 7000060070.

## What remains
So `waits` is rarer, but not ruled out. A shard that is sent more than its checkpoints can take still starts no events for seconds, and not even its oldest call passes a full tail.
[A third fix](raft-9-no-event-starts-during-a-large-checkpoint.md) lets events start as the checkpoint advances.

## Attempts that failed
Each had only 40 to 64 runs. Batches no larger than the log's backlog made waits longer. Proposing images faster while the tail is full changed nothing.
No bound at all for the events that have begun did no better than six periods.

## Cost
A tail can be twice as long before everything stops, which takes memory and slows the next leader's start. A leader whose page store stays slower than its writes now stops starting events
for the rest of a checkpoint, where it used to pause often and briefly. That was not measured on real nodes. No format has changed.

## A second run
With the third fix, these passed: 853, the seven seeds of the first fix, 7000000019 with backups, and 7000070000..7000070100, which had not been tried. Their waits were not measured.
