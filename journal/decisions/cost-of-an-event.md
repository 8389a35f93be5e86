# What an event costs

2027-01-01 · testing and measuring · current

## The problem
On paper a trade cost about 3 µs at its leader and under 1 µs at each copy. The first measurement was 44 to 49 µs over
all copies, against a goal of 12. All figures here are for five nodes held to 8 cores of a quiet 32-core virtual
machine, with `emberfall play scenarios/trade.toml --server-cpus 0-7 --load-cpus 8-15 --no-check --rate-scale S`, unless
they say otherwise. [`docs/performance.md`](../runs/2027-01-02-performance.md) has the final ones.

## The wrong guess
We counted instructions, and should have counted waits for memory. A pointer chase on that machine, while it was busy,
took 10 ns within 1 MB, 160 ns within 64 MB and 270 ns within 512 MB. A trade made about 45 such steps at its leader,
one after another, and about 16 at each copy. Between two turns of a lane, the other four copies' writes flush its
cache, so even a table of a few kilobytes is cold.

## What was tried

| step | µs an event | saturates at | runs |
| --- | --- | --- | --- |
| at first (5b5c18d), offered 300,000/s | 49.1, 44.1, 47.5 | 161,000 to 180,000/s | three, alternately with the next |
| find cells by a tag instead of a binary search; squash by hashing instead of sorting; one write for a pipelined call's record (30676fb) | 30.4, 32.6, 26.1 | 241,000 to over 300,000/s | three |
| an index that prefetches, for 16 pages at a time; paths without allocation; reused keys for spilled records; thin LTO (c8c10b6) | 24.4 at 300,000/s; 20.5 at saturation | about 370,000/s | one each |
| the same, with turns 2.5 ms apart instead of 1 | 21.6 at saturation | about 365,000/s | one; not kept |

- **Tombstones.** A pipelining client's records each had a key of their own. Every copy must remember a removal until its
  next checkpoint, so a busy room's buffer grew with every event, and squashing it left the cache. Keys are now reused.
- **Long pages in `redb`.** With every trade in one room, checkpoints took half of all CPU and the run collapsed. The
  store checks the neighbours of a page that it does not find, and each new chunk of outputs lay next to the room's own
  page, swollen by the records of an overload. Long pages are now kept in parts, in a table of their own.

## The game's own mix is different
The trade benchmark fits 66,000 players of 8 items. With 300,000 players of 80 items at 150,000 events/s, on five
one-core nodes (a busy machine, data in tmpfs, one run each, so only the proportions mean much):

| change | µs an event | checkpoints' share | peak memory |
| --- | --- | --- | --- |
| checkpoint at 96 MB of pending writes | 40.0 | 47% | 5.4 GB |
| at 192 MB | 28.3 | 21% | 7.8 GB |
| outputs in chunks of 64, not 256; buffers that shrink when a player leaves | 24.3 | 7% | 7.0 GB |

Nearly every player is dirty at every checkpoint, and rewriting 1.3 KB for three changed cells costs some 18 µs at
each of five copies. So memory buys CPU here, and we chose CPU.

## A second pass, which found little
[Cold followers](cold-followers.md) were built and dropped. The rest, mostly as two runs at the same moment on a busy machine:

| tried | result | kept |
| --- | --- | --- |
| fat LTO, one codegen unit | 24.3 and 24.0 µs against 24.7 and 24.6; the build takes 3.7 minutes | no |
| `jemalloc` | 37.4 µs against 35.5, and 8% less memory | no |
| `snmalloc` | the runner, which is the same binary, fell behind; no result | no |
| no huge pages | a third less memory after a minute (3.6 GB against 5.4), and 49.0 µs against 44.7 | no; `MIMALLOC_ALLOW_THP=0` does it |
| squashing without allocation; more room for busy pages | applying fell from 20.5 to 18.9% of a profile of trades | yes |
| giving back the room that a large result took | 5.2 GB against 5.7, and 30.5 µs against 30.0 | yes |
| a 100 µs time slice for the log's thread; 1.5 ms between flushes; turns 2 ms apart | at 330,000 trades/s on a quiet machine, p99 of 75, 42 and 102 ms against 770, one run each; but the defaults had 39 to 105 at 312,000/s on a busy one, and at 390,000/s all were overloaded | no: within the noise |
| overwriting log files instead of extending them | a flush takes 0.23 ms instead of 0.39 (a loop of `fdatasync`) | not built |

More room for busy pages at first counted six squashes as busy, which is every player within a minute. That added a third to the
buffers, and was found only by listing them. One copy of a shard with 33,000 players, at 0.73 events/s each, just before a checkpoint:

| pages | how many | MB taken | MB that a squash would leave |
| --- | --- | --- | --- |
| players who stayed | 19,000 | 30 | 5.5 |
| players who arrived, whole | 14,000 | 29 | 16 |
| addresses that a player left | 17,000 | 3 | 3 |
| chunks of outputs | 3,400 | 21 | 15 |
| rooms | 1,000 | 11 | 6.4 |

So even with no spare room, five copies would take 7 KB a player. The first row is so loose because a player's retry record holds
the result of its last call, and `inspect` returns 80 items; that is what "giving back the room" mends. By our arithmetic, such results are also about a third of the log.

## What was left undone, and why
- **The goal of 4 KB a player is missed by far.** The leader takes 2 to 3 KB, and the rest is the above. `--pending-mib` trades it for CPU.
- **Followers repeat the leader's squashing,** a quarter of all CPU on the trade benchmark. The leader could ship what it
  has squashed instead. That gains little on the game's mix, where a player is written about once between summaries.
- **One room is one core.** Its lane also compresses, applies its own log, and serves half of its node's connections.
  The profile there is flat: the handler itself is under a quarter of it.
- What is left is flat everywhere: no function has more than 7%, but for copying memory at 9%.
