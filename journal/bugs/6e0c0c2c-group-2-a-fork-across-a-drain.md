# group-2: a fork across a change of members never served

2027-01-09 · replication · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A shard of the fork elected no leader.

**Cause.** By reading, the later snapshot's tombstone refuses the earlier ones' logs. At 6e0c0c2c such a fork splits.

**Fix.** In a fork, an empty replica gives up its tombstone if its shard has had no leader there, although all nodes have run for 10 s. The wait lets a later group win if the snapshots have one.
Dropping all tombstones in `fork` was rejected, since both groups could then elect. If most of a shard's replicas moved between the snapshots, too few disks have it, and `status` advises a rescue.

**Tests.** `a_fork_serves_although_one_snapshot_is_from_after_its_node_was_drained`, and the check `group_fork_across_a_drain`.

**Cost.** Such a fork starts 10 s later.
