# K54 again: full disks lost a cut that fell within a checkpoint

2027-01-10 · backups · current

**How it showed.** `backups::disks_that_are_full_give_a_backup` failed when a shard's first batch gained a cell, and passed again after an unrelated change. So it depended on where the cut fell.

**Cause.** A leader leaves a cramped cut's segments uncleaned, but decides that when it plans a checkpoint. One that was planned just before the cut cleans them, and every full replica then let go of the cut. That was found by reading, and the fix bears it out.

**Fix.** A cut that began on disks short of room is kept until they are overfull, which is where its shelter ends too.

**Test.** `disks_that_are_full_give_a_backup_at_any_moment` cuts 60 times, each shortly after events that set a checkpoint off. Without the fix it lost the first cut.

**Cost.** The garbage of that one checkpoint stays until the backup has been read.
