# tolerates-1: `tolerates` rose before a removal was flushed

2027-01-09 · replication · current

**Who found it.** The exhaustive check of [one history](../decisions/one-history.md).

**How it showed.** For about a heartbeat and a flush after a lost replica had been replaced, `tolerates` was 2. A blackout that cost two more disks would have stopped the shard.

**Cause.** The leader published the new members when it applied the change. The voters' disks still counted on the lost one.

**Fix.** A leader goes on publishing a lost member until every healthy voter has flushed that its removal is committed. Doing so for a healthy member too was rejected, since `tolerates` would then dip in every drain.
A wiped former member also counts as lost until it has heard the cluster. No node can report that, since none knows of the wipe before then.

**No fix of that is possible.** A drained node that is off looks the same to the cluster whether it was wiped or not. Counting each such node as lost would keep `tolerates` low for good after any drain.
Nor can the old group refuse. Let A die, let C be replaced and wiped, and let B get an image from before. The three then start just as they would after a blackout that had cost C's disk, and that group must serve.

**Tests.** `a_lost_replica_counts_until_the_voters_have_flushed_its_removal`. `an_old_disk_is_tolerated_although_a_former_member_has_been_wiped` is expected to fail.

**Cost.** A repair is reported, and the next change begins, up to one review later.
