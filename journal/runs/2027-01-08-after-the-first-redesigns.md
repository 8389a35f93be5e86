# Figures and checks after the first redesigns

2027-01-08 · runs · current

These follow the new checkpoints, balancer, guests, path of calls and feeds.

## Speed

efc0df5e and 079dfdd2 ran alternately, three times each, on 32 cores of an AMD EPYC, unchecked, with the data in memory.

| | efc0df5e | 079dfdd2 |
| --- | --- | --- |
| `trade.toml`, offered 2,000,000/s, eight cores | 619,000 to 657,000/s | 763,000 to 819,000 |
| `one-room.toml`, offered 500,000/s | 112,000 to 120,000/s | 127,000 to 139,000 |
| the game at 300,000/s | 22.2 to 22.8 µs; 7.8 KB a player | 20.2 to 21.3 µs; 9.8 to 10.3 KB |
| two million players on 24 cores, lanes of 525 MiB, offered 1,500,000/s | 61,000 to 102,000/s | 140,000 to 158,000 |

- **The last row's disks were a quarter of the intended size.** `--disk-mib 2100` was taken for a lane's budget, but a node's four lanes share it. A sick host was blamed at first, wrongly: both builds collapsed again with no steal.
  Side jobs took 40% of the new build's CPU there, led by the survey of garbage.
- The first three rows measure 7.5 s each, which flatters both builds.
- Memory for a player rose by a third. The longer tails of the new checkpoints are the likely cause, but that was not measured.
- On that one lane, Zstandard and copying are over half of the side jobs' 3.5 µs. Building a Huffman table for each small block is 8% of them.
- The fixes of wrong answers were suspected of slowing Loom down. Side by side on one lane, an event cost 39.4 µs after them and 39.2 before.
- The runner takes 8.5 µs an event at 600,000/s, so eight cores can't yet offer 1,500,000. Its profile is flat.

## The profile-guided build

Its first build had no link-time optimization, and its second had the fat kind. On a crate of one function, the profile named it `work17h9834…` and the program `work17he5b9…`.
With the fat kind in both, the names agree. The first check for a mismatch passed wrongly, because `main` has the same name in every build, so it now counts only mangled names.

## The promises

A model that wrote none of the code ran the scenarios at 9075e362, once each, on 20 cores, while compilers used the other twelve.
`failures`, `blackbox`, `hot-move` and `mirrors` held. `lose-two` kept P40, and broke P39 with a wait of 10.95 s. It had held in one run on a quiet machine shortly before, with 2.3 s.
`festival-kill` folded back, and broke P40 with 578 ms. Its automatic moves paused for 331 ms at p99. Eleven drills held. No run lost, doubled or misanswered an event. The set was not finished.

At 3f082dfc, eight runs held, with `lose-two` among them at a lower calibrated load. `busy-moves` and `flood` could not be judged.

300 fresh seeds passed, from 7320000. Those from 7310000 ran out of time on a busy machine, and have no verdict.

## Leads that the attempts at breaking left open

- Seed 6300000014 with `--backups` failed `waits` on a branch that changes range locks. The root shard seemed to stop while it checkpointed one large page.
- The scripts in `room.rs` for a shrinking disk no longer run with the default charge for a delta. Nothing judges the answer to a repeated query. The scripts that lose feeds lose no multicast.
- Pages of incoming moves, shared snapshots of views and a lagging topic's outputs are not counted against memory.
- A page that is larger than half of a lane's room puts off its shard's renewal, and so erasure.
