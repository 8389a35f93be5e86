# Garbage that is counted

2027-01-08 · storage · current

This replaces the survey of [checkpoints that are bounded by the log](checkpoints-bounded-by-the-log.md).

## The problem
Two million players on lanes of 525 MiB fell to about 200,000 events/s, with 40% of the CPU in side jobs. Five lanes of that size did the same, and their logs showed why.
Garbage could always weigh as much as what was live, and the survey found it late. So the disks became full, which refuses events, makes five checkpoints a second, and had each of them survey sixteen times as much.
On twelve machines with half of each disk free, every shard also made a checkpoint each second.

## The roofline
All pages of one shard of 83,000 players were read and folded, after about 70 s at 25,000 events/s.

| what is live | MB before compression |
| --- | --- |
| players' state; rooms' state | 89; 7 |
| retry records at players' addresses; at rooms | 18; 13 |
| outputs | 24 |
| the rest of 38,500 addresses that players have left | 5 |

Compressed, that was 39 MB, in 199 MB of segments. It was 26 MB at the start, and grew by about 300 bytes with each travel: the old address and the last records there stay for 10 to 15 minutes.
Records at a player's present address don't pile up. By that figure a lane at 15,600 events/s ends with 250 to 380 MB in its five replicas, and one at 62,500 with 1.0 to 1.5 GB. **525 MiB can't hold the latter, whatever the cleaner does.**

An event leaves about 175 bytes of deltas, and Zstandard packs blocks of 4 KiB at 156 MB/s. That is 1.1 µs, and five copies cost the page writer 0.7. So this design can't go far below 2 µs.

## The design
1. **A whole image adds the chain that it ends to a sum for each segment,** and the manifest holds the sums. A chain is defined by the segments alone, so any leader counts each image once.
2. **The leader caches the chains of the pages that it has lately written,** at about 140 bytes a page. Any other chain is found as for a read. The engine knows nothing of this.
3. **Garbage gets two thirds of what is free beyond twice the reserve.** Past that, segments with a third of garbage are cleaned, old ones first.
4. **The room for a period counts on compression.** It was reckoned in raw bytes, three copies, five replicas at once and a sixth of that: a ninetieth of the free space. It is now multiplied by what the last checkpoint owed for each byte that it wrote.
   The factor is at most five, so that a period's deltas fit uncompressed, and at most the number of the lane's replicas, so that any one shard's worst case fits.
5. A checkpoint that can't read writes no sums, and the next counts all directories. So does the first on older data. Only a full disk is still searched, for deltas that hide overwritten cells.

| one run each | before | after |
| --- | --- | --- |
| two million players on 525 MiB a lane, 600,000 events/s offered, seconds 25 to 42 | 205,000/s; side jobs 47 µs | 535,000/s; 14 µs |
| five shards of 21,000 players on 2,100 MiB: disk; network bytes an event | 1,257; 744 † | 787; 521 |
| 100,000 players in one shard | 1,559; 859 † | 1,081; 636 |
| the same, larger than memory, on 30 GB | 1,056; 640 † | 1,091; 628 |
| the longest wait with a kill every 45 s | 1.4 s † | 163 ms |

† Measured earlier. Longer batches and warm heirs came in between, and the last row is probably the heirs' gain.

On 2,100 MiB a lane, in the third minute at 600,000/s, checkpoints took 3.9 µs an event in side jobs and 0.7 in the page writer. **The aim of 2 µs is missed.** Planning, with all counting, was 0.5 of it, cleaning 0.8 and squashing 0.4. Heirs took 4.8 more.

## Options, and what each gained
- **Counting alone,** on five lanes of 525 MiB with 100,000 events/s offered: from 28,000/s to 60,000, and from 67 to 35 µs of side jobs. The disks still filled, since a period was under 1 MB. That counting was the cure was a wrong guess.
- **The longer period** took a lane of 1,000 MiB from a checkpoint each second to one in 2 to 4 s. With five times the travels and a fifth of the retry window, its segments levelled off at 60 to 77 MB a replica, and it never became full. Its gain in CPU was not measured apart.
- **Cleaning from a quarter of garbage on** copied more than checkpoints wrote anew. It is now a third.
- **Chains in two ordinary hash tables** took about a tenth of all CPU on the small disks, in cache misses. They are now fetched a directory at a time.
- **A bit for each dead image** was not built. It would save a lookup for each image that is cleaned, but would have to be stored, and carried over when the segment that tells of it goes first.
- **Counting one checkpoint late,** from the new directories, would be simpler. But dead segments would then stay one checkpoint longer, which on an idle shard is hours.
- **Cleaning a resident page from memory** was not built. It would write 1 KB to save reading a delta of 130 bytes.
- **A trained dictionary of 8 KiB,** on real segments: 14 to 22% fewer bytes, and no faster. **Blocks of 16 KiB:** 11 to 17% fewer and up to a quarter faster, but each read would unpack four times as much. **Zstandard's first fast level:** over a quarter faster and 4 to 6% larger, in ten copies. None was taken.
- **Images that are written only once** were not built. They would now save 156 of 787 bytes.

## What it costs
A longer period is a longer tail, in the memory of the leader and of its heir. A tombstone counts as garbage only once it outweighs all older garbage, so some wait for a renewal.

## Tests
The store's random test and the simulator's audit hold each manifest's sums against a full count. The random test found that a checkpoint which started over after a failed read skipped the pages that it had folded, which would have lost writes. That was mended before it was merged.
`the_page_store_levels_off_and_shrinks_when_its_pages_go` failed until tombstones no longer counted as live data, and a small checkpoint could clean several segments.

Checkpoints that end sooner showed two faults in trimming. The log was kept for only the part of a snapshot that had been sent, and not always for a follower that was a moment behind. Each cost needless snapshots.
