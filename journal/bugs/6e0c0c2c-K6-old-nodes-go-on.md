# K6: old nodes go on confirming events after a restore

2027-01-09 · backups · current

**Who found it.** A model that read the documents of 6e0c0c2c, where it was a known issue.

**How it showed.** `rescue_known_old_nodes_go_on`: the old cluster confirms an event that the restored one never has.

**Cause.** Nothing tells the old nodes of the restore.

**What was done, and why no more can be.** Old nodes that the restore can't reach see just what they would see without it, and must then serve. Only a lease from outside the cluster could stop them, and Loom depends on nothing outside. Those that it can reach must not be stopped either, since the same command makes a copy for testing. A rescue makes no such copy, and could refuse while the addresses in its directories answer. That has not been built, and would miss the old nodes that matter most, which are cut off.

One slip is now caught. If any node of `--address` still belongs to a cluster that it is in touch with, the restore goes there and is refused as `not_empty`. It used to found a second cluster at its first address.

**Tests.** That check, which is expected to fail. `cut_off::commands_go_past_a_node_that_has_met_nobody` has the part that is fixed.

**Cost.** None.
