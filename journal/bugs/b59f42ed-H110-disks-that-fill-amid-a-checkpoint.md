# Disks that fill amid a checkpoint stop the root shard too

2027-01-10 · disks · fixed. A model found it in the simulator.

**How it showed.** `bans_and_rules_are_taken_while_all_disks_are_full` passed with its 300 leaves, but failed for 7 of the 60 workloads from 270 to 329: a ban got 503. Any change could move its own among those.

**The cause.** It shrinks each disk to ten ninths of its contents, just after a burst of writes. Two nodes then had 94 KB of live log, half of it a checkpoint's images, and 105 KB free.
A disk sets room aside to copy its live log, so both counted as stopped, and the checkpoint could never end. The other three could not trim that shard's log either, and soon gave the root shard no room.

**What does not fix it.** A rest of 1 s before the shrinking makes eleven workloads of eleven pass, but that is less strict, so it is a test of its own.

**The fix.** The room for the copy was being kept for a copy that would free nothing. Once it has left a disk no headroom for an election timeout, in which the log can give back what it can, the disk offers that room as credit, also beyond the half of the budget that the log may usually take.
A leader takes such credit only while its shard has stopped, so that it goes to the checkpoint, whose manifest trims the entries that were to be copied. No message has changed: a follower's headroom of nothing marks the credit.

**Options that lost,** both by reckoning.
- Only the entries that the running checkpoint covers could have gone without room for a copy. That frees half as much, about 8 KB of images here, and a follower does not know what is covered.
- The follower could have decided alone. But one that keeps up can't tell a stopped shard from one that goes on without it, and would spend its last room on events.

**Tests.** The script passes with 295 to 329 leaves, which includes its first workload. The expected failure of [shrink-1](shrink-1-a-disk-that-shrinks-below-a-checkpoint.md) passed too: 64 KiB of new data now need 160 KiB free, and 140 are too few.
That case is now an ordinary test, and the expected failure has 100 KiB. No real disk was shrunk.
