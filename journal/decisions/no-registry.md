# Membership without a registry

2027-01-01 · nodes and the cluster · current

**Problem.** Routing needs each shard's members and leader, repair needs to know who is up, and balance needs
everyone's load. Play must go on with any five machines gone, and no node's control traffic may grow with the cluster.

**Options.**
- *A registry that is itself a shard.* Every node reports to its leader, so that one node talks to all 800. It also
  needs a second path for when its copies are down, and that path would then be the rarely tested one. Not built.
- *SWIM with random probes (`foca`).* Every probe goes to a new peer. Our links are TCP with TLS, so in time each node
  would hold a connection to every other. Not built.
- *Gossip along fixed rings.* Chosen. A node talks to its two neighbours on each of two rings. The first ring is also
  the one that copies are placed on, so those connections exist anyway; the second is a shuffle, and makes paths short.

**How it stays flat.** Each link carries only what changed, and nothing is acknowledged: a delta says where the last
one ended, and a receiver that sees a gap asks again. Load is reported only when it has changed by a few percent, and at
intervals of 10 ms for each shard in the cluster, so a node hears at most 100 such records a second at any size.
In the model network (`cargo test -p loom-cluster an_idle_node`), an idle node has at most 4 peers and sends at most
8 messages a second, both with 25 nodes and with 200.

**What it costs.** With 800 shards a load figure can be 8 s old. So a destination always has the last word on a move,
from its own fresh figures.

**Copies on the ring.** A shard's copies belong on its home and the next nodes that fit the machine and zone rules.
Each leader works that out alone and takes one step towards it, which makes repair, drain and putting a new node to use
a single rule. The alternative, choosing the least loaded node, needs a fresh global count and gives each node
ever more peers. The price is that a node which joins or leaves changes a copy in five shards, not one.

**A first draft** had each node publish its own load as well as each shard. All of it follows from the shards' records,
so it was dropped, which halves the gossip.

**Founding.** A quorum can't be defined before there are members, so the founder needs a pledge from *every* witness,
and no timer releases one. Pledges are kept in memory only: on disk they would be stricter, but a founder that died for
good would then leave the others stuck until they were wiped. A majority of the seeds must answer, not all: with all,
a cluster whose seed list names a machine that is started later could never be founded.

## On real processes

`cargo run --release -p loom-local --example idle -- target/release/emberfall 50 200`, on a shared 32-core machine with
a load average of 80 to 100. For one idle node, the median (and the most):

| nodes | serving after | links | packets/s | KB/s | % of a core | MB |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 1.2 s | 10 (10) | 88 (89) | 5.7 (5.8) | 0.77 (0.87) | 33 (35) |
| 200 | 6.0 s | 10 (10) | 88 (89) | 5.8 (5.9) | 0.79 (0.86) | 37 (43) |

Gossip is 8 of those packets, and the rest are Raft's heartbeats. The 43 MB is over the goal of 40.

**800 nodes failed**, in the first try ([later ones ran](../runs/2027-01-01-eight-hundred-nodes.md)). The load average was 140 before it began and rose to 970, and the command gave up
after five minutes; its error message was not kept. 800 idle nodes need about 6 cores, and other runs at that time got 1
to 4, so starvation is the likely cause, but it is not proven. 300 nodes that got about 2.5 cores were serving 14 s after
`init`. In a second run they got about 1.2, and were not fully serving after 35 s.

Thinking about that failure turned up a feedback loop: a starved node is falsely reported, every report and refutation
floods the whole cluster at 15 ms intervals, and that starves more nodes. So intervals now grow in a storm, patience grows
with the cluster, and a copy's recovery is reported no faster than load. In the model, with 300 false reports in 3 s
(`cargo test -p loom-cluster a_storm`), a node sends 163 messages in place of 690. No gain was shown on real processes:
the second run above had the change and the first did not, but they differ by half their CPU.

**Repair** (`emberfall play scenarios/machine-lost.toml`, load average about 100): `tolerates` was 2 again 11.0 s after
the kill, 10 s of which are the grace period, and 11.8 MB were read and sent. With one region of 2,500 players for each
node, it was 2.9 MB and 11.0 s on 8 nodes, and 2.3 MB and 10.8 s on 32.
