# ops-9: a node that was cut off confirmed the kinds of a restore

2027-01-09 · operations · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `ops_restore_at_cut_off_node`: only the first address heard of the backup's kinds. Once it was replaced, restored values with a retired member were unreadable.

**Cause.** `POST /v1/stored-schema` was answered from one node's memory. `POST /v1/restoring` was its sibling: it waited only for the nodes that this one thought were up.

**Fix.** Every request that changes the directory for an operator, but for the hints `lost` and `forget`, now goes the way of rules and bans: most of the root shard's nodes are read, and most save the records (`control/keepers.rs`). The command then [goes on to its next address](6e0c0c2c-ops-6-backup-beside-an-empty-node.md).

**Tests.** `cut_off::commands_go_past_a_node_that_is_cut_off`.

**Cost.** Two round trips and a flush for each of those requests.
