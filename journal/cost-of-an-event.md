# What an event costs

## The problem
On paper a trade cost about 3 µs at its leader and under 1 µs at each copy. The first measurement was 44 to 49 µs over
all copies, against a goal of 12. All figures here are for five nodes held to 8 cores of a quiet 32-core virtual
machine, with `emberfall play scenarios/trade.toml --server-cpus 0-7 --load-cpus 8-15 --no-check --rate-scale S`, unless
they say otherwise. [`docs/performance.md`](../docs/performance.md) has the final ones.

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

## What was left undone, and why
- **The goal of 4 KB a player is missed by far.** The leader takes about 2 KB. Each of five copies holds up to about
  1.6 KB of writes that await a checkpoint, and the whole page while a world is being filled. Followers could instead
  leave entries in the log until a checkpoint is due, which would hold almost nothing. A new leader would then replay up
  to 512 MB first, perhaps a second's work. The wait at a failover is the number that matters, so this was not built.
- **Followers repeat the leader's squashing,** a quarter of all CPU on the trade benchmark. The leader could ship what it
  has squashed instead. That gains little on the game's mix, where a player is written about once between summaries.
- **One room is one core.** Its lane also compresses, applies its own log, and serves half of its node's connections.
  The profile there is flat: the handler itself is under a quarter of it.
- What is left is flat everywhere: no function has more than 7%, but for copying memory at 9%.
