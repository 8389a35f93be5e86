# What the second batch of fixes cost

2027-01-09 · events · current

9a5f1701 and c3523e1c played `scenarios/game.toml` for 20 s at 300,000 events/s, alternately, on a quiet machine with eight cores for the nodes and eight for the load.

| build | µs of CPU for an event | p99 of the worst window, in ms |
| --- | --- | --- |
| 9a5f1701 | 19.2, 20.5, 20.5 | 26.9, 24.8, 23.0 |
| c3523e1c | 19.6, 21.3, 20.2 | 24.1, 29.4, 22.5 |

The difference is within the spread. In the first run of 9a5f1701 the runner reported lag of its own.
The fixes to retry records, encodings, Raft's messages, the count of steps, erasure and sweeps were timed together, and not one by one. Later commits were not timed.
