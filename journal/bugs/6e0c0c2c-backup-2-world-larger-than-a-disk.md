# backup-2: a world that was larger than one disk could not be restored

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** 305 MiB were restored into four nodes of 256 MiB. One filled up, three stayed empty, and the command never ended.

**Cause.** Each part went to its path's owner, which in a new cluster is the root's shard. The guess that the balancer only held off was wrong: it never looks at disks.

**Fix.** If a world would take over a quarter of a disk, the command divides it into subtrees and moves their addresses while those are still empty. Nothing folds back while the cluster is closed. Keeping the old placement in the backup was rejected, since the new cluster may have other nodes, and old backups have none. Moving only once a disk is full was rejected, since moves need room.

**Tests.** `reach::a_world_that_would_crowd_one_disk_is_spread_before_it_is_loaded`, and the check `backup_restore_same_machines`, which failed before.

**Cost.** Such a file is read once more, and each piece is one move.

**Still open.** A subtree's restore is not spread, as `rescue_left_subtree_is_not_spread` shows. Its cluster stays open, so the balancer would fold the empty pieces back. That has not been tried.
