# Checkpoints that are bounded by the log

2027-01-08 · storage · current

This replaces the rules of [page images](page-images.md) for when a checkpoint begins, which pages it writes whole, and how it cleans. [Counted garbage](counted-garbage.md) has since replaced the survey.

## The problem
A write of 100 bytes made the engine keep its page, and so owe 1.6 KB. What was owed began the checkpoint, so a shard with many players on a lane of 2,100 MiB made one every second, and each event paid for its own whole images.
Five shards of 21,000 players wrote 7,693 bytes for each event, and sent 3,375. With two million players the side jobs took 21.6 µs an event, of 61.
A prototype with deltas cut the bytes fourfold, but at full size it spent 19 µs an event on finding and reading chains.

**The floor.** Five copies of the batches are about 540 bytes. What changed and is still live must be written once more, which is 47 to 81 bytes a replica with LZ4, and goes to each disk twice.
For CPU it is about 400 bytes an event through a compressor, and one squash: 1 to 2 µs.

## The design
1. Only logged bytes begin a checkpoint, and a page earns its whole image with its deltas. Deltas are written without a read.
2. A rolling *survey* merges directories and marks dead images, a bit for each.
3. Cleaning merges neighbouring segments in their place in the manifest, and reads nothing else.
4. A leader keeps the directories that reads have needed, within a bound, and the node keeps those files open.
5. Images use Zstandard. Directories are stored by column, with shared prefixes.
6. The sweep settles a context that has nothing to expire, and a bit in the directory says so.

| disk; network bytes an event | before | after |
| --- | --- | --- |
| five shards of 21,000 players, 2,100 MiB | 7,693; 3,375 | 1,257; 744 |
| 100,000 players in one shard | 11,226; 4,794 † | 1,559; 859 |
| the same, larger than memory, on 30 GB | 8,953; 3,857 † | 1,056; 640 |

Each is one run of three minutes without its first, on quiet cores. "After" includes the batches' new packing. † Measured earlier, at efc0df5e.

## Options, and what each gained
Unless it says otherwise, a figure is for one lane of 83,000 players at 25,000 events/s, on a busy machine.

- **A table of all pages, with exact live counts,** as in a log-structured file system, was not built. It takes 40 to 80 bytes for every offline player, needs a second mechanism once that does not fit, and is changed by side jobs while the lane reads it.
  The survey is as exact, only later. Its price is that a read still asks the filter of each segment that is newer than the page's whole image.
- **The survey's pace.** At 2.75 images for each that was written it took 2.0 µs an event, and at 1.5 it takes 0.6. Below 1 it would never catch up.
- **Cleaning as before, from each page's chain,** failed `a_large_shard_is_repaired_while_it_is_busy`. A copied delta comes after all newer ones, so it had to include them: to free 1 KB, a checkpoint copied up to 27 KB, again and again.
  Merging in place can't write more than was live.
- **Calling a segment small by what is live in it** was a mistake. A busy shard merged its old segments just before they would have died: 3 to 5 MB in many checkpoints, against under 0.1 MB once garbage counts too.
  Side jobs went from 5.1 to 4.2 µs, and segments from 127 to 107 bytes, while their number rose from 49 to 129. With the mistake, two million players took 10.3 µs in side jobs and 2.0 in the page writer, in their third minute.
- **Zstandard against LZ4 for images,** side by side: 127 bytes a replica against 184, and 1,856 disk bytes against 2,424. Side jobs took 5.1 µs against 4.2, but the page writer 1.1 against 1.6, and the log 6.6 against 7.5. It stays.
- **Gathering images for the page writer** took it from 2.2 to 1.1 µs. It now gathers for a heartbeat at most, which was not measured apart.
- **No filters for a short delta** saved 0.7 µs.
- **Compact directories alone** were expected to make a cache needless. That was wrong: in a state larger than memory, directories were still 17% of all CPU, and over half of each read.
- **Images that are written only once** were not built. They would save the segments' 358 of 1,257 bytes.

## What it costs
A page has several images, so a new leader loads pages more slowly, and its tail is longer. With a kill every 45 s the longest wait was 1.4 s, against 0.6 s before. That build also had the new rule for a lane's guests, and the two were not told apart.

## The scripts that failed
- Two in `room.rs` need small writes to owe whole images. They now make deltas dear, so that the engine keeps every page.
- `the_only_replica_of_a_shard_serves_again_after_a_failed_read` needs a page that is not in memory. A subscription's renewal loads it each second, and the reads began to fail within 5 ms of one. It now waits for the eviction.
- In `no_wait_passes_10_s_when_a_busy_node_is_killed`, a reply's stages were longer than its call by exactly one handler's 70 ms. The check dated the reply by the start of its turn, and has been mended.
- `a_move_on_slow_disks_pauses_its_room_for_under_300_ms` did not end its move in 5 s. The first guess was that a move's patience with slow round trips grows too slowly. That was wrong. A later trace showed freezes of about 255 ms that are called off at 250, so the move succeeds only by luck.

## Tests
The scripts under `bytes` count what segments write and read. A change to a page of 2 KB writes about 33 bytes. A control with whole images must cost over 200.
