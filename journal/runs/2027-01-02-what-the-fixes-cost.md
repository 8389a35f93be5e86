# What the fixes since f884216 cost together

2027-01-02 · testing and measuring · current

Each bug's page says what its fix costs in availability and formats. Most could not be timed alone, so the trade benchmark was run before and after all that touch an event's path.

`emberfall play scenarios/trade.toml --server-cpus 0-7 --load-cpus 8-19 --rate-scale 0.43 --seconds 20`, with the nodes' files in memory, on an otherwise idle machine of 32 cores.
The two builds took turns, three runs each. Every run served 258,000 trades a second, and passed its checks.

| build | CPU for each event, µs | worst p99 of 10 s, ms |
| --- | --- | --- |
| f884216 | 23.4, 21.7, 21.8 | 17.4, 9.7, 9.6 |
| 1bd8b49 | 22.7, 22.9, 23.0 | 10.9, 9.9, 10.8 |

The median cost has risen by 5%, which is within the spread of the older build's runs. The first of those was held up by its runner. Trades stay on one shard, so this says nothing of events across shards.

The same comparison was made again after the second batch of fixes, and found no cost that it can tell from noise.

| build | CPU for each event, µs | worst p99 of 10 s, ms |
| --- | --- | --- |
| f884216 | 23.2, 23.2, 22.0 | 17.9, 19.2, 9.7 |
| e3f24d4 | 23.6, 23.0, 22.8 | 14.1, 11.3, 12.5 |

The last batch changes how a handler writes its state, and the outside check of it measured a lower capacity on a busy machine. So it was compared with the build before it, in the same way. That shows no cost either.

| build | CPU for each event, µs | worst p99 of 10 s, ms |
| --- | --- | --- |
| 82a6175 | 23.8, 23.6, 22.8 | 21.0, 26.1, 19.2 |
| 52a101c | 23.2, 23.5, 21.8 | 14.1, 16.1, 13.7 |

A later batch watches access rules and counts callers' records and tasks. It was compared in the same way, though 12 other cores were busy, and shows no cost beyond noise. The runner lagged in two of its runs, and in one of the older build's.

| build | CPU for each event, µs | worst p99 of 10 s, ms |
| --- | --- | --- |
| a5562a9 | 22.4, 22.5, 23.5 | 12.2, 17.2, 17.7 |
| cfa1d5d2 | 21.6, 23.8, 23.2 | 11.6, 23.8, 24.8 |

The waits of `scenarios/failures.toml` have not been compared in this way: the runs of both builds were cut off at 200 s, before their reports.
[The outside check](2027-01-02-promises.md) has single runs of it.
