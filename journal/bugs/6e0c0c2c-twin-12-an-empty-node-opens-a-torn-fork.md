# twin-12: a node with an empty disk opens a torn fork

2027-01-10 · identity · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A node of a torn fork started again with an empty disk, and confirmed a game server's event. Where it came to lead the torn shard, the other nodes did so too, in two runs of four.

**Cause.** Only the file `unproven` closes a node's gate, and only a leader that has it reports its shard as in doubt. Another leader's first report can leave before it has checked its reliances, and every node then finds the fork whole.

**Fix.** In part. A leader now begins in doubt if its shard's last record was in doubt or torn, so the other nodes stay closed. The empty node itself still serves. It would have to learn from gossip that the fork is closed, and that was not tried.

**Tests.** `twin_empty_leader_opens_a_torn_fork`. `twin_torn_fork_serves_at_an_empty_node` is expected to fail.

**Cost.** None.
