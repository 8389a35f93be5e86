# 800 nodes on one machine

2027-01-01 · testing and measuring · current

**Problem.** The one try at 800 had timed out, and nobody knew why. We suspected a storm of gossip that feeds itself.

**It was mostly hunger.** 800 idle nodes need six cores, for Raft's heartbeats. We ran `many-nodes.toml` at 86cf20d on 16 cores
beside compilers, of which the nodes got about three. For a minute they held elections without end: 4,153 roll calls and 2,869
other wins for 800 shards, by the time that we looked. Given a larger share, they settled within 40 s, unaided. So the storm
does not feed itself. The run went on to its end with right answers, on a saturated machine: p99 was 2 s, and `bystanders` failed.

**What did grow with the cluster,** by the profile and by reading:

| what | now |
| --- | --- |
| Each copy that lagged for a moment changed the directory's *shape*, so every node went through all shards, sorted its rings again and rewrote its note | Such news still travels at once, but changes nothing derived. The rings follow only changes of nodes |
| Each steward counted all nodes' zones four times a second | It remembers the result |
| `status` was written on the lane | The lane only copies the directory |
| A local cluster asked each node for its `status` to see that it ran, which took 36 s of that start | It asks something short |
| A copy's recovery was always reported 8 s late, so under load some shard was always said to be degraded | Only a second recovery within that time waits |

Their gains were not measured one by one. With all but the last, 800 nodes serve after 13.6 s on 32 free cores. With the last,
`tolerates` read 2 through the first 20 s of play; without it, 1 in all but two of those seconds (the runner had moved too).

**Under load the disk is the limit.** At 27 events/s for each region nothing is batched, so an event is five flushes, and the one
disk took 35,000 writes a second and was busy 98% of the time. p50 was 100 to 130 ms; with the data in memory it was 2.6, and every
check passed. We did not lower the scenario's rate to make it pass on the disk. The figures are in
[`docs/performance.md`](2027-01-02-performance.md).

**A trap.** At cfd4260 we held the runner to processors 30 and 31. It lagged by 170 ms at p99 while it used half a core, the worst
p99 was 557 ms, and `bystanders` failed. All the disk's interrupts go to processor 31. Elsewhere it lags by 20 ms.

**Left.** Some idle node among 800 keeps 137 MB. We guess that it is a seed, which all others visit at their start.
