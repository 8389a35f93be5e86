# vote-5: A lost node's old build reopens a closed event

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A node was declared lost. A deploy closed an event to players, and reached all others. The node returned with its old build, and a player's call of that event committed there. Before deploys were recorded as complete, it did not.

**Cause.** `SchemaCheck::turn` in `crates/cluster/src/membership/schema_check.rs` begins a new deploy for a superseded build that passes. That build is then the later one, so the others' narrower rules don't hold at it.

**Fix.** A node that returns with the build that it had begins a deploy only if it is forced in. Otherwise its build stays an earlier one.

**Tests.** `vote_lost_node_reopens_an_event`.

**Cost.** Such a node stops when a further deploy begins whose state its build can't take over.
