# Busy shards take turns at repair

2027-01-08 · nodes, moves and balancing · current

**The problem.** On twelve machines of eight cores, repair began 10 s after a loss of power, at 300 to 520 MB/s. Idle time fell from 20% to 4%, flushes rose from 1 to 30 ms, and 28 leaders gave up for their slow disks.
Each lane had a pace of 32 MiB/s, and a node took in sixteen replicas at a time. All forty shards also decided in the same moment, before gossip had told any of the others.

| option | verdict |
| --- | --- |
| One pace of 32 MiB/s for the whole node | Not built. Each copy would take eight times as long, and its leader must keep the log meanwhile. That is about 300 MB for a lane with a disk of 1,000 MiB (estimated) |
| **One copy at a time from each node, and one to it** | **Chosen.** The total rate is the same, and each copy is as short as before |

A node's lanes decide half a second apart, so each sees the learner that the one before has added. A shard that lacks two replicas may go beside one other copy.
Nodes of one lane, and shards with under 1,000 events/s, keep the old rule.

**What it costs.** A node's eight shards are copied one after another, so full redundancy returns about eight times later.

The placer's test shows the rule. Its effect on separate machines has not been measured.
