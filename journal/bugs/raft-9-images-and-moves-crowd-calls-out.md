# raft-9, a fourth time: images and moves crowd calls out of a full tail

2027-01-10 · replication · current

## How it showed
[K79](6e0c0c2c-k79-a-seed-lost-its-meaning.md) and a change of owner beside large writes were expected failures. Seeds with 4 KiB for their tails failed `waits` whenever a change redrew them badly. At 98022124 the inn's seed 6200000011 did, with backups.

## Cause
With 20 KiB of memory, a replica lets about 2 KB of images wait for its page store, whose jobs take about 20 ms and serve five replicas. So a checkpoint gets about 20 KB a second, and one of 45 KB takes 2 s. That is the limit of those settings. The bug was what else waited for it.

1. **Small calls paid the debts of large writes.** One value of 60 KB, or one chunk of a move, takes the tail far beyond its bound of 6 KB. The third fix pays that back at an eighth of the checkpoint's pace, which takes longer than the checkpoint. So each call waited for a whole one, and a client's ordered calls added those up.
2. **Images flooded the log just when the tail was full.** The leader then ignored its followers' credit, on the grounds that events wait anyway. But events that have begun don't, and each of their small batches paid for more images. One manifest took 1.4 s from its proposal to its end. Meanwhile the log had no room, and attempts across shards ran out of time.
3. **A shard with a full tail still took in subtrees,** at 10 to 26 KB a chunk.

## Fix
- Beside a full tail, queued calls start on an account of their own, which gets a byte for each eight of images. A call that turns out to write over 4 KiB is undone, and waits as before.
- Images never pass a quorum's credit, unless the disk has stopped. A full tail only ends the part that is kept back for events.
- A shard whose tail is full answers the offer of a move with `Busy`.

## Numbers
The plans of the seven small-tail seeds and of the inn's were run with other draws. The rows give each run's longest wait. The later runs are on a later commit, and both series were cut off by time.

| | the seven, before | after | the inn's, before | after |
| --- | --- | --- | --- | --- |
| runs | 109 | 70 | 15 | 10 |
| median | 4.5 s | 3.7 s | 8.5 s | 4.1 s |
| over 6 s | 28 | 7 | 15 | 1 |
| over 8 s | 9 | 3 | 12 | 0 |
| over 10 s, which fails | 3 | 0 | 5 | 0 |
| commits in a run | 216 | 259 | 104 | 182 |

The survey of K79 waited over 12 s, and with the first part alone 0.11 s. The parts were also tried apart, on few runs each.

| variant | result |
| --- | --- |
| No pace for images while the tail is full | K79 still over 12 s. Dropped. |
| Only the refusal of moves | 1 of 20 runs failed, and the inn's two waited 8 s. |
| That and the calls' account | 2 of 12 failed. This showed the second cause. |
| All three, with credit kept back for events even beside a full tail | The inn's median was 2.5 s. Without the refusal of moves, one such checkpoint took 9 s while its tail grew to 232 KB. Dropped for that risk. |
| 2 KiB as the size of a small call | In one failure a call with six letters was undone twice. So it is 4 KiB. |

**Wrong guess.** The tail's bound was taken for the whole cause. Mending it cured both scripts, and did nothing for the seeds. The refusal of moves has no measured gain by itself.

## Tests
`a_survey_behind_other_calls_is_answered_within_10_s_beside_large_writes` and `a_change_of_owner_ends_within_10_s_while_checkpoints_are_behind` now pass. The second and third parts have only the seeds.

## What remains
Large calls, timers and a shard's own follow-ups still wait for a full tail, and everything stops at six periods. Three runs of 70 waited over 8 s, so a failure is rarer, but not ruled out.

## Cost
A tail can be longer by another eighth of its checkpoint, and by what the calls write that go on to other shards or wait for a page. A large call may run twice. Calls can use up what timers would have had of that checkpoint's progress.
Nothing moves to a shard while its tail is full. None of this was measured on real nodes. No format has changed.
