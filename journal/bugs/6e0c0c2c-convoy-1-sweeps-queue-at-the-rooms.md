# convoy-1: a region's sweeps convoy its rooms

2027-01-09 · nodes, moves and balancing · current

**This bug is only partly fixed.** The rooms no longer collapse, but the scenario still breaks `waits`: sweeps beyond what can commit are declined, and the region's move overloads a lane.

## How it showed
A model that tested a region on 14 nodes found it. `scenarios/convoy-spread.toml` shows it on seven pinned nodes, with data in memory. Sweeps and audits rise from 4 a second to 19.
Each row is one run. The machine's other cores were compiling, and the load's generator lagged.

| build | events/s | p99 of the 10 s before the rise | after it |
| --- | --- | --- | --- |
| 6e0c0c2c without sweeps | 150,000 | 50 ms | 101 to 150 ms |
| 6e0c0c2c | 150,000 | had collapsed | collapsed |
| 6e0c0c2c | 90,000 | 639 ms | 29 s, and then over a minute |
| efc0df5e | 90,000 | 37 ms | 28 s, and then over a minute |
| the first attempt | 90,000 | 105 ms | 9 s, 57 s, and then longer |

**So it is older than efc0df5e,** which had been thought good.

## Cause
`/v1/waits` was read each second. Within two seconds of the rise, some 50 sweeps awaited other shards, and thousands of trades awaited their locks. The oldest trade was as old as the collapse.
By reading, a sweep locks 400 rooms for two commits, and keeps what it has while it waits for the rest. Once sweeps overlap, each takes the locks as the last lets go. Their timeouts double, and their dry runs repeat all 400 calls every 150 ms. An event then took 74 µs, not 36.

## The first attempts
They are on the branch `time-turns`. A call that waits for another attempt of its coordinator says so. Sweeps that have waited for their like then take turns at the coordinator, holding nothing, with a rest as long as each turn.
Making all wide events take turns was rejected, since those that commute would lose most of their rate. These runs had 22 s, and used the project's own runner.

| version | 90,000 events/s | 132,000 | the longest wait in the simulator |
| --- | --- | --- | --- |
| switched off | collapsed | collapsed | 1.3 s |
| 1: only locking attempts report and take turns | collapsed | | 0.7 s |
| 2: dry runs and calls in a line too | p99 of 129 ms after the rise | collapsed, twice | |
| 2, with rests twice as long | | collapsed | |
| 2, and every read holds moves off between its steps | | collapsed | |
| 3: a conflict restarts all like sweeps | | | 1.4 s |

None was merged. The one good run may have met a quiet spell.

## Fix
All sweeps that begin with the same context take turns at their coordinator, without waiting for news of a conflict. So do snapshot reads, which the first attempts left out.
Those that commute share turns, which double in width while they stay short. A first version widened any turn that ended within 50 ms. Three that conflicted then shared one, and a child waited 120 ms in the simulator. Two that conflict took 47 ms, and one took 17, so those now go singly.

The turns were not enough: the region's move had [a fault of its own](6e0c0c2c-time-6-a-move-with-many-holes.md).

| build | events/s | worst p99 of 10 s after the rise, one figure a run |
| --- | --- | --- |
| 9a5f1701, on a shared machine | 90,000 | 51 ms until the move, then 10.7 s |
| the turns, and the shorter probation | 90,000 | over 200 ms until the move, then 10.1 s; 18.9 s in a run whose region had spread late |
| the branch `time-queue-and-pace`, which has both fixes | 90,000 | 233 ms |
| 9a5f1701, which was stopped before the move | 132,000 | 13.1 s |
| `time-queue-and-pace` | 132,000 | 112 ms until the move, then 6.3 s |
| 9a5f1701, on a quiet machine | 90,000 | collapsed three times of three, with over 220,000 events failed |
| the branch `time-evening`, which has both fixes, in turn with that | 90,000 | 34, 38 and 33 ms until the move, then 1,638, 262 and 1,393 ms |
| **9e5e874f, which was merged,** on a shared machine | 90,000 | 1.2 s until the move, then 6.7 s. No event failed. 472 waited over 10 s, a player's among them |

Both branches also have [changes to the balancer](6e0c0c2c-K73-K74-K76-a-busy-evening.md) that were not merged, and that may have helped here.

## Test
`more_sweeps_than_can_commit_do_not_hold_up_the_contexts_that_they_lock`, which was expected to fail, and `sweeps_that_do_not_conflict_share_their_turns`.

## Cost
Sweeps that conflict get under half of the time. In the last row, 129 to 177 events of each run waited over 10 s, and up to 23 s. Those that were looked at, in the run at 132,000, were sweeps that had been declined again and again.
A third sweep or snapshot read that overlaps two others waits for them and for a rest.

## Left
Sweeps that overlap but begin with different contexts take no turns, nor do those that a branch makes on another shard.
