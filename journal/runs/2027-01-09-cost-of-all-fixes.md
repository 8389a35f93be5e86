# What all fixes since 6e0c0c2c cost

2027-01-09 · speed · current

The method is that of [the last comparison](2027-01-09-cost-of-the-fixes-of-reads-views-and-clocks.md).

| commit | µs of CPU for each event | median | worst-window p99, ms |
| --- | --- | --- | --- |
| 6e0c0c2c | 20.6, 19.4, 19.9 | 19.9 | 52.7, 21.2, 21.8 |
| d541384d | 20.0, 22.5, 20.5 | 20.5 | 22.0, 30.0, 23.0 |

The median rose by 3%, and the ranges overlap. Every run's check passed. The runner lagged in the first two runs of 6e0c0c2c.
