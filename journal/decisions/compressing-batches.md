# Compressing batches

2027-01-08 · performance · replaced by [Packing batches by their shapes](packing-by-shapes.md)

Each byte of a batch crosses four sockets and is written to five logs. In a profile of two million players, that came to about 8 ns for a compressed byte.
LZ4 itself took 0.7 of an event's 39 µs.

The figures are for 240 bytes of batch, which is about one event. The batches were recorded from a shard of 21,000 players under the game's mix, and cut
to each size. Each time is the best of seven, on a busy machine.

| bytes; ns, in a batch of | 500 bytes | 2 KB | 8 KB | 64 KB |
| --- | --- | --- | --- | --- |
| LZ4 | 162; 564 | 135; 453 | 109; 427 | 93; 427 |
| Zstandard, level 1 | 140; 2,814 | 106; 1,509 | 81; 759 | 68; 599 |
| a packer of differences between like runs, with `pext` | 195; 372 | 165; 261 | 125; 218 | 92; 152 |
| the same without `unsafe` | 195; 423 | 165; 367 | 125; 295 | 92; 260 |
| that packer, and then Zstandard | 170; 3,216 | 128; 1,466 | 95; 817 | 74; 385 |

**Zstandard is used from 1 KiB to 4 MiB, and LZ4 outside that.** On a busy lane the packer would save 0.45 µs, and give about 0.2 back for its 24 further bytes.
That is under 2% of an event, for 200 lines, an `unsafe` block and a stored format of Loom's own. Zstandard saves a quarter of the log's disk and network traffic at
every size, and is dear only on a lane that is nearly idle.

The packer was expected to win, since it was measured on trades alone, whose runs are all alike. It is in the commit "Pack a batch by the differences between like runs".
Once an event costs under 5 µs, the last row is worth another look.
