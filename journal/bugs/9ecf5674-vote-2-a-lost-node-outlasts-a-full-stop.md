# vote-2: A lost node's old build is let in after all nodes were stopped

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A node was declared lost. The others were all stopped, and started with a new build. The node returned with its old build, was let in, and a call got `handler_failed`.

**Cause.** `restore` in `crates/cluster/src/membership/saved.rs` makes every saved node merely down, so the deploy is never recorded as complete.

**Fix.** Not fixed yet.

**Tests.** `vote_lost_node_outlasts_a_full_stop`, expected to fail.

**Cost.** None yet.
