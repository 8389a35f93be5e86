# border-2: a flat world's restore is very slow

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A town with 90,000 pets of 1 KB was not restored within 100 s into four nodes of 256 MiB. 9a5f1701 took 4 s, and so does this build with larger disks.

**Cause.** It came with the fix of backup-2. All that exceeds a quarter of a disk is moved away, one child at a time, even if the world would fit.

**Fix.** None has been tried. The bug is open. Small pieces could stay with the root for as long as they fit there.

**Tests.** `border_flat_world_is_restored`, expected to fail.

**Cost.** None yet.
