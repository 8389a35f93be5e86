# K79: a wide read waited over 10 s, and its seed no longer shows that

2027-01-09 · events · fixed in [raft-9, a fourth time](raft-9-images-and-moves-crowd-calls-out.md)

Seed 3009101413 fails `waits` at 6e0c0c2c, among hanging handlers and wrong clocks. Once messages between shards carried contexts' identities, the seed took another course, and passed.
That is no fix. The test that expected its failure is gone, the bug stays among the known issues, and it had no test until the old trace was turned into a script:

    git checkout 6e0c0c2c && cargo run --release -p loom-sim -- 3009101413 --trace

Seed 853 fails `waits` at 7c390366 in the same way, and passes at 7ec0a857 without a fix. A `survey` of `/` is sent at 6.8 s and has no answer at 16.9 s.
Meanwhile 37 moves succeed, `/` among them, three nodes lose power, and the shard declines the call three times because too many wait. The cause was not found.
Seed 7000051136 failed `waits` on one build between those, and was not traced.

A later search from seed 3009100000 on printed no failure in ten minutes, on busy cores. It was cut off, and so gave no count of its seeds.

## The old trace, read

The title is wrong. The plan of seed 3009101413 has no hanging handlers, and the survey's width played no part. It was the third call in its client's pipeline, and did not leave the gateway for 7.5 s.
The first call waited 4.4 s at one shard, and the second 3.1 s at another. Each shard had just been given a value of 150 KB, with 4 KiB for its tail and 50 KB/s for its images, and the second one's checkpoint took 6 s.
So these were probably two stalls of [raft-9](raft-9-no-event-starts-during-a-large-checkpoint.md), and they added up because a client's calls keep their order.

Seed 853, in which `/` was moved among 37 moves, was not traced. It may have been [seeds-4](e50d84f8-seeds-4-a-change-of-owner-waits.md).

Two scripts failed to starve a wide read itself. One stopped two shards' leaders in turn for 1.2 s each. The other stopped them for 400 ms of every 700, so that one was always stopped. The read ended within 10 s in both.

**Test.** `a_survey_behind_other_calls_is_answered_within_10_s_beside_large_writes` stages those settings, and is expected to fail. With values of 60 KB, the survey waited 0.4 s alone, 6.4 s behind three small events, and over 12 s behind seven. The bug is open.
