# One shard for each core

2027-01-01 · replication and disks · current

**The problem.** With one shard a core, a dead core's whole load lands on one other, and a new leader has more to load.
Several smaller shards would spread both. But every shard has its own batches, heartbeats and gossip, and more events
span shards.

**What was built.** Commit 177cf71 lets each lane be home to `LOOM_SHARDS_PER_CORE` shards. It was removed after these
runs. Nothing else was changed for it: the balancer still judged each shard by its whole lane's use of the core.

**The runs.** Five nodes of two cores each, one to a virtual machine, carried Emberfall's mix over 40 regions at 93,750
events/s for 50 s. A region's host was killed at 31.5 s and restarted at 44.5 s. Three groups of machines each ran both
variants, and the checker passed all six. CPU and packets are from 10 to 20 s.

| | one shard a core | four |
| --- | --- | --- |
| µs of CPU an event, all nodes | 47.1, 47.3, 44.5 | 53.0, 50.0, 51.6 |
| packets a node sends each second | 2,839, 3,401, 3,656 | 4,022, 3,611, 4,002 |
| memory at the end, GB | 3.9, 4.1, 4.3 | 4.7, 4.9, 4.6 |
| p50, ms | 14.7, 11.3, 11.1 | 12.7, 17.9, 14.8 |
| p99 of the worst 10 s, ms | 63, 37, 31 | 35, 68, 51 |
| p99 of the events that needed the killed node, ms | 44, 29, 23 | 37, 70, 57 |
| their longest wait, ms | 940, 652, 1,425 | 185, 176, 153 |
| bystanders' p99 in their worst second, ms | 62, 34, 31 | 143, 109, 108 |
| moves by the balancer | 7, 2, 8 | 66, 59, 81 |

**The wrong guess.** The longest waits looked like the win that several shards should bring. But in the runs that we
looked into they came when the node *restarted*, not when it died. On later code (999519b, one run) one shard a core had
a longest wait of 76 ms. Which change cured it was not traced.

**The choice** is one shard a core. Four cost 11% more CPU and disturbed bystanders more, and failover was no better.
Moving subtrees already spreads a doubled load, and in finer pieces. Not measured: a failover with every core above half
busy, where four shards should do best.

A third round of three runs (one each of lazy, eager and four shards) is not in the table: our script deleted the data
folders under the running nodes, and then started another cluster at their addresses. It was made again.
