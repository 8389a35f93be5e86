# Fewer turns, packets and flushes

2027-01-08 · performance · current

It replaces [a longer period for a busy lane](a-longer-period-for-a-busy-lane.md).

## The problem
At the whole peak on twelve machines, a lane has 83,000 players and 15,600 events a second. Six nodes of four such lanes took 53.7 µs for an event, of which the executor had 11.
A turn had 8 events, and 31% of the calls were direct.

**Why calls were not direct.** A client dialled a lane only for 4,000 calls a second, and each of the runner's threads had about 2,000 for a lane. So its calls shared the node's connection, and three in four took a hop.
The four clients had a second cause: each kept a route for each exact target, and forgot them all at 65,536. A server with more players than that never learnt its routes.

## The roofline
A batch costs about 0.7 ms of CPU over its five replicas, whatever is in it. That follows from the second and third rows below, and is as much as forty events take in the engine and the store.
A wakeup costs about 50 µs with its cold caches, a flush 85 with its wakeups, and a packet 15 on loopback. None of those can be made much cheaper, so each has to be shared by more events. Only latency pays for that.

## What each change gains
Each row is one run of 8.5 measured seconds on a quiet AMD EPYC, with 24 cores for the nodes, data in memory, no TLS and no link-time optimization. A row has the changes of the unmarked rows above it.
Runs of one build differ by about 1 µs. The p99 is the worst window's after the first.

| at 375,000 events/s | µs an event | median; p99, ms | TCP segments, peers' packets and sleeps for 100 events | events a flush |
| --- | --- | --- | --- | --- |
| before | 53.7 | 9; 29 | 33, 8.4, 7.7 | 34 |
| a lane is dialled from a lower rate: all calls are direct | 49.2 | 6; 13 | 77, 9.2, 9.7 | 27 |
| a period of 8 ms | 42.7 | 8; 17 | 69, 7.0, 9.2 | 32 |
| *dropped:* clients are read once a period | 42.4 | 10; 21 | 65, 6.9, 8.1 | 33 |
| *dropped:* that, and no early seals | 40.1 | 12; 22 | 63, 5.0, 6.8 | 46 |
| paced frames, an early seal in four periods, fewer explanations, and polls only for news | 40.6 | 9; 18 | 43, 6.1, 8.4 | 37 |
| flushes 1 ms apart, and a smaller table for Zstandard | 38.3 | 10; 19 | 42, 6.1, 7.8 | 83 |
| *dropped:* the two lazy followers are sent entries every 40 ms, and not 20 | 36.9 | 10; 19 | 42, 5.6, 7.8 | 84 |
| that, and a lane rests for 1 ms after a turn begins, *which was kept* | 34.9 | 11; 20 | 40, 5.5, 6.5 | 84 |

By the profiles, explaining slow calls went from 0.6 µs to 0.2, polling the replicas from 2.6 to 1.4 (partly by the fewer batches), the log's thread from 3.0 to 2.1, and compressing batches from 1.25 to 1.06.

- **Paced frames.** Direct calls alone more than doubled the packets, which are dear on a real network. A frame now waits until it has a third of its connection's unanswered calls, for 3 ms at most. A client with few calls open never waits.
- **The period** follows only the calls that still come in its last quarter. Fifty clients that each wait for a reply would otherwise have been slowed from 25,000 calls a second to about 9,000.
- **Polls.** Any mutable use of a replica marks it, so no call site has to remember to. A build that polled anyway showed two things that now wait for the next heartbeat or batch: a transferee's repeated questions, and the probe of a follower that a trim has passed.
- **Rests.** A turn went from 10 events to 15. On separate machines, the interrupts that wake lanes had taken 3% of all CPU.
- **Slow commits stretch the period,** to 16 ms at most. On twelve machines lanes took 36 cores at 1.05 million events/s and 43 at 1.5 million, so about 20 did not depend on the events. A busy lane also finishes the calls that it has read before it seals. Neither was timed by itself.
- **Zstandard's table** is cold at each batch. With 12 bits, and even 10, a batch grew by no more than the noise of about 2%.
- **Routes.** A client now takes a reply's route for the target's owner too, and as a first guess for those above it. Its script failed in three clients before their change. It was not timed.
- **The log's files.** On a disk of 8 GiB, eight lanes had 128 files of 8 MiB. At 125 MB/s a node began one every 11 flushes, and each beginning takes several flushes more. It now has 32 of 32 MiB. This was counted, and not timed.
  Bytes that were written over a spare file also counted as new room, which brought a log of 1.6 GB to 2.04 of the 2.08 at which its spares are removed.

## Not built
| | why not |
| --- | --- |
| one packet a peer for all of a node's lanes | It needs a hop between threads at each end, or a common grid, and [both lost before](one-loop-for-each-lane.md). Half of the peers' packets belong to events across shards, which share a link already. |
| entries without copies | All copies and checksums between socket and log come to about 0.5 µs. |
| numbered names on a connection | They would save about half of a call's 100 bytes and 0.15 µs of parsing. A table of 83,000 players' names misses the cache, which costs as much. |
| a smaller request | Its three fetches take 0.47 µs on a lane that is behind. Boxing its two optional paths would save two of its seven lines. |
| a cache of routes | Looking one up takes 0.06 to 0.17 µs, since only regions and moved rooms have routes. |
| sorting every call into the shard's queue | The queue costs about 1.2 µs, which lanes that keep up would pay for nothing. |

**Overload.** Offered 1,500,000 events/s, the build of the seventh row carried 780,000 at 30.6 µs, which is less for each than when it keeps up. The executor and its prefetch had 10, checkpoints and their files 8, the log 2 and compression 1.

**A later build,** with warm heirs and other changes, one run each:

| load | µs an event | note |
| --- | --- | --- |
| full size, 375,000 events/s | 39.2 | p99 of 22 to 31 ms |
| full size, 600,000 | 29.1 | p99 of 35 to 40 ms |
| full size, offered 2,000,000 | 21.9 | carried 1,092,000, and lost no connection |
| the mix in JSON, 300,000 | 23.7 | no gain shown |
| trades, offered 600,000 and 750,000, on a real disk | 15 to 16 | carried 476,000 to 524,000. An earlier build had carried 763,000, and a loss is not ruled out. |

## Wrong guesses
- Explaining only each lane's slowest sixty-fourth was thought to cover the cluster's slowest hundredth. That lies at a few lanes, and half of its time became unknown. The share now applies only below 40 ms.
- With lazy followers at 40 ms, three scripts failed that had passed before: a bystander's wait after two kills, a move on slow disks, and a full disk that never recovered. The last two passed again at 20.
- Reading clients once a period was expected to halve their system calls. It gained nothing that showed, and cost 4 ms.
- The log's files were suspected of not being reused on real disks, where a flush of a new file took 0.5 to 1.0 ms and one of an old file 0.2 to 0.3. A profile showed that they are.

## A busy period of 4 ms
It was tried again, to win back the latency of efc0df5e. In three runs of `hot-move` on six nodes, side by side, the first 10 s had a p99 of 11, 12 and 8 ms, against 16, 17 and 13 with 8 ms. The windows with moves showed no gain, and one step festival of three failed `moves`, against none.
The runs of the game's mix at 300,000 events/s were void, since two at once filled the machine. The period stays at 8 ms, which saves an eighth of the CPU by the first table.
