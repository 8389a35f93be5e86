# What the fixes for lost data cost

2027-01-09 · speed · current

6e0c0c2c and 7c390366 ran in turn, three times each, on an otherwise idle virtual AMD EPYC with 32 cores, with their data in memory:

    emberfall play scenarios/game.toml --seconds 20 --server-cpus 0-7 --load-cpus 8-15 --data DIR

| at 300,000 events/s | 6e0c0c2c | 7c390366 |
| --- | --- | --- |
| the nodes' CPU for an event, in µs | 18.9, 16.8, 19.8 | 19.0, 19.9, 21.2 |
| p99 of the worst 10 s, in ms | 28.4, 20.0, 21.0 | 22.0, 23.3, 25.3 |
| moves | 41 in each | 41 in each |

The median cost is 5% higher, which is just above the old build's range. Every answer was right.

These commits touch the path of every event, and were timed only together: 6de2426b, b1fec310, da933adc, dbdb0e96, 00a769fe, 19ce3f5d, 1b48e97d, 144801d6, 5fecb637 and 00b7d431.
f4bdeba3, which has the log's thread wait with a timeout, came later and is not timed.
