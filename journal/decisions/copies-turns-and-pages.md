# Copies, turns, files and pages: the small costs around a batch

2027-01-10 · performance · current

**The problem.** With batches [packed by their shapes](packing-by-shapes.md), replication and the loop still took 6 of an event's 25 µs at 21,000 events/s a lane, and 15 of 37 at 10,000.
A plan had put 1.6 µs on copies, new log files and work in each turn.

**Where it went.** These are profiles of five one-lane nodes on three cores of a busy machine, with data in memory. Each is one run, in µs an event over all five replicas.

| | 21,000 events/s a lane | 10,000 |
| --- | --- | --- |
| events a flush; a turn; a packet | 122; 73; 33 | 32; 18; 14 |
| waking the log's thread, and its sleep | 0.78 | 2.5 |
| the rest of that thread | 1.4 | 3.6 |
| of which room for new files | 0.17 | 0.43 |
| sockets, in the kernel | 1.0 | 2.4 |
| copies between the packer and the socket | 0.09 | 0.25 |
| sharing the budget | 0.08 | 0.17 |
| asking the kernel for a thread's times | 0.20 | 0.55 |

So the guess about copies was five times too high. What costs is each wakeup, with its cold caches.

## What was kept

None of these was timed by itself, since each is smaller than the noise. Its gain is at most its row above.

| change | removes | costs |
| --- | --- | --- |
| A packet shares its entries with the log's cache, and its header with the turn's other packets | Two of three copies for each follower, and a large allocation | A packet for another lane of the same node is copied once, where it was moved once |
| A log keeps the spare files that it has had to make again | New files in every period, once periods outgrow the usual spares | Disk: up to the log's own peak, within 7/32 of the budget |
| A lane passes over followers that have no news, and shares its budget every 5 ms | Work that grew with the lane's replicas, three or four times a turn | An engine's limit on memory is up to 5 ms old |
| `/metrics` reads the resident size from `statm` | A walk of all page tables, which was 0.1 µs an event at one scrape in 3 s | |


**Three copies stay.** The socket's buffer gathers a turn's small packets and is what TLS seals, and the checksum reads those bytes anyway. A follower copies an entry out of the read buffer, which it would otherwise keep whole. And `raft-engine` copies it into its batch.

**The first rule for spares was wrong.** It kept as much as the log's recent peak. Three tests of `purges` then failed, rightly: a log that was large just once never gave its room back.

## What lost

**A common beat.** A node flushes once for its own seal and once for each leader that it follows. So busy lanes sealed on multiples of 8 ms by the wall clock, held their own write for a millisecond to share the followers' flush,
and sent lazy followers their entries together with a new batch. [Sealing on a grid](one-loop-for-each-lane.md) had lost before, without those two.
It was run on a quiet machine, with several shards a lane, as five nodes of two lanes on eight cores, for 35 s.

| µs an event, in each run | as it is | holding and lazy followers only | all three |
| --- | --- | --- | --- |
| 100,000 events/s, with JSON and TLS | 49.5 †; 40.7 | 41.7; 43.9 | 40.4; 40.0; 40.7; 41.3 |
| 300,000 events/s | 26.8 †; 24.7 | 25.6; 25.4 | 24.4; 24.8; 25.4; 25.7 |

† The host withheld much of the machine.

Latency did not change either. Lanes that share cores don't reach their seals together, so on three cores a flush held 50 events instead of 45. It is [`a-common-beat.patch`](../patches/a-common-beat.patch), whose switch is `XB`. It applies to 95ccc166. It was not run on separate machines.

**Keeping freed memory.** The kernel's clearing of pages had been put down to a cold start's growth. On five small nodes much of it was for buffers that live a few milliseconds, in memory that mimalloc had just given back.
Without any giving back, page faults fell from 0.67 to 0.25 µs in one pair, and the peak of memory did not rise. But at full size, a delay of 40 s in place of 4 changed nothing:
14.6, 14.3 and 14.4 µs against 15.9 †, 13.8 and 15.0, with the same time in the kernel. It might raise the peak of a small node, so it stays out, as [`a-longer-purge-delay.patch`](../patches/a-longer-purge-delay.patch), which applies to b2d47207.

**Not built.** Asking for a thread's times only after a late wakeup would save about 0.3 µs on a quiet lane, but the balancer reads the waits for a core from them.
Caching the identity and the name of the log's last file would save about as much.

## A real disk

The same runs had a third cluster on the machine's virtual disk, with ext4. At 300,000 events/s it took 24.6 to 27.2 µs, from 2% less to 5% more than the cluster in memory beside it, and its median was about 1 ms higher.
Both were 94% full, so their p99 says little. Nothing is known of what that disk's host does with a flush.

## JSON and TLS

At 10,000 events/s a lane they added about 3 µs to 37, in one pair of profiles: 0.9 for TLS on the links between nodes and to clients, and the rest for reading calls and writing results as JSON.
