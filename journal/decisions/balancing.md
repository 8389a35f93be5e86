# Balancing without a planner

2027-01-01 · nodes and the cluster · replaced by [Balancing by the work that calls need](balancing-by-work.md)

**Problem.** A festival must spread within seconds and fold back within a minute, and under steady load moves must stop.
Each shard decides alone, from gossip that may be seconds old. `docs/cluster.md` has the rules; this is how they came about.

All runs on real processes below shared a 32-core machine at a load average of 60 to 170, and got 1 to 4 cores in all.
They show what the balancer does. **They say nothing about latency, and no latency goal has been shown to be met.**

**Why moves end.** Thresholds on CPU alone go to and fro with noise. So a move for load must also go to a shard with fewer
events and narrow the gap, which lowers the sum of squares every time. In the model (`cargo test -p loom-cluster
balancer`; 8 shards, 10% noise, 100,000 to 400,000 events/s) there is no move in the two minutes after the first.

**What to measure: three tries.**
1. *CPU time.* In `festival-sudden.toml` the saturated node showed 50 to 58% because it could get no more, so it moved
   only 20 rooms in the first 10 s while its queues grew.
2. *Time spent in turns.* That took every descheduled lane for a hot one: 180 moves in 40 s of `machine-lost.toml` at
   ordinary load, and their pauses broke the 300 ms promise (364 ms at p99).
3. *CPU time, counted up to double for a lane that hardly rests.* Kept. Counting only the time beyond half gave no move
   in that same scenario; the cap of double was added after a busier hour still showed needless ones.

**A wrong guess: CPU follows events.** It mostly follows batches. A node ran 5,000 events/s on 27% of a core and 24,000 on
54%. So projecting a rise in events by up to 1.5 times overshot (now 1.3), and folding only up to 45% would never fold on a
slow machine, where leading a quiet region takes that much (now 55%, if the borrowed contexts have halved).

**A wrong guess: a cool owner has room.** An owner that has stalled or just failed over looks cool too. `failures.toml`
at 0.4 of its rate made 399 moves out and 399 back in 200 s. Now the owner must stay cool for 5 s in one term, the end of
a stall is not taken for a rise, and an owner that has to shed again waits three times as long. In the model, a load that
returns every 35 s caused 55, 58, 62, 56, 56, 58, 62, 56 moves a wave before, and 57, 60, 37, 14, 0, 0, 0, 0 after.

**Seen on real processes.**
- `festival.toml --rate-scale 0.4 --no-check`: the region went from 1 node to 16 and back to 1, with the last fold 22 s
  after the load had fallen. 425 moves out and 212 back. For 30 s the machine could not carry the load, and the worst
  window's p99 was 18 s.
- `many-nodes.toml --nodes 50`: 294 of 300 regions moved at creation, within the first 3 s. The festival spread to 43
  nodes and folded back to 1. The safety checks passed; the longest wait, 26 s, broke its promise.
- `drain.toml`: no client got an error. The longest wait was 564 ms, against a goal of 300 ms.
- `steady.toml --rate-scale 0.3 --seconds 180`: moves did **not** stop (221, the last at 178 s). The nodes got 1.3 cores
  and the runner lagged by up to 12 s, so the load that arrived was far from steady. This needs a quiet machine.

**Moves in a crowd.** When a festival ended, every shard sent its rooms back at once. A shard now copies three arrivals at
a time, and two chunks of its departures in a turn. In a shortened festival at 0.7 of the rate (a busy machine, data in
memory, one run each), the pause of a fold went from 26 ms to 15 at the median and from 122 ms to 72 at p99. The windows'
p99 did not clearly change. With all 64 lanes of eight machines hot, there were 4,210 moves in a minute; a busy destination
must now run a fifth fewer events. That change was not measured on those machines.

**Not tried.** Backing off when pauses are long. On a starved machine moves only add work, but on a truly hot node a long
pause is the sign to hurry, and these runs could not tell the two apart.
