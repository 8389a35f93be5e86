# cluster-9: while the link between two nodes was down, events that needed both never ended

2027-01-02 · nodes, moves and balancing · current

**How it showed.** Of eight nodes, two could not reach each other. An event with a context on each had no outcome in 20 s, at any node (`cluster_one_link_is_down`).

**Cause.** Shards talk from leader to leader. Both leaders keep their quorums, so neither is replaced.

**Fix.** A *detour* through one other node (`lane/src/network/detours.rs`). When a shard has been silent for half a second and its leader has answered no lookup, the router also probes that leader through the shard's other replicas in turn,
or through any node if none answers. If the echo comes while the shard is still silent, both lanes wrap their engines' and gateways' packets for the node in between, and send again what is open. Each pings the other directly twice a
second, and ends its detour at the first answer. If the node in between fails, the shard is silent again, and another is found. Only probes begin a detour: if any packet did, two lanes would keep handing one back and forth.

No answer rests on this, since packets could already be lost, repeated and reordered. It is in the lane, and not among the links, so that the simulator runs it.

**Tests.** `testing/sim/tests/scripts/detours.rs`: cuts in either direction and both, with and without replicas, a second cut, and the end of the detour.

**Cost.** Three more kinds of envelope, within peer protocol 7. The first event over a dead link waits for about half a second, as does the next after 10 s without any.

**What remains.** Only the log tells of a detour. Raft, gossip and operators' queries take none, and two nodes that no third can reach both of still can't work together.

**A second opinion.** Nothing broke. Only a node of the same cluster is relayed for, and the node in between names the sender itself. A relayed packet can't hold another, so none goes round in a circle, and it can't
carry Raft or control messages. A numbered sending that comes twice or late is `Misnumbered`, as before. A new script has several lanes, clients at both ends and repeated packets. Refused connections and packets in pieces were only read.
