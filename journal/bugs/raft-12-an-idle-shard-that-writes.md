# raft-12: an idle shard writes once a second if it has a subscriber

2027-01-02 · replication · current

This bug is open. A fix was tried, and undone.

## How it shows
`loom_log_flushes_total` rises by one a second on an idle cluster with one silent subscriber, or one mirror. With very small periods those entries also begin checkpoints.

## Cause
A gateway renews its watch every second, and each answer waits for a commit of its own. A mirror's gateway asks a question as often, to tell a quiet view from a stuck one, and the answer is a clock, which must be logged.

## What was tried
The commit makes sure that the answer tells only of what is committed, and that it comes from the current leader. Only a subscription that begins, or that learns that a salvage has spared it, needs the second. So in d669979 a gateway marked a watch that
merely renews, and the shard answered that at once if it had nothing uncommitted. That ended the writes for subscribers, but not for mirrors.

Two fault tests then failed, and their timing was changed. `a_deposed_coordinator_cannot_abort_what_its_successor_commits` collects acknowledgements for 150 ms, in which an idle leader
need send no heartbeat. `the_only_replica_of_a_shard_serves_again_after_a_failed_read` needs a page that is not in memory, and failed the reads just as a renewal had loaded it.

## A second opinion
Reading found no way for a deposed leader's answer to skip an output or end a subscription, and both tests failed in staging their faults, and not on a promise. But a fault test's timing is not to be changed, no mending of the system
would have met the old one, and the bug is harmless and stayed open anyway. So the change to watches is undone, and both tests are as they were.

## What stays fixed
The attempt uncovered another fault. On full disks an idle shard cleans with a checkpoint every 100 ms, and each trimmed the log that a follower's snapshot needed, so that began again and again.
`full_disks_refuse_events_lose_nothing_and_recover_by_themselves` failed with 2 of 6 seeds once its subscribers' commits no longer kept the shard from being idle.
Idle cleaning now waits while a follower is taking chunks. Asking whether the follower has credit did not help, since a small budget gives none for most of the time.
The cost is that an idle shard on full disks frees room later, by the time that a snapshot takes.

## Test
`an_idle_shard_writes_nothing_though_it_has_a_subscriber` and `an_idle_shard_writes_nothing_though_it_is_mirrored` are expected to fail. `an_idle_leader_cleans_full_disks_only_while_no_snapshot_advances` is for the other fault.
