# image-1: an image with the machine's memory passed for an intact disk

2027-01-09 · replication · current

**Who found it.** A model that wrote down the argument for one history.

**How it showed.** In a group test, a replica went back to an earlier disk together with its rollback guard. It elected a leader with a fellow that was behind, and confirmed writes were lost.

**Cause.** Only the guard and the lineage expose an old disk, and such an image restores both.

**Fix, in part.** Each `status` has its sender's [sightings](6e0c0c2c-group-1-lost-revives-a-group.md). A replica that finds its own lineage there, further on than it is, becomes stale, and its lane's other replicas become unverified.
Replicas without a leader exchange statuses, so this comes before an election unless those messages are lost.

**No whole fix is possible.** Let B's image be taken while C is down, let A and B commit, and let A die as B goes back. B and C are then just as they would be had B been paused, and that group must go on.
Clocks go back with the image. Distrusting a replica after each pause would have a shard wait for an operator after one death and one pause. Some hypervisors tell a guest that it has been restored, which could not be tried here.

**Tests.** `an_image_with_its_guard_is_exposed_by_a_fellow_that_has_seen_more`. The limit is in `an_image_with_its_guard_is_believed_only_while_no_replica_that_knows_of_later_writes_is_heard`.

**Cost.** Up to about 30 bytes in each `status`.
