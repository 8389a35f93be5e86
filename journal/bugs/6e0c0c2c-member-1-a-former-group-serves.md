# member-1: one old image revived a former group

2027-01-09 · replication · current

## How it showed
A model found it on real nodes. Two nodes were away while their shard moved on, and a third was later restored from an image. Some nodes then read 7 gold, and others 107.

## Cause
The two other former members had erased their replicas, and answered a recovery election as empty ones. Erasure had used up the tolerance of the old group, so one unseen old disk was too many.

## Fix
An erased replica leaves a tombstone, and goes on refusing logs that end before its removal. The directory stands in where a tombstone is missing, and `loom lost` passes on what other replicas have committed. See [the design](../decisions/one-history.md).

## Test
`an_old_image_of_a_removed_member_does_not_revive_its_group` in `crates/replica/tests/group/former_members.rs`, which failed first, and the checks `member_old_group_*`.

## Cost
A small state for each shard that a node ever had. A recovery election waits up to 300 ms after a start. `loom lost` waits while more than `tolerate` other nodes are silent.
