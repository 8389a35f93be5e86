# The order of backups: eras and stamps

2027-01-09 · backups · current

## The problem
A restore took the backup with the latest date. [A wrong clock](../bugs/6e0c0c2c-backup-5-dated-by-one-clock.md) and [a copy for testing](../bugs/6e0c0c2c-backup-8-two-clusters-in-one-place.md) each made that the wrong one.

## The options
| order by | why not, or why |
| --- | --- |
| A better clock, such as the median | A lone node has none, and all nodes may share one bad time server. |
| A number, one above the place's last | Commands overlap. One that lists first may cut last, and one that ends last may have cut first. |
| The stamp | It is exact within one history. But another cluster's stamps mean nothing, and a cluster that is put back on old disks repeats its own. |
| **An era, then the stamp** | The era rises when another cluster takes over, or when a stamp is no higher than one that was listed before its cut. Chosen. |

Era, cluster and stamp are in the file's name. So a listing is enough to choose, and a newest file that is damaged is still known to be the newest. Files of 6e0c0c2c are of the first era, and their headers give the rest.

Nothing in a cluster tells the heir of a lost one from a copy for testing: both were restored from the same file. So the operator says it, with `--take-over`.
That takes the old cluster's id. A bare switch would have been left in the job, and copied with it.

Where the order is in doubt, the command refuses and prints an `--at` for each candidate. That is so if one era has two clusters, or if the dates around `--at` contradict the stamps.
