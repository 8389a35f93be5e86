# K29: a fork's wiped node made its namesake's disk look old

2027-01-09 · replication · current

**Who found it.** A model that read the rollback guard.

**How it showed.** A wiped directory forgets that it was forked, and so shares the guard of the original's node on its machine. That node's intact disk was then stale.

**Cause.** Marks are filed by shard and node, which a fork shares with its original.

**Fix.** A mark also names its cluster, and another cluster's mark counts as missing. Such a disk is unverified, as after a reboot. A folder for each cluster was rejected, since a new node learns its cluster only after it has opened the guard.
An unforked copy on its stopped original's machine is not covered, and must not be: it has confirmed events in that cluster's name, which the original's disks lack.

**Tests.** `a_namesake_in_another_cluster_does_not_make_an_intact_disk_look_old`.

**Cost.** None. The marks of earlier releases still count.
