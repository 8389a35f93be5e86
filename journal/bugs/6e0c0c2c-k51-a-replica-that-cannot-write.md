# K51: one replica that could not write kept its shard down after a loss of power

2027-01-09 · replication · current

**Who found it.** A model that tested full disks.

**How it showed.** Four sound replicas confirmed nothing while the fifth failed every write.

**Cause.** A recovery election needs every vote, and a vote must be flushed.

**Fix.** Such a replica *assents* without a flush: it says that the candidate's log has all that its own has. The election leaves it out, and counts it against the tolerance.
Leaving it out unasked would lose a write that only it and two old disks had. A first guess let any unwritable replica assent. But one that is trusted on its disk could restart, and make a quorum with two old machines, since it never got the new lineages.
So only a replica that has promised nothing since its machine booted assents. One whose first failing write is the vote itself can still hold the election up.

**Tests.** `a_disk_that_fails_every_write_holds_up_no_recovery_election`, which had been expected to fail. `writes_that_only_a_failing_disk_still_holds_are_not_given_up` is unchanged.

**Cost.** A new message, and a byte in each `status`.
