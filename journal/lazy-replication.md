# Two eager followers, two lazy ones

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
`Counters::early_releases` counts the releases.
