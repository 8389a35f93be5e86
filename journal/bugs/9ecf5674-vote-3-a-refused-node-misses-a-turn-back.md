# vote-3: A refused node stays out after the cluster has returned to its build

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A lost node returned with its old build, and was refused. The others were forced back to that build. The node was refused again, and told to take the build of the others.

**Cause.** `SchemaCheck::turn` in `crates/cluster/src/membership/schema_check.rs` goes by the saved record of the complete deploy, before it has heard any node.

**Fix.** Such a node first waits until it has heard another, for 3 s at most. Gossip then tells it of the later deploy.

**Tests.** `vote_refused_node_misses_a_turn_back`, and `a_node_that_was_refused_is_let_in_once_the_deploy_is_turned_back`.

**Cost.** A node that hears nobody is refused 3 s later.
