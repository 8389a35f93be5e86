# group-2: a fork across a change of members never served

2027-01-09 · replication · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A shard of the fork elected no leader.

**Cause.** By reading, the later snapshot's tombstone refuses the earlier ones' logs. At 6e0c0c2c such a fork splits.

**Fix.** None has been tried. The bug is open.

**Tests.** `group_fork_across_a_drain`, expected to fail.

**Cost.** None yet.
