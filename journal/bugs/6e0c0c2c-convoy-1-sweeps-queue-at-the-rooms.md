# convoy-1: a region's sweeps convoy its rooms

2027-01-09 · nodes, moves and balancing · current

**This bug is open.** `more_sweeps_than_can_commit_do_not_hold_up_the_contexts_that_they_lock` is expected to fail.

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

## The attempts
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

## What to try next
Trace the simulator's test, which takes seconds, and see whether the turns engage at all. Audits pile up in the same way, and took no turns.
The other design is fairness at the rooms: events that have waited for one sweep go before the next, whatever its age.
