# Page images in the log

2027-01-01 · replication and disks · current

## The problem

Five replicas each unpacked every write, filed it by page, squashed the buffers and folded them into `redb`. A profile put that at 22 to 31% of
all CPU and most of a node's memory, and on full machines the checkpoints fell behind until the disks filled. [Leaving the work for
later](cold-followers.md) had not helped, since every replica still did it in the end.

## The options

These are from a prototype, at 250,000 trades a second.

| option | µs an event | why not |
| --- | --- | --- |
| as it was | 26 | |
| two of five replicas store nothing | 23.2 | two lost machines could leave one copy |
| images in the log, and one follower that stays warm | 22.3 | the cold path is still needed when both go |
| **images in the log** | **20.5** | chosen; it reaches the 20.8 of doing no such work at all |

[`docs/storage.md`](../../docs/internals/storage.md) describes what was built. A library of sorted files did not fit: a segment must arrive as log entries, in
pieces that a follower writes unopened, and be readable on a simulated disk. The filter (Parquet's split-block Bloom filter), LZ4 and the checksum are libraries.

## Where the first design was wrong

- **A filter and a summary in each entry** would have made a new leader read every entry of every segment. There is one index, at a segment's end.
- **One segment for each checkpoint** mixes what dies in seconds (outputs), what is written again next time (busy pages) and what is cold. They are now apart, and
  all but the engine's pages are imaged by a side job. That also took sorting, squashing and cleaning off the lane, with no slicing.
- **Imaging whole every page that depends on a cleaned segment** would write a 100 MB page again whenever one of its small deltas was merged. Deltas are carried along as deltas.
- **Deltas that never read the page** can't tell that a removal has freed most of it. A delta that removes anything is folded with its page, to see.
- **Getting ready after 150 ms of silence** would start all the time: a leader that is well may leave 200 ms between messages. It is 250.
- **"The first in line" did not exist.** Timeouts were random, and two followers are sent entries late and can't win. The leader now names a successor.
- **An idle shard would have kept its images in the log for ever,** since they follow what the manifest covers. A manifest now covers itself if nothing else was written.
- **Cleaning each segment that is under half live** copied outputs that had seconds left. It goes by the share of garbage in all that is examined, and copies 0.5 bytes a trade.
- **A period as long as the last checkpoint** spent more on images than on writes: 2,100 bytes a trade on all five disks. A longer period saves only the engine's
  pages, so it now follows those.

## What the tests found

- A killed leader's last append could arrive after the news of its death, and put the election off by 500 ms. That was always possible, but with images in flight
  an old test met it. Such messages are now dropped.
- Seed 1227 never finished a snapshot. A chunk used to be at least a page and was now a block, and each waited for the disk. Chunks are now asked for ahead of it.

## Measurements

One virtual machine of eight cores, shared with other work at times: five one-core nodes on six cores, and the runner on two. Each figure is one run of 62 to 70 s
of `trade`, and bytes are those of the device. *Before* is 9d8fa1b. *After* also has the numbered log and the cheaper engine, so **the CPU is not this change's alone**.

| | before | as first built | after |
| --- | --- | --- | --- |
| 120,000/s: µs an event; worst p99, ms | 30.2; 17 | 27.8; 58 | |
| 150,000/s: µs an event; worst p99, ms | 32.3; 9,568, and it fell behind | 23.8; 51 | 22.1; 45 |
| memory of all nodes, MB | 3,557 | 746 | 777 |
| MB written in that run | 8,585 | 13,398 | 11,545 |
| offered 240,000/s: events/s; MB of memory | 174,000; 5,237 | 193,000; 1,708 | |

**More is written than before, and the goal of 700 bytes a trade is missed:** it is about 1,330. Of those, the engine's pages take 185, outputs and tables 280 and
cleaning 5, each written to five logs and five page stores. The other 860 are the batches, and the padding and journal of the log's flushes, which were not measured apart. Outputs are
imaged like any page, to keep one path; leaving them in the log would save nearly all of their 280. **The p99 at a rate that both carry is worse.** Its slowest calls mostly waited for flushes and for cores.

The log's thread took a fifth of all CPU, some of it to fault in fresh pages for the system's cache. As a share of the six cores:

| | log's thread |
| --- | --- |
| new files, purged every 20 s | 11.4% |
| dropping the cache 256 MiB behind the end | 10.7%: the faults went, and little else changed |
| **writing over old files** | **7.7 and 7.9%** |

That costs up to 768 MiB of disk for each lane, and a restart has more log to read, which was not timed. Segments stay in the cache, since a new leader reads them at once.

| failover | before | as first built | after |
| --- | --- | --- | --- |
| from the election until serving, for tails of 7 to 25 MB | | 6 ms | 17 to 40 ms |
| the same when it had got ready beforehand, up to 55 MB | | 1 to 2 ms | 2 ms |
| `failures` on seven nodes, longest wait in ms: kill; cut | 54; 813 | 76; 754 | **550**; 1,107 |
| three kills at 150,000 trades/s | it never recovered | | **777, 675, 237** |

**The goals of 150 and 300 ms are missed in the last column.** In `failures` the new leader served 21 ms after the kill, and 95% of the wait was clients backing off: the last column also has
a new way of refusing calls under overload. At 150,000 trades/s the new leader's one core had two shards of over 60% each. On a machine that others were loading, a tail
of 53 MB took 173 ms and the wait was 1,259.

The simulator takes a little over twice as long for a seed as at 9d8fa1b. Its tiny checkpoints are now many entries, and each is audited.

## Not done

Nothing checks images in production. An idle shard does not clean. A world much larger than memory was not measured. The sweep, moves, backups and pages of retry
records still read on the lane.
