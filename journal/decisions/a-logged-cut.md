# Backups: a cut in the log, read from any replica

2027-01-08 · backups · current

## The problem
A backup was [a snapshot read that stayed open](backups.md) in the leaders' memory. With a node restarted every 8 s, one of 1.5 million accounts gave up after 57 s. A move waited for the whole backup, up to 22.6 s.
The lanes did the reading, and copied every page that changed meanwhile.

## Options
| | why not, or why |
| --- | --- |
| Copy segments and tails as they are, and let the command turn them into a world | Nodes would only copy bytes. But segments hold outputs and overwritten values, which must be in no new backup, and garbage may be four times what is live. Not built. |
| Have each shard make a checkpoint at the cut | Images are taken after the cover, so they are of no single entry. All shards would also checkpoint at once. Not built. |
| Keep the log from the cut's manifest on | The log is trimmed only from its start, so all later entries would stay too. A busy lane logs about 20 MB/s. Not built. |
| **Keep the manifest's segments, copy the tail's writes to memory, and export in side jobs** | What is kept does not grow with the backup's length. Chosen. |

The cut's barriers are as they were. Three rules are new.
1. A shard answers the stop only once its mark has a place in the log. Background work goes on under a barrier, and might otherwise strike off a follow-up that another shard has applied after its cut. Waiting for the mark's commit would also do, and would stop writes for the slowest commit of all shards.
2. A second mark confirms the first. A shard whose barrier has lapsed goes on with its old clock, and so gives no share.
3. The coordinator checks that every path had an owner. The old reads went to each path's present owner, which found that out for them.

Moves wait from the cut's first step to its end. By reading, one that ended between the steps would hold up the second while all other shards had stopped writes.

A cut is in its replicas' memory, so it outlasts the restart of four of five. Saving it would need the tail on disk, and would only help when all five restart within one backup.
A replica lets go of a cut that keeps dead segments when its disk is tight, or full if it is being read. It also does so a 32nd of `--erase-within` after the next checkpoint.

## Measured
1.5 million accounts of 1 KB that hardly compress, 1.74 GiB, on six nodes with 128 MiB each. The nodes and the command shared four cores of a busy machine, with data in memory. One run each.

| | before | now |
| --- | --- | --- |
| with a restart every 8 s | gave up after 57 s | 16.5 s |
| the slowest move meanwhile | 22.6 s, with 800,000 accounts | 63 ms, of 74 |

## Tests
The simulator's operator reads each stretch from a replica that it draws anew, and sometimes dawdles. Each backup is restored and held against the model at its stamp, and a healed cluster must give one.
`scripts/backups.rs` has moves, restarts, lost machines, a lost `Cut` and a subtree between two shards. `scripts/erasure.rs` has a backup that is never read.

A wrong guess: two scripts lost their snapshots though replicas were left. Their leaders kept only 2 KB of log for followers, and they pass with 1 MB. A follower that is sent a snapshot gives up its cuts with its segments.

## Full disks
A full disk cleans all the time, so its replicas let go of a cut at once, and `disks_that_are_full_give_a_backup` is expected to fail. Disks that were 44% full lost a cut too, when all their pages were rewritten before it was read.
A trial let each cut keep a quarter of the reserve. The test then passed, but three of five replicas still let go, and one disk became overfull. It was not taken. Cleaning should instead pass over the segments that a cut keeps, since it frees nothing there.
