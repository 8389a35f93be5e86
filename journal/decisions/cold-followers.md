# Followers that leave entries in the log (built, and dropped)

2027-01-01 · replication and disks · replaced by [Page images in the log](page-images.md)

**The problem.** Five copies each file every write under its page, and squash it again and again. That was 15% of all CPU on
the game's mix and 21% on trades, and checkpoints were 16% more. The buffers were most of 24 to 40 KB a player, against a goal
of 4. We had said that this was what we would redesign.

**The idea.** A follower only keeps its entries, compressed. At a checkpoint a background thread sorts them by page in bulk,
which should suit the cache. Pages are stored in compressed blocks of 14 KB, so that rewriting them is cheap enough to do often.

| | commit | checkpoint after | warm copies |
| --- | --- | --- | --- |
| *eager* (kept) | 86cf20d | 512 MB of log, 192 MB of buffers or 60 s | all five |
| *cold* | 5bb2eeb | 64 MB or 15 s | the leader |
| *cold with an heir* | 15c340c | 32 to 256 MB, by the pages that the last one rewrote; or 45 s | the leader and one follower. A cold winner of an election hands over to it, and a planned successor is told to prepare |

Both passed the simulator (300 and 600 seeds). 1e82de4 removed them.

## Numbers
Each pair ran at the same moment, on six cores each of one machine and on one disk, beside other work (load average 35 to 80). One
run each, unchecked. *Game* is `full-peak.toml` cut to 300,000 players on five or six one-core nodes.

| run | measure | eager | cold | eager | with an heir |
| --- | --- | --- | --- | --- | --- |
| game, 135,000/s, 90 s | µs an event | 31.1 | 30.9 | 30.8 | 29.2 |
| | peak GB | 8.7 | 8.3¹ | 7.4 | 7.1 |
| game, 100,000/s, two kills | µs an event | 38.2 | 42.4 | 36.5 | 34.5 |
| | peak GB | 8.6 | 3.9 | 8.4 | 5.9 |
| | worst 10 s p99, ms | 69 | **401** | 53 | **101** |
| | p99 of the failed contexts, ms | | | 71 and 48 | **135 and 207** |
| `trade`, 198,000/s | µs an event | | | 26.1 | **28.4** |

¹ The disk stalled in both runs, and checkpoints fell behind. In a shorter run without a stall it took 3.2 GB.

Cold followers halve the memory, or save 5% of the CPU, but not both; and they fail over two to six times slower. The wait in a
failure is the number that matters, so the old design stays.

## What we guessed wrong
- **That rewriting a player in a block would take 3.5 µs.** It took about 17, against 18 before: 3.7 to compress, 3.1 to fold, and 7
  in `redb` and the kernel. So checkpoints every 12 s came to 43% of all CPU.
- **That memory follows the average backlog.** It follows the peaks, and sorting needs room for a whole stretch, unpacked.
- **That bulk work is much cheaper.** On trades it was (11% against 21%). But frequent checkpoints wrote outputs to disk that
  would have been erased in memory 11 s later, and that took the gain back.
- **That failover is about the backlog.** With an heir there was none, and it was still slower. We think that is because each page that the
  new leader loads costs a whole block.

## What would work
Every design here still does the work five times. To do it once, the leader must *ship* its checkpoint, so that three of the copies only
write finished blocks. From these costs we reckon 12 to 17% of all CPU and half of the memory. It is a new protocol, and was not built.
