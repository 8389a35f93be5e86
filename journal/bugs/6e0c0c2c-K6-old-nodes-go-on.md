# K6: old nodes go on confirming events after a restore

2027-01-09 · backups · current

**Who found it.** A model that read the documents of 6e0c0c2c, where it was a known issue.

**How it showed.** `rescue_known_old_nodes_go_on`: the old cluster confirms an event that the restored one never has.

**Cause.** Neither command looked for the old nodes, and nothing told a replacement from a copy for testing.

**Fix.** A whole world's backup records its nodes' public addresses, and a rescue takes them from the saved gossip. Both commands ask each for `/livez`, which now confirms a cluster's id that the request names, and are refused while one of that cluster answers. An address that takes connections and stays silent counts too, since a paused node does that. `--as-copy` says that the old cluster is to go on. `--yes` does not, because scripts for a disaster have it already.

| option | why not |
| --- | --- |
| Ask `/v1/status` | It needs the old cluster's token and authority, and would send a token to addresses that a file names. |
| Only connect to the ports | The new nodes usually have the same addresses. |
| An old node stops when it meets its successor | A copy for testing that is restored out of its original's reach passes for a successor. One wrong route would then stop the real cluster. The two refuse each other as before, and `status` says so. |

**What is left.** Old nodes that the command can't reach see just what they would see without it, and must then serve. Only a lease from outside the cluster could stop them. Nodes of earlier releases don't confirm their cluster, so their addresses are not asked.

**A first version failed once in CI.** It took the id from what a lane publishes four times a second, so a cluster that was younger than that passed for another's. The id now comes from the data directory at the start, or from the turn in which the node joins. That version also told the id to anybody.

An earlier fix caught one slip: a restore with an old node in `--address` goes there, and is refused as `not_empty`.

**Tests.** That check, which used to demand that the restore succeed and the old nodes stop. It now demands that only one cluster confirms events, after a rescue too. `founding::a_restore_founds_nothing_until_the_old_nodes_are_stopped` and `a_node_confirms_its_cluster_from_the_first_moment_and_names_it_to_nobody`. `rescue_known_old_nodes_out_of_reach` shows the rest, and is expected to fail.

**Cost.** Scripts that make copies need the flag. Both commands wait up to 6 s for each 256 addresses that drop packets.

**Since.** [A later decision](../decisions/a-restore-assumes-the-worst.md) asks the operator where there is no address to ask, and states the rest as a limit.
