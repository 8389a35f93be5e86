# A returning node gets its own shards back first

2027-01-01 · nodes and the cluster · current

## The problem

When two of six nodes are lost, two survivors each lead a second shard on a full lane. The overload ends only when the lead goes back. Four things put that off:

- A node had to be up for 3 s to get a replica, and that replica had to be healthy for 3 s *without a break* to get the lead.
- If its replica had been replaced, a working one had to go for it, and that waited until all five were healthy. One of them was on the other returning node.
- A snapshot had one chunk in flight, so it moved 256 KiB for each turn of a full lane, and at most 32 MiB/s.
- Its four other replicas were sent the log with no pace at all, by the same lanes and to the same disk.

## The options

| question | options | chosen, and why |
| --- | --- | --- |
| How does it get a replica? | replace one; add a sixth | A sixth. Which one is to go can be decided later, when all work. Where zones allow no sixth, it replaces one. |
| What keeps a flapping node out? | probation for all; from the second strike | The second. The first return is nearly always a restart. A new replica that is given up on counts as a strike, or such a node could keep calling a repair off. |
| How fast does a chunk follow the last? | larger chunks; several in flight | Several, within the follower's [credit](credit.md). Larger ones would make the lane's steps longer. |
| What is paced? | each follower; the lane | The lane, whose time the pace is there to spare. What the log grows by is not counted, or a busy shard would outrun the pace. |

## What it does

`lose-two` ran once with each build, at 116,000 events/s. That was 70% of a capacity which the runner's two cores limited. Each node had a core of its own, but the machine
had a load of 10 to 24 on 32 cores, and the runner lagged in 39 and 76 of the 85 seconds. **p99 was about a second before anything was killed, so the latencies say little.**

| | before | after |
| --- | --- | --- |
| from the nodes' start until they serve their shards, s | 6.3 and 8.0 | 2.0 and 2.2 |
| events given up after the return | 520,000 | 311,000 |
| given up in the whole run | 14% | 17% |
| longest wait, s | 17.6 | 23.8 |
| events that waited over 10 s | 628 | 4,607 |
| p99 under 100 ms again | never | never |

The second run was worse during the outage, and also before it. One pair can't tell whether the build or the machine did that. In both the checker found too long waits and delayed
bystanders, and no wrong answer. The longest waits began around the kill. A measurement on a quiet machine is still owed.

Replicas of other shards still move back to a returned node after 3 s, at the pace, whether or not the cluster is calm.

## What we got wrong

- **Pacing the log made repair too slow.** One seed in a thousand, with a pace of 50 KiB/s, was still replaying old entries 30 s after all had healed. The waste had been there all along:
  a leader sent the log whenever it had it, however much shorter its segments were. It now sends those when they are far shorter.
- **The sixth replica was at first never added.** Nodes without a zone all counted as one zone that may hold five.
