# ops-3: a node that was cut off gave its old schemas and bans as the cluster's

2027-01-09 · operations · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** Four checks, `ops_*_at_cut_off_node`: `loom upgrade` upgraded nothing, a backup lacked the running schema, `check-build` passed a refused build, and `bans` missed a ban.

**Cause.** The lists of schemas, bans and rules came from the asked node's own directory.

**Fix.** The node first takes in the records of most of the root shard's nodes, and for schemas those of its leader too, which is the first to know of a new build. Their answers have the root shard's record, so a node that asked its former members asks again. A digest spares records that are equal.

To refuse only at a node that knows itself isolated would miss the first second of a cut, and two nodes that are cut off together.

**Tests.** `cut_off::commands_go_past_a_node_that_is_cut_off`, which failed before.

**Cost.** Those lists fail while the root shard has no majority. A command whose first address is cut off waits 4 s, once.
