# An heir lends its pages, and a cold leader preloads

2027-01-10 · replication and disks · current

## The problem

An heir held every write twice: in its built pages, and as runs in its tail. That would have cost 400 MB for each heir with [a long period](the-long-period.md). A leader without an heir built 83,000 pages one event at a time, and its calls waited 9 to 21 s.

## Lending

A prototype copied a lent page back into the tail before anything touched it, and all the rest on the lane at the first checkpoint. Here the tail keeps a claim on the page itself, which the checkpoint's side job reads. The engine gets a copy, and a page is freed when neither needs it.

Only a page that the leader's engine keeps is lent. Its whole image has been admitted already, and a large page with few writes stays a delta. A cold leader never lends, so a shard whose disks shrink always comes to a leader that can write deltas.

Runs are applied 2 MiB at a time. The prototype's 8 MiB would take a shared core for about 25 ms at once. Other sizes were not measured.
A leader that hands over gives its engine's pages to its next standby, which then only reads the tail. The simulator takes that path, and it was not timed.

## The cold start

| option | longest wait |
| --- | --- |
| Build each page as an event needs it | 9 to 21 s |
| Build the tail's pages before serving (a prototype) | 2.9 to 19.5 s. It misses the pages of the last checkpoint, and has no bound on a slow disk |
| Serve at once, and have one short side job after another build pages in order | 4 to 13 s. A full lane has long turns, so the jobs ran for a quarter of the time |
| **The same with jobs that feed themselves from a queue** | below |

A page costs 8 to 13 µs that way. These are three runs of three kills each, with heirs turned off, on [the same lanes](the-long-period.md#the-runs). The lane that takes over then needs about 70% of its core.

| | first kill, s | second | third |
| --- | --- | --- | --- |
| before | 11.0; 10.9; 9.1 | 20.9; 14.5; 11.2 | 8.9; 8.8; 8.7 |
| after | 3.1; 1.6; **10.8** | 2.3; 2.2; **10.8** | **8.9; 5.9; 8.5** |
| its tail, MB | 75; 149; 265 | 165; 67; 231 | 82; 127; 241 |

**The mark of 5 s is met in four kills of nine.** It is missed with tails over 200 MB, and at each third kill, while the moves of the earlier ones went on. The third kill's figure ends with its run. Bystanders waited up to 3.7 s, where it was up to 8.3.
The long tails were not profiled on a quiet machine. Reading one touches 300 MB of fresh memory, and once a queue is 3 s long its calls are declined and back off.

With heirs, a first kill cost 78 to 109 ms, against 69 to 195 before. Of six later kills, four cost under 112 ms, and two 210 and 605.

## What was not expected

- **Listing keys was a seventh of a cold lane's time.** Each listing went through the tail's unsorted keys where they lay, at a miss of the cache for each. They are now copied together.
- **A warm leader preloaded without noting what its term wrote,** in the first version, and could have been given a stale page. An assertion about kept pages stopped the simulator's sixth seed.
