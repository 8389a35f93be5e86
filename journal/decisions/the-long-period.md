# A long period, with every busy page kept

2027-01-10 · replication and disks · current

## The problem

With 80,000 players on a lane, a checkpoint came after 58 MB of log, and touched nearly every page. Most got a delta, which the store had to chain, squash and later fold. That was about a fifth of an event's CPU.

## The choice

The longest period is 256 MiB. If its writes pay for all the pages that it touches, the engine keeps each from its first write. Those images have blocks of 16 KiB, at Zstandard's level −1.

| option | why not |
| --- | --- |
| Keep every page, always (the prototype) | A shard that writes little would image a whole page for each write, and a state that is larger than memory would be pinned |
| Keep pages until a bound is reached | In a short period that keeps an arbitrary third, for 2 KB each in place of a delta of 300 bytes |
| Judge by the period that has just ended | The first is short because the store holds every run, so the engine would never begin. It goes by the period that the rate would fill |
| Loosen the disk's rules, so that 2,100 MiB a lane get the long period | The live log of five replicas would pass what the log may copy. About 100 MB might fit, for a smaller margin on full disks |
| Compress images in a side job | Not built. It saves no CPU where every core has a lane, and a profile has all imaging at about 0.45 µs |

Segments, the disk's reserve and the shortest period stay as they were, so a small shard keeps its short tail.

## The runs

Five one-lane nodes had a core, 80,000 players and 2,250 MiB of memory each, with their data in memory. They played the game's mix at 130,000 events/s for 82 s, of which 42 count. Five such clusters ran at once on 32 cores.
c7850992 and c42df507 alternated three times, without link-time optimization. The host's speed varied, as the lane's own time shows. These runs' answers were not checked; those of [the runs with kills](lending-and-preloading.md) were, and all were right.

| 8,000 MiB of disk a lane | before | after |
| --- | --- | --- |
| µs for an event | 29.6; 28.6; 26.2 | **25.6; 23.8; 24.6** |
| of which the lane | 21.2; 21.6; 19.8 | 21.3; 20.0; 20.5 |
| and all other threads | 8.3; 7.0; 6.4 | 4.3; 3.9; 4.0 |
| bytes a replica: log; segments | 157; 63 | 123; 36 |
| memory of five nodes, GB | 4.5; 4.5; 4.4 | 4.4; 4.5; 4.3 |
| disk, GB | 7.0; 6.6; 6.8 | 5.4; 5.6; 5.2 |
| the worst p99 of 10 s, ms | 110; 31; 27 | 29; 26; 26 |

So it saves about 3 µs, with the heir's lending, which it needs. Memory ended the periods, at about 170 MB. Kept pages, blocks and the period were not timed apart.

| elsewhere, µs for an event | before | after |
| --- | --- | --- |
| 2,100 MiB of disk a lane | 29.7; 28.9; 25.7 | 29.8; 26.9; 27.7 |
| 60 MiB of resident pages, a third of the state, at 50,000 events/s | 88.9; 89.4; 80.2 | 85.1; 81.0; 82.0 |

**On the small disk it gains nothing,** since the headroom ends the period as before. A killed node was back in its place as soon as before, within 0.3 s of its start. It was tolerant again after 6.9 to 8.9 s, where it was 6.9.
The price is the cold start: a tail of 265 MB undoes what preloading gains. Several shards on a lane, and real disks, were not measured.
