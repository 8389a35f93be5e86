# The promises about time, judged again

2027-01-09 · runs · current

The judge played dd14cff1, as a release build without link-time optimization, with data in memory. These are all the runs, and no limit, load or seed was changed.

## On twelve cores of their own

| run | verdict | figures |
| --- | --- | --- |
| `handover` | held | a bystander waited 0.01 s, three times |
| `hot-move` | held | 50 moves paused for 41 ms at p99, and others for 47 |
| `convoy` | held | the rooms' worst p99 was 23 ms |
| `one-cell` | held | the longest wait for an outcome was 16.0 s |
| `busy-moves` | held | 15 moves paused for 47 ms at p99, and others for 45 |

The six runs below were begun too, and could not be judged: the machine lacked `nft`, which makes their cuts.

## On twelve shared cores
Other work kept the machine's load between 70 and 98, on 32 cores.

| run | verdict | faults | longest wait, ms | slowest bystander, ms |
| --- | --- | --- | --- | --- |
| `failures` | not judged: the judge sent 1,376 ms late at p99 | | | |
| `bystanders` | held | 6 | 1,032 | 48 |
| `mirrors` | held | 6 | 1,456 | 75 |
| `no-spare` | held | 4 | 1,268 | 99 |
| `flapping` | held | 7 | 1,019 | 99 |
| `long-cut` | held | 1 | 557 | 34 |

## Not played
Neither `busy-evening` nor `convoy-spread` was played, so [their bugs](../bugs/6e0c0c2c-K73-K74-K76-a-busy-evening.md) stand as they were. Two leads come from reading alone.

- Urgent copying gets half of a lane, outside the shares of `guests.rs`. If the own shard then falls behind, the guest is held to a sixteenth, and so pays for the copy.
- The patch that has [yielding checkpoints](../bugs/6e0c0c2c-time-7-checkpoints-took-half-a-core.md) also counts a move's pause from its drain, and no longer from its freeze. If only one side of those pairs had that, it may be why `moves` held less often. Play one build with and without the niceness.
