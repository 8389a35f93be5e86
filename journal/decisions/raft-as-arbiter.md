# `raft` decides; Loom sends

2027-01-01 · replication and disks · current

**The problem.** `raft` 0.7 has its own replication loop, timers and snapshots. Reading its source against what a copy
must do showed five clashes. It bounds what is in flight by messages, not bytes, so a follower that catches up can make
the leader read 256 messages from disk at once. It sends every entry to every follower at once. Heartbeat replies wait
behind the follower's flush, so slow disks look like a lost quorum. It hands out committed entries only after the
leader's own flush. And it needs ticks, and draws timeouts from the thread's generator.

**Options.** Only the last was built, so there are no numbers to compare.

1. `RawNode` as intended, with a filter on each side: hold and merge its appends, fail its reads to throttle it, forge
   heartbeat replies, pin its timeout before every tick, and hide silent copies' acknowledgements. Each is small, but
   all fight the same progress tracker, and a 10 ms tick for each of a lane's five copies is most of an idle node's work.
2. Our own Raft. The rules that are easy to get subtly wrong would lose their years of use.
3. Chosen: `Raft` alone, never ticked, over a log of indexes and terms. It decides votes, conflicts and commits. A
   leader's sending is about 150 lines of ours (`peer.rs`, `feed`), in which laziness, the byte window and admission are
   each one condition. The price: we set a few of its public fields by hand, so an upgrade needs care.

**Membership** changes one voter at a time (5, 6, 5) and not by joint consensus. Both keep three disks for each commit.
With one set of voters at any moment, a roll call has one list to name and one tolerance.

**A failed write stays queued**, and the disk retries it. The alternative, failing it back to the copy, would need every
later write of that shard to fail too, and the copy to rebuild and resubmit them.

**Failover**, on the simulated clock of `tests/group` (0.5 ms a hop, 0.5 to 1 ms a flush; one run each), until the next
term serves:

| fault | time |
| --- | --- |
| leader killed, connection refused | 9 ms |
| transfer with five proposals open | 8.5 ms |
| leader paused | 513 ms |
| leader can't send | 513 ms |
| leader can't hear | 907 ms |
| all five killed, three restarted | 108 ms |
| leader's disk hangs | 3.06 s |

On ten real processes (`emberfall play scenarios/failures.toml --rate-scale 0.3`, with a load average near 100 on 32
cores, so only a rough guide) every check passed. Events of a killed leader waited 304 ms at most, and 502 ms when two
nodes were wiped. The logs show no election without a fault or a handover behind it.

**What applying costs.** In `trade.toml` at a tenth of its rate, on the same busy machine, `perf` put 15.5% of all the
nodes' time in applying entries to page buffers (5.7% in squashing them), 2% in compressing and about 2% in
decompressing. All the rest of `Replica::poll`, Raft included, was about 1%.
