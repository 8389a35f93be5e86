# Membership without a registry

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
