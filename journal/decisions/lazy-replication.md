# Two eager followers, two lazy ones

2027-01-01 · replication and disks · current

**The problem.** In an earlier prototype of the log, cost followed batches and not events, and about 80% of it was kernel time.
With five copies a batch costs four appends, four flushes at followers and four acknowledgements, though a commit needs
only two of each.

**Options.**

| | messages for 2,000 batches, one each simulated millisecond |
| --- | --- |
| Eager: everything to everyone at once | 15,996 |
| Lazy: at once to two, every 20 ms to the others | 8,562 |
| Three voters and two copies that only take snapshots | not built: a commit on two disks does not survive losing two |

(`cargo test -p loom-replica lazy -- --nocapture`.) Lazy is the default, and eager remains as a setting.

**The catch** is that a stall at either eager follower, or at the leader's own disk, now delays the commit, where eager
replication takes the best three of five. So when a commit is 3 ms later than the running average, everything is
released to everyone, and after each commit the two followers furthest ahead become eager. The threshold is relative
because a fixed one would fire on every batch on slow disks or across zones. The same test makes three pairs of
followers in turn flush a thousand times slower, and 100 writes in a row still take under 1.3 s each time.

## On separate machines
Five nodes of two cores each (177cf71), one to a virtual machine, carried Emberfall's mix at 93,750 events/s for 50 s,
with a kill at 30 s. Three groups of machines each ran both settings (`--eager-replication`). The checker passed all six.
CPU and packets are from the nodes' metrics, from 10 to 20 s.

| | lazy | eager |
| --- | --- | --- |
| µs of CPU an event, all nodes | 47.1, 47.3, 44.5 | 46.7, 48.3, 48.1 |
| packets a node sends each second | 2,839, 3,401, 3,656 | 4,465, 5,176, 4,787 |
| flushes a node makes each second | 878, 1,247, 1,479 | 1,118, 1,334, 1,346 |
| p50, ms | 14.7, 11.3, 11.1 | 13.2, 12.4, 11.5 |
| p99 of the worst 10 s, ms | 63, 37, 31 | 77, 47, 43 |

**We expected more.** Lazy sends 31% fewer packets, but saves only about 3% of the nodes' CPU, which is within the spread
between machines. At this load the cost follows events, not batches; and a node has one log, so the flush that a lazy
copy skips is made anyway for an eager one. The gain is in the network, whose own CPU is not in these figures. Nor did
eager buy a better p99 here, so lazy stays the default.

At the whole peak, on hosts that withheld up to a third of some machines' time, eager with longer batches did have the
better tail after a kill (p99 274 ms against 737 ms), and on one-core machines it had the worse (115 ms against 64).
Each is one run with more than one setting changed, so neither decides anything. They are in
[`docs/performance.md`](../runs/2027-01-02-performance.md#on-separate-machines).
