# Ranges and ranks

2027-01-08 · authoring · current

## The problem

A trial backend for a role-playing game could search a market or rank a player only by reading a whole map. A rank among a million took
357 ms, and stopped every context on its lane for as long. A B-tree that the application kept in a `Map` ranked in about a millisecond, but took 1,030
scores a second where a plain map took 14,400, and every writer conflicted at its root.

**The roofline.** A rank is two searches of a sorted structure that is not in the cache, and a sum. That is about 30 misses, or 3 µs. A write must change
two sorted structures, one of them in two places, so it costs about three times a plain one on the lane, and logs about three times the bytes.

## Where the order is kept

Only the last of these was built. The others were rejected by reasoning.

| option | against it |
| --- | --- |
| A counted tree in cells | Every writer changes the root's count. Counts that commute would mend the conflict, but each write would log a count for each level. |
| An index in the leader's memory | It halves the stored bytes. But each failover and move must sort the whole board before it serves, and a map could never be loaded in parts. |
| **A second cell for each entry, whose key is the score and the entry's key** | It doubles the stored bytes. |

The second cells are ordinary state, so intents, moves, changes of owner, backups and rescues carry them without knowing of them. They have a prefix of their own and not a
second field id, which could collide with a former field's. The first cells are exactly a `Map`'s, so mirrors needed nothing. That has one danger: an upgrade could name a field
in `converts`, leave its cells alone, and pass the check with a board that has no order. So that check now also compares the two kinds of cell.

Nothing stores a count. A page was a flat list of leaves of 2 KiB: at a million entries a rank would have added up a megabyte of those, and each split would have shifted as much.
A large page now has rows of up to 128 leaves, each with its sum. Rows are shared between copies, so a snapshot read or a backup no longer copies a large page at its first write.

## Locks

A lock can now cover the keys between two bounds. An iterator locks each stretch that it passes over, and joins that to its last lock, so `take(20)` locks twenty entries
and the gaps before them. The two bounds are packed into the key of the existing lock, because intents store their locks, and a new member would have been a new format.

A rank locks all places above its own. A write locks three cells and no count.

## Clearing

To undo a clearing, the write set copied every cell. From a large page it now cuts the rows out and keeps them. If the clearing stands, the engine frees eight rows in each turn.

## Tuple keys

A key of one part is stored as before. A part of a tuple is that same form with its runs of zeros shortened and its end marked. A tag for the length of an integer would be two bytes shorter,
but would treat an application's own `Key` differently from the integer that it wraps, and the deploy check can't tell those apart.

## Figures

`testing/system/benches/ranks.rs` ran five nodes and the Rust client on four cores, with the disks in memory and without LTO. The machine was busy otherwise. Each figure is one run, and two are given for a million.

| entries | 1,000 | 1,000,000 | 10,000,000 |
| --- | --- | --- | --- |
| a rank, on the lane | 0.8 µs | 5.3, 5.8 µs | 12 µs |
| a rank, through the client | 1.8 ms | 1.8, 1.4 ms | 5.8 ms |
| a range of 20, through the client | 1.8 ms | 1.4, 1.6 ms | 2.0 ms |
| clearing, through the client | 1.6 ms | 2.9, 2.8 ms | 11 ms |
| the slowest call in the next second | 8 ms | 4, 12 ms | 11 ms |
| scores a second, `Map` | 90,000 | 90,000, 80,000 | 53,000 |
| scores a second, `Ranked` | 72,000 | 26,000, 38,000 | 8,400 |
| the first answer after the board's node is killed | 8 ms | 0.64, 0.70 s | 12.6 s |

**Two aims were missed.** Writes were to keep half of a map's rate, and at a million they keep 29 to 47%. The rate is taken just after the board is filled, while checkpoints still fold its whole page: each delta with a removal made
the page store read the page, and every change of a score has one.

A board was also to hold ten million entries. The last column needed `STATE_BYTES` at 1 GiB. A new leader loads a context whole, which then took longer than the 10 s within which every wait must end. So the limit stays,
and a context holds about 2.5 million scores with integer keys. It can rise once a large page is loaded row by row. Nothing here reads a row that it does not need, but for its sum.

## Checks

The simulator's *ladders* play ranges, ranks and pages of children across shards, against a model that ranks by sorting. Scripts hold an intent open, and demand that just the right reads and writes wait for it.
Of 64 seeds, 32 caught a planted range that locks only the cells that it finds, and 40 a rank that locks nothing.
