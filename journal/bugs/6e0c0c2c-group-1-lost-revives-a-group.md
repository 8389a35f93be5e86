# group-1: `loom lost` revived a replaced group

2027-01-09 · replication · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A left-over node and an old image started alone, and `status` advised declaring the third lost. The old group then confirmed a deposit on old state.

**Cause.** A declaration learns of later groups only from the nodes that the operator's node knows, and it knew none of them.

**Fix.** None has been tried. The bug is open.

**Tests.** `group_lost_among_unknown_nodes`, expected to fail.

**Cost.** None yet.
