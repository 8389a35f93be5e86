# raft-8: a replica that missed its shard's first commit could start that shard again, empty

2027-01-02 · replication · current

## How it showed
A node stops within a heartbeat of a shard's founding, and returns after all its fellows have been replaced. The test of `raft-8.patch` failed with
"the leader of 3 lost (3, 2)". It passes now.

## Cause
A replica that knew of no commit but the founding held a recovery election among any number of empty replicas. Its erased fellows answer as empty ones.

## Fix
Its log can't tell whether the first commit happened, so it goes by the directory. It makes that exception only if it founded the shard in this process, or a
*settled* directory has told it that the shard has had no leader. Any word that the shard has had one ends it for good. A node that is cut off settles by its saved
directory, and might hear its fellows before their gossip, so each `status` carries that word too.

## Test
`a_replica_that_missed_the_first_commit_does_not_revive_its_group`, in `crates/replica/tests/group/repair.rs`. It failed before the fix. The group tests' world now tells replicas
what a directory would.

## Cost
A founding that a restart has interrupted goes on only once the node's directory is settled. A `status` is one byte longer.

## A second opinion
The drills `founding` and `founding_is_cut_short` passed. The [salvage of a shard with nothing left](salvage-of-a-shard-with-nothing-left.md) is a second way to start among empty replicas. It needs an
operator, and `a_shard_that_has_lost_every_disk_goes_on_empty_only_once_it_is_salvaged` shows that five empty ones wait until then.
