# desk-2: A forgotten node is let in with its old build after a deploy has ended

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A node was drained and forgotten. A deploy reached all others, and `loom upgrade` succeeded. The node started again with its old build, and was let in. A town was moved to it, and a good call there got `handler_failed`. With an empty directory the node was refused.

**Cause.** By reading: `SchemaCheck::turn` in `crates/cluster/src/membership/schema_check.rs` counts the node's own saved record among those that run its schema, although the cluster has forgotten it.

**Fix.** Not fixed. One attempt stopped a returning node, without saving what it had heard, if its first complete gossip showed differences that its disk did not know of, and no other node had its schema. The check and its control then passed. But the simulator's `an_old_build_may_return_until_the_deploy_has_reached_every_node` failed, since the rule also refuses a member's return, which is promised. A fix must tell a member from a forgotten or lost node. The returning node can't do so reliably: its refutation can erase that record before it hears it, and a restart of all nodes drops it. The cluster could record that a deploy has ended.

**Tests.** `desk_forgotten_node_brings_an_old_build`, expected to fail.

**Cost.** None yet.
