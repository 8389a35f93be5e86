# A renewal wrote a whole shard in one checkpoint

2027-01-08 · storage · current

These faults were found by reading [the new checkpoints](../decisions/checkpoints-bounded-by-the-log.md) and [the reserve](../decisions/more-accidents.md). Each has a test that failed before its fix.

## A step of a renewal had no bound
A step was sized by what is live in the stale segments, but it writes each of their pages whole. A page that only grows never earns a whole image, so its first image may be tiny, and the rest in deltas.
With 100 such pages, one step wrote 243,040 bytes where it had room for 20,000. By reasoning, such a checkpoint stops a shard whose disks can't hold its state three times.

A step now counts what it writes. When its room is used up it keeps its stale segments, and the next step skips the pages that are done.
Measuring all chains beforehand was not built: it could only refuse the segment, and the renewal would never end.

## Smaller ones
- **Long outputs kept their room after they had aged.** The store looked whether a page was gone only if it had at most 256 bytes for each byte of the removals. Nothing else images a chunk of outputs, so it stayed until a renewal, even on a full disk. A chunk is now always read.
- **A segment's file stayed open after a failed read,** so a sound file that was put in its place was not read. It is now closed.
- **A node that started with a long log held no reserve,** since the reserve grew only to its full size. It now takes a quarter of what is free, unless it has given its reserve back before.
- **Another program's file named `reserve` was emptied.** The node now leaves it alone, and holds no reserve.

## What held
Random writes, cleanings, new surveys and failed reads, over 200 seeds of 60 checkpoints, lost and reordered nothing. After the renewals, the segments held just the live pages.
