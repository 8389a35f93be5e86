# twin-12: a node with an empty disk opens a torn fork

2027-01-10 · identity · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A node of a torn fork started again with an empty disk, and confirmed a game server's event. Where it came to lead the torn shard, the other nodes did so too, in two runs of four.

**Cause.** Only the file `unproven` closes a node's gate, and only a leader that has it reports its shard as in doubt. Another leader's first report can leave before it has checked its reliances, and every node then finds the fork whole.

**Fix.** A leader now begins in doubt if its shard's last record was in doubt or torn, so the other nodes stay closed. At first the empty node itself still served. A closed fork now gossips and saves its config as `UnprovenFork`, which the plain config outranks. So no node knows the cluster without knowing that it is closed, and a late copy can't close it again.
A record of its own, sent before the config, would not do: deltas can be lost or split, and a node merges what follows a gap. The file `unproven` remains as what `fork` tells the first start.

**Tests.** `twin_empty_leader_opens_a_torn_fork` and `twin_torn_fork_serves_at_an_empty_node`.

**Cost.** None.
