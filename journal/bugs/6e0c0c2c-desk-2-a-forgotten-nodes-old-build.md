# desk-2: A forgotten node is let in with its old build after a deploy has ended

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A node was drained and forgotten. A deploy reached all others, and `loom upgrade` succeeded. The node started again with its old build, and was let in. A town was moved to it, and a good call there got `handler_failed`. With an empty directory the node was refused.

**Cause.** By reading: `SchemaCheck::turn` in `crates/cluster/src/membership/schema_check.rs` counts the node's own saved record among those that run its schema, although the cluster has forgotten it.

**Fix.** Not fixed yet.

**Tests.** `desk_forgotten_node_brings_an_old_build`, expected to fail.

**Cost.** None yet.
