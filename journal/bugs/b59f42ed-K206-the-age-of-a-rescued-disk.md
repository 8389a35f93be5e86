# K206: a rescue did not say how old its disks are

2027-01-10 · backups · current

**Who found it.** It was a stated limit of b59f42ed. A model that read the journal saw that a fix was left to try.

**How it showed.** A rescue of an old copy of a disk ends with 0, and lacks confirmed events.

**Cause.** [A copy has the bytes of a node that stopped at that moment](6e0c0c2c-K5-old-copy-in-a-rescue.md). Only the operator knows when the cluster really stopped, and was shown nothing to compare that with.

**Fix.** The report says when each directory's log was last written, and the file has the earliest of those times. A restore with `--stopped-at` asks if that is over a minute earlier.

This narrows the bug, and does not end it. A copy that has not kept its files' times looks new, and without `--stopped-at` there is nothing to compare. A date within the log would survive any copy, but an idle node would have to write it, and it would still need the operator's time.

**Two limits of old data were looked at too, and stand.** A log of format 4 that has lost a file (K208) could only be refused together with every log of that format that has ever purged one, and those must open. A copy that ran under 0.1.0 (K209) could only be exposed by asking at every upgrade from that release, and an operator who knows the answer can already run `fork`. No code was tried for either.

**Tests.** `unknowns::a_rescued_disk_that_is_older_than_its_clusters_stop_is_asked_about` among the command's tests. `rescue_known_old_copy_passes_for_the_latest` still shows the rest.

**Cost.** A disk whose node had died or was idle before the stop brings a needless question.
