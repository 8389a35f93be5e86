# The disk: one log for the node, one page store for each copy

2027-01-01 · replication and disks · replaced by [Page images in the log](page-images.md)

**The problem.** Every reply waits for the log's flush, and checkpoints write far more bytes to the same disk. At
Emberfall's peak a node folds about 300,000 pages of 1 KB in each cycle. Both libraries also have ways of losing data
without an error, or of panicking at a damaged file at every start.

## What we chose

- **One thread, one flush for all lanes.** A lane gathers its jobs and hands them over at the end of its turn. Handing
  each over at once would let the first start a flush and make the rest wait for a second (reasoned, not measured).
- **One `redb` file for each copy, not one for the node,** as was first designed. Dropping a table walks its tree, so a
  damaged copy could never be dropped without dropping all of them. A file is dropped by `unlink`, and its space comes
  back. A transaction never spanned shards, so the number of flushes is the same.
- **Transactions of 1 MB** (512 KB for the numbers below), each followed by a rest as long as its commit took, on a thread of niceness 5. A
  checkpoint older than 4 s gets no rests.
- **`redb`'s quick repair on every commit.** It costs a second flush; without it a start after a crash reads the file.
- **The witness is filed by shard and node, not by data folder.** Filed by folder, a node that ran on folder X, then on
  Y, then on X again would find a witness that vouches for X, which is an old disk.
- **Everything is flushed at the start,** and a witness that is behind the recovered log is raised. `kill -9` leaves
  writes that can be read but are not durable, and the copy would acknowledge them.
- **A page is absent only if its neighbours are intact.** `redb` verifies nothing on a read, so a flipped bit in a key
  makes a page vanish quietly, which no checksum on the value can see.

## Numbers

`cargo run --release -p loom-storage --example checkpoint_pressure -- FOLDER [PAGES]`: five shards append 4 KB each
every 2 ms. One run each, on a shared 32-core virtual machine (ext4) whose load average was 6 to 13.

| pages | beside the log | took | flush p50 | p99 | max |
| --- | --- | --- | --- | --- | --- |
| 300,000 | nothing | | 0.69 ms | 4.1 ms | 9.3 ms |
| | writing them whole | 5.7 s | 0.85 ms | 3.3 ms | 9.9 ms |
| | changing one cell of each | 5.3 s | 0.84 ms | 2.0 ms | 22 ms |
| 2,000,000 | nothing | | 0.71 ms | 2.0 ms | 8.3 ms |
| | writing them whole | 39 s | 0.59 ms | 4.1 ms | 17 ms |
| | changing one cell of each | 25 s | 0.48 ms | 1.6 ms | 186 ms |

The checkpoint's effect on p99 is within this machine's noise. The one flush of 186 ms is unexplained. Opening after
an abort in mid-checkpoint took 94 ms with 408 MB of pages and 81 ms with 3.8 GB, the kernel's cache being warm.

## What is not covered

- A flush that really fails is not tested, only the recovery that follows it: `raft-engine` 0.4.2 does not compile with
  its own fail points on. A full disk is tested, through a limit on file size.
- Damage to the count of entries in one of `redb`'s leaves can hide that leaf's last pages.
- `raft-engine` keeps a thread of its own that wakes every 30 s.
