# What the fixes of reads, views and clocks cost

2027-01-09 · speed · current

d0189acb and c0965539 took turns on a machine of 32 cores that ran nothing else, at 300,000 events/s, with their data in memory:

    emberfall play scenarios/game.toml --seconds 20 --server-cpus 0-7 --load-cpus 8-15

| commit | µs of CPU for each event | median |
| --- | --- | --- |
| d0189acb | 19.5, 19.4, 20.3 | 19.5 |
| c0965539 | 20.7, 20.7, 20.1 | 20.7 |

The median rose by 6%, and the ranges overlap. Every run's check passed. The runner lagged in the first run of d0189acb. The fixes were not timed one by one.
