# Packing batches by their shapes

2027-01-10 · performance · current

**The problem.** Zstandard took 0.6 to 0.8 µs of each event at the leader and 0.25 at the heir. With a target of under 10 µs for the whole event, that was no longer small.
[An earlier packer](compressing-batches.md) had lost, because it forgot what it knew after each batch and left 117 bytes an event.

**The options,** on batches recorded from the game's mix. The figures are for 251 bytes, which is one event.

| bytes; ns to pack; ns to unpack | batches of 1 KB | of 8 KB | of 64 KB |
| --- | --- | --- | --- |
| Zstandard | 134; 2,232; 504 | 90; 870; 329 | 77; 610; 234 |
| LZ4 | 159; 449; 97 | 118; 349; 63 | 104; 358; 64 |
| shapes that last for a numbering, with AVX-512 | 89; 65; 88 | 89; 51; 61 | 89; 49; 65 |
| the same, portable and without `unsafe` | 89; 286; 168 | 89; 264; 148 | 89; 263; 147 |

**The choice** is shapes, with AVX-512 by detection. On five real nodes, on a busy machine, packing then took 0.20 µs an event and unpacking 0.12, where Zstandard had taken 0.84 to pack.
Beside images, each replica logged 92 bytes an event, where it had logged 81. Those are single runs on different days.

**What it costs.** A leader or a standby keeps 55 KB and a block for each shape that it has seen, and at most about a megabyte. A batch can be read only after the earlier ones of its numbering, which was already so.
Latency is unchanged.

**Three things differ from the prototype.**

- *Every batch teaches the shapes, however it is stored.* The first idea was that a compressed batch should reset them. But the next batch is then packed from nothing, and so loses
  to Zstandard in its turn: one batch of text would have left a shard with Zstandard for good. This was reasoned, and not run. Now a reader walks a compressed batch once more.
- *Each packed batch has the CRC-32 of its unpacked bytes.* A reader that had missed a batch would otherwise build wrong pages without any error. So would a fault in the vector code. It costs four bytes an entry.
- *Zstandard is tried only on a batch that its shapes have not halved,* and is used if it leaves a quarter less. After a trial that fails, 64 times as many bytes go without one, up to 8 MiB.
  So random bytes cost a sixty-fourth of what they did, and text is stored as it was.

**A limit.** Repetitive data that its shapes do halve is not tried with Zstandard, which might have left far less.

**The tests of erasure** search files for markers. In a packed batch a marker loses the bytes that equal those of the last like run, and is cut where a block ends.
So a search for a long part of one can miss it in the log, though not in a segment. `store_erasure_*` looks for any ten of 28 letters, and first requires that it finds them.
