# vote-4: A node becomes a voter after its drain has succeeded

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** `ops_soak` on a starved core left a cluster unhealthy. A leader had added a replica at a new node, whose drain then succeeded. The node was destroyed as one of two voters. The shard never had a quorum again, and `loom lost` did not help. A pause of the leader repeats it.

**Cause.** `Drain::advance` in `crates/lane/src/control/operator/drain.rs` goes by the shards' gossiped records, and a leader publishes a learner only after it has added it. The learner is made a voter although its node is draining.

**Fix.** Not fixed yet.

**Tests.** `vote_drained_node_becomes_a_voter`, expected to fail.

**Cost.** None yet.
