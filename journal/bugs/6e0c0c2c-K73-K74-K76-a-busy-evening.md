# K73, K74, K76: a busy evening breaks the promises about time

2027-01-09 · nodes, moves and balancing · current

**These bugs are open.** `scenarios/busy-evening.toml` shows them on one machine. Three causes are fixed: [probation](6e0c0c2c-time-5-idle-on-probation.md), [checkpoints](6e0c0c2c-time-7-checkpoints-took-half-a-core.md), and [a move with many holes](6e0c0c2c-time-6-a-move-with-many-holes.md).

## How it showed
A model played 9a5f1701 on seven pinned nodes, with data in memory. The host withheld up to 30% of their time. `--log loom_lane::control::balance=trace` gave each lane's time. Each row is one run.

| `--rate-scale` | longest wait | broke | the same with all changes below but the last |
| --- | --- | --- | --- |
| 0.8 | 0.5 s | nothing | |
| 1.3 | 5.3 s | `moves` | nothing broke |
| 1.8 | 2.7 s | `bystanders`, `moves` | 10.3 s; all three broke |
| 2.5, which the survivors could hardly carry | 12.3 s, and 135 unsent | all three | 21,229 unsent; all three broke |

## Causes
1. **A window of one call puts all of a backlog on the busiest clients.** In the worst 10 s the median was 87 ms and the p99.9 was 7.3 s, and the slowest events spent 98% of their time behind windows. Lanes were behind by at most about 1.5 s of work.
   So a busy player waits for about as long as its lane holds clients back, however small the shortfall. That would explain the 78 s on separate machines, which ended with their festival, but it is not shown.
2. **Side jobs are a lane's equals.** During checkpoints, repair and backups, lanes waited for their cores for 40 to 50% of a second or two. A lane that is over half busy then falls behind.
3. **Shedding first makes things worse.** A lane fell from 79,000 events/s to 52,000 for 3 s. A whole region brings no relief until it has gone. Beside a guest, the own shard fell from 42,000 to 27,000.
4. **Arrivals are taken for a surge.** One lane read a load of 2.26 as rooms arrived with their backlogs, and shed 0.4.
5. **A moment's rest renews the excuse of catching up.** One lane held clients back for most of 14 s beside six idle ones. Copying counts as rest too.

## The attempt
| change | for cause | branch |
| --- | --- | --- |
| The queue keeps 250 ms of a backlog for 5 s, not 50 ms | 1 | `time-queue-and-pace` |
| Side jobs at a niceness of 7 | 2 | both |
| Copying in proportion to the excess | 3 | `time-queue-and-pace` |
| A guest is copied only in the time that the own shard leaves | 3 | both |
| No forecast while contexts arrive | 4 | both |
| Only 2 s of rest end an excuse | 5 | both |
| Rooms leave before whole regions | 3 | `time-evening` |

None of these branches has been kept. `time-evening` had a test for each of its five, and the fixes that were merged. It was played in turn with 9a5f1701 on a quiet machine, beside two other clusters. At a scale of 1.5, lanes were about 70% busy before the first fault.

| three runs each | 9a5f1701 | `time-evening` |
| --- | --- | --- |
| the longest wait, s | 4.0, 4.2, 3.5 | 5.9, 6.9, 6.1 |
| the slowest bystander, s | 2.2, 0.7, 2.5 | 1.1, 4.6, 5.9 |
| moves for load | 150, 148, 152 | 339, 544, 307 |
| `waits` held; `bystanders`; `moves`; folded back | 3; 1; 0; 3 | 3; 0; 0; 2 |
| `festival-kill`, cut to 48 s: the slowest bystander, ms | 217, 115, 109 | 102, 106, 141 |
| `lose-two`, at the load that it sets itself | held 3 | held 3 |

**Together they made the evening worse, so none was merged.** Its worst windows now came as repair began. The second run met a noisy host.

Eight more rounds switched single changes off, on the branch `time-switches`. Their scales of 2.4 and 2.9 overloaded that machine before any fault, so all sixteen evenings collapsed, and say nothing.
Beside them `festival-kill` had these slowest bystanders, in order: all off 2,327 ms; all on 1,343; without the niceness 963; without the copying's share 557; all off 116; all on 124; without the queue 239; with the forecast 157. The order explains more than the switches do.

## The second attempt: one change at a time
The second cause was mended first. In the traces after that, each long wait began when a lane at a load of 0.8 to 1 began to shed. A guest that had got 22,000 of its 24,000 events/s then got 5,000, for 4 to 7 s.
Copying two regions cost about as much as four seconds of their calls, and brought no relief until it had ended. Once, the moves seem to have been called off after 4 s, and begun again.

Four more changes were each added to that fix alone, at a scale of 1.4. They are switches in [a patch of 49b7e2d3](../runs/2027-01-09-busy-evening-switches.patch), which has that fix too. Three clusters ran at a time: the first two rows together, and then the last three.
The host grew quieter from round to round, and an event's cost fell from 35 to 27 µs. That explains more than any switch, so **none was merged.**

| | longest wait, s | slowest bystander, s | passed |
| --- | --- | --- | --- |
| the fix alone | 28, 8.6, 4.1 | 11.8, 0.7, 1.1 | 0 |
| Copying gets only what the load exceeds 0.9 by | 43, 18.9, 4.6 | 6.1, 12.9, 0.3 | 1 |
| The queue's target is 250 ms, and a guest's 500 | 17, 7.4, 1.0 | 11.1, 2.7, 0.2 | 0 |
| A lane with a guest sheds down to 0.72, not 0.55 | 8.2, 6.1, 3.9 | 5.3, 0.6, 0.3 | 1 |
| Large subtrees leave one at a time | 8.4, 10.4, 3.5 | 4.4, 0.6, 0.2 | 0 |

On another machine, at 1.5 and without the backup, the second row had a wait of 15.9 s, and the third of 10.9 s.

## What to try next
- Shedding less beside a guest is the only row that kept `waits` in all rounds. Play it side by side with the fix alone.
- Count the moves that are called off after their copy has been made, and find out why.
- Give the turns at a full connection to the oldest calls, for half of the time, as a shard's queue does. That is a change to every client, and the only one here that would remove the first cause.
