# heir-5: a busy shard's snapshot starts over for as long as the writes go on

2027-01-10 · replication · fixed

**Who found it.** A model, on real processes.

**How it showed.** One client rewrote 135 MiB of pages within a budget of 500. A wiped follower was sent over 80 snapshots in 48 s, and none ended. Without writes the repair took 2 s.

**The cause.** The disk could not keep the log for as long as a paced snapshot took. Each trim ended the snapshot, and the next had the same pace. Nothing noticed that none ended.

**The fix.** The leader counts how often a follower that answers has been outrun. The second try has no pace. From the third on, new events wait whenever the writes pass a share of what the snapshot has sent, and that share halves with each try.
Small calls go on meanwhile, as they do beside a full tail. To stop the writes for the whole of a snapshot would have been simpler, but a slow link would then stop a shard for minutes.

**The cost.** While such a repair lasts, it competes with events, and may slow the shard's writes to a part of the follower's speed.

**Tests.** `a_snapshot_ends_under_endless_writes_though_the_disk_can_keep_no_log_for_it`, and `disk_snapshot_is_outrun`.
