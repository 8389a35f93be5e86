# raft-12: an idle shard wrote once a second if it had a subscriber

## How it showed
`loom_log_flushes_total` rose by one a second on an idle cluster with one silent subscriber. With very small periods those entries also began checkpoints.

## Cause
A gateway renews its watch every second, and each answer waited for a commit of its own.

## Fix
The commit makes sure that the answer tells only of what is committed, and that it comes from the current leader. Only a subscription that begins, or that learns that a salvage has spared it, needs the second. So a gateway marks a watch that
merely renews, and the shard answers that at once if it has nothing uncommitted. A deposed leader can answer so until it resigns, within a second, and says nothing that was not true.

That uncovered another fault. On full disks an idle shard cleans with a checkpoint every 100 ms, and each trimmed the log that a follower's snapshot needed, so that began again and again.
`full_disks_refuse_events_lose_nothing_and_recover_by_themselves` failed with 2 of 6 seeds, its own among them, since its subscribers' commits had kept the shard from being idle.
Idle cleaning now waits while a follower is taking chunks, and 10 of 10 seeds pass. Asking whether the follower has credit did not help, since a small budget gives none for most of the time.

## Test
`an_idle_shard_writes_nothing_though_it_has_a_subscriber` was the bug's expected failure. `an_idle_leader_cleans_full_disks_only_while_no_snapshot_advances` is for the second fault.

Two scripts had staged their faults by the luck of those commits' timing, and keep all their assertions. `a_deposed_coordinator_cannot_abort_what_its_successor_commits` collected acknowledgements for 150 ms, in which an idle leader
need send no heartbeat, and now does so for 250. `the_only_replica_of_a_shard_serves_again_after_a_failed_read` needs a page that is not in memory, and failed the reads just as a renewal had loaded it. It now does so half a second later.

## What remains
A *mirror* still costs a commit a second. Its gateway asks a question that often, to tell a quiet view from a stuck one, and the answer is a clock, which must be logged.
`an_idle_shard_writes_nothing_though_it_is_mirrored` is expected to fail.

## Cost
A watch has one more byte, under peer protocol 7. An idle shard on full disks frees room later, by the time that a snapshot takes.
