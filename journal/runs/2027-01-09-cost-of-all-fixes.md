# What all fixes since 6e0c0c2c cost

2027-01-09 · speed · current

The method is that of [the last comparison](2027-01-09-cost-of-the-fixes-of-reads-views-and-clocks.md).

| commit | µs of CPU for each event | median | worst-window p99, ms |
| --- | --- | --- | --- |
| 6e0c0c2c | 20.6, 19.4, 19.9 | 19.9 | 52.7, 21.2, 21.8 |
| d541384d | 20.0, 22.5, 20.5 | 20.5 | 22.0, 30.0, 23.0 |

The median rose by 3%, and the ranges overlap. Every run's check passed. The runner lagged in the first two runs of 6e0c0c2c.

The pair was timed again on 2027-01-10, after the fixes of tokens, namesakes and limits.

| commit | µs of CPU for each event | median | worst-window p99, ms |
| --- | --- | --- | --- |
| 6e0c0c2c | 18.2, 18.5, 18.7 | 18.5 | 32.0, 20.5, 20.5 |
| e50d84f8 | 19.0, 19.7, 21.1 | 19.7 | 20.2, 25.9, 30.7 |

The median rose by 6.5%, and the ranges don't overlap. Every run's check passed. The runner lagged in the first run of 6e0c0c2c. No fix was timed alone.
