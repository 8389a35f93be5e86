# desk-2: A forgotten node is let in with its old build after a deploy has ended

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A node was drained and forgotten. A deploy reached all others, and `loom upgrade` succeeded. The node started again with its old build, and was let in. A town was moved to it, and a good call there got `handler_failed`. With an empty directory the node was refused.

**Cause.** By reading: `SchemaCheck::turn` in `crates/cluster/src/membership/schema_check.rs` counts the node's own saved record among those that run its schema, although the cluster has forgotten it.

**First attempt.** [A patch of d23c3c46](../runs/2027-01-09-desk-2-first-attempt.patch) stopped a returning node if its first complete gossip showed differences that its disk did not know of, and no other node had its schema. The check then passed. But the simulator's `an_old_build_may_return_until_the_deploy_has_reached_every_node` failed, since the rule also refuses a member's return, which is promised. The returning node can't tell whether it is still a member: its refutation can erase that record before it hears it, and a restart of all nodes drops it.

**Fix.** The others can tell. A node that sees its build on every node but the lost and forgotten ones gossips that this deploy is *complete*, and all save that. No node's record then vouches for a build that was deployed earlier. A node that has such a build is judged anew when it hears so, even if it has long run behind a cut. It stops if its build can't take over the state. If it is forced in, it begins a deploy of its own.

The record counts only once the kinds of its build are known, since gossip may come with gaps. A node that is merely down is still in the rollout, as the manual says.

The first version caused [vote-1](9ecf5674-vote-1-a-minority-ends-a-deploy.md), [vote-3](9ecf5674-vote-3-a-refused-node-misses-a-turn-back.md) and [vote-5](9ecf5674-vote-5-a-lost-node-reopens-an-event.md), which are fixed.

**What it leaves.** A stop of all nodes [forgets who was lost](9ecf5674-vote-2-a-lost-node-outlasts-a-full-stop.md). Until a returning node hears another, it is an old node in a rollout, without shards. A build that was forced in after the last complete deploy is let in again without the flag.

**Tests.** `desk_forgotten_node_brings_an_old_build`, and `crates/cluster/tests/cluster/deploys.rs`.

**Cost.** One record in the directory, from the first deploy on. Data without it opens as before. A deploy can no longer be turned back from a node that was lost or forgotten when it ended, except with `--force-schema`.
