# stint-1: one slow follower holds back its shard's writes for good

2027-01-10 · replication · open

**Who found it.** A model, on real processes, while it tried to break the fix of [heir-5](b59f42ed-heir-5-writes-outrun-every-snapshot.md). It is a regression from that fix.

**How it shows.** Three nodes have 300 MiB each, and a client rewrites 60 MB at 13 MB a second. Then one follower receives only 7 MB a second. The other two are a quorum, and are as fast as before.

| programs, and fault | writes in each 10 s | longest wait |
| --- | --- | --- |
| b59f42ed, slow follower | 436 before, then 432 to 471 | 0.1 s |
| with the fix, slow follower | 444 before, then 287, 67, 147, 91, 70, 78, 76, 79 | 5.5 s |
| with the fix, killed follower | 415 before, then 371 to 452 | 0.2 s |

It showed in three of three runs, and the worst stretch had 30 writes. The shard is left with about a third of what the follower could take, and new snapshots go on beginning. A link of 2 MB a second, and disks of 4 or 10, cost under half of the writes.

**The promise.** P13: with one slow follower, the shard goes on. By `docs/internals/flow-control.md`, such a follower falls behind, and only a slow quorum makes commits slow. The fix's recorded cost was meant to end with the repair.

**The cause,** as read from the code. `review_outrun_snapshots` holds the writes back only while `peer.snapshot` is set. Once that is installed they run at full speed, and the log is trimmed before the follower has read it.
That counts as one more try, so the writes' share halves, down to a 256th. Only catching up resets the count, and a follower that is slower than the writes never does.

**A fix for its kind.** Hold the writes only while that can end the repair. A follower that has installed a held snapshot, and has then lost ground on the log, is slower than the load: stop holding for it until it has caught up, or replace it.
It must be told from a fast follower whose log was merely trimmed too soon, or heir-5 comes back.

**Why the fix of heir-5 stays.** Both bugs need small disks and heavy writes. Without that fix one lost disk leaves the shard a replica short for as long as the writes last, which puts data at risk. This one needs a link that is slower than the writes, and costs only time.

**Its check.** `disk_slow_follower_holds_writes`, which is expected to fail.
