# vote-1: A minority ends a deploy, and the majority stops

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** Two nodes of five had a new build, and were cut off. There the other three were declared lost, which gave no shard a leader. When the cut healed the three stopped, and nothing was served. Before deploys were recorded as complete, they ran on.

**Cause.** `newly_completed` in `crates/cluster/src/directory/deploys.rs` leaves out any number of lost nodes, although that mark is only a hint.

**Fix.** A deploy is not complete while half of some shard's members are lost.

**Tests.** `vote_minority_ends_a_deploy`, and `a_minority_that_calls_the_others_lost_ends_no_deploy`.

**Cost.** None.
