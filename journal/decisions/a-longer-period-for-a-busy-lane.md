# A longer period for a busy lane

2027-01-08 · performance · replaced by [Fewer turns, packets and flushes](fewer-turns.md)

A lane's period was twice its commit time. So whatever made a lane faster shortened its period, and the gain went into more batches, each with packets,
flushes and wakeups on five machines. The period now also grows with the rate of calls, to 6 ms at 25,000 a second. Below 8,000 nothing changes.

In a prototype on one lane with 60,000 trades/s, this step alone took a trade from 9.5 to 8.1 µs, and added about 4 ms to the p99.

**With two million players it gains nothing by itself.** At 600,000 events/s on 24 cores, three alternating runs cost 38.3 to 40.0 µs, against 39.2 to 43.2 for efc0df5e.
Those lanes were full, and so had periods of 5 ms already. It should matter once events are cheaper.

Not built: sealing all lanes on a common grid, so that a node flushes once a period. Appends would still arrive apart, so a follower would have to hold them, which
costs as much latency as a longer period does.
