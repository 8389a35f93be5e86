# group-3: each `loom lost` that `status` advised failed

2027-01-09 · replication · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `group_advice_after_a_zone_is_lost`: after a blackout had destroyed a zone, each declaration got 503, and `status` then advised a rescue.

**Cause.** Since the fix of member-1, a declaration waits while too many other nodes are silent, and the advice named one node at a time.

**Fix.** The advice is one command with all the missing nodes.

**Tests.** The check, which failed before, and a unit test in `operator/status.rs`.

**Cost.** None.
