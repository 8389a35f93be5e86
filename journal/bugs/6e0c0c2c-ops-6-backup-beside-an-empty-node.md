# ops-6: a command stopped at a first address that knew of no cluster

2027-01-09 · operations · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `ops_backup_beside_an_empty_node`: `loom backup` failed with `not_founded`, and advised `loom init`, beside two sound nodes.

**Cause.** The client went on to the next address only if a node was silent.

**Fix.** A node marks an answer `out_of_touch` if another may do better. The client then asks the next, and gives the best of those answers only if no node has a better. One command keeps one client, so it stays with the node that it has found.

To go on after every 503 would repeat a slow drain or move at each address, and an `init` at a node that may found a second cluster.

**Tests.** `cut_off::commands_go_past_a_node_that_has_met_nobody`, which failed before.

**Cost.** In a cluster without a majority, or before `init`, `status` asks every address, and waits 2 s for each that is silent.
