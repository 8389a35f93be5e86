# lost-1: `loom lost` refused a name that no node had saved

2027-01-09 · lost nodes · current

**Who found it.** It was a known issue of 6e0c0c2c, which a model had listed.

**How it showed.** A shard waited for a node that had joined just before a blackout, and the declaration got `no_such_node`.

**Cause.** Names were checked against the directory alone.

**Fix.** An id is a hash of the name, so a name is also taken if any shard's record or any replica has that member. Nobody is told of a declaration until all its names are known, so a mistyped one still has no effect.

**Tests.** `early_losses::a_node_may_be_declared_lost_although_the_operators_node_never_heard_its_name`.

**Cost.** `no_such_node` comes only once the running nodes have answered, or after 4 s.
