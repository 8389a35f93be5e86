# One backup, one stamp

2027-01-08 · backups · current

## The problem
A large world was to be backed up region by region, since one backup read a chunk at a time and started over at any failover. Such files have different stamps, so a payment between two
regions could come back at both ends or at neither (restore-5). Also, `loom backup - | gzip` exited with 0 and left the backup in a file named `-`.

## The design
**All shards are read at once, one chunk at a time each.** A prototype that read all subtrees at once was twice as fast as one reader with 2 ms between nodes, but took twice as long where a shard had two regions.
A snapshot cached one listing of 8,192 keys, which two readers took from each other. Each piece now has its own listing. The prototype also missed that a piece named those beneath it only at its *end*,
so nothing ran beside the root's piece. They now come with its first chunk, with their shards.

**`--without` is gone,** and `restore --context` cuts a subtree out of a world's file. A file cut down by paths alone differs from a subtree's backup in two ways:
- The dates before which calls have expired are stored at the root of each piece, which may be an owner. Without them, an old retry could be applied again. They are taken along.
- It has retry records of senders outside the subtree. The import now drops those, as the export does.

**The root keeps the source of each restored subtree.** A restore adds its own and gets all others in one event, so of two that run at once the later sees the earlier.

| the new file, beside a subtree of another stamp that still exists | what happens | why |
| --- | --- | --- |
| is of this very cluster | restored | It undoes a deletion. |
| is of the same other cluster, is older, and lies within that subtree | restored | It undoes a deletion after a disaster. |
| is of the same other cluster otherwise | refused | That is restore-5. |
| names no cluster (0.1.0), or another one | restored once the operator has agreed | It may be all that is left, or two worlds are being merged. |

A first draft kept one stamp for each origin. That would have refused, for good, a test cluster's weekly copy of a region.

**A destination** that is no plain file is written through, from a temporary file, since a backup may have to start over. Links are followed. Other commands exit with 0 at a broken pipe, and so would this one have.

## Tests
`destinations.rs`, `subtrees::regions_are_taken_out_of_a_world` and `subtrees::a_cluster_is_not_put_together_from_two_stamps` of the command's tests. The last replaces the expected failure of restore-5, whose two files are now refused.
Six tests of overlapping restores used two stamps of one cluster. They take their second file from another cluster, and assert what they did. Those of `--without` use a file that the old command wrote.

## An attempt to break it
A model that wrote none of this read it and tried it on real nodes. Four things broke, and each has a test that failed before its fix.
- **The command of 0.1.0 made useless files.** A node ignored its `--without`, so it exited with 0 and left a file that no restore takes. A nightly job would have gone on so after an upgrade. The node now refuses.
- **`loom backup - >FILE 2>&1`** put the closing message into the file, and exited with 0. That message is now left out.
- **`loom restore -`** opened `/dev/stdin` by name, which fails for a socket. It now reads the input that it was given.
- **Only one deletion could be undone after a disaster.** The older file's stamp then refused every other file, the world's own included. Such a restore now leaves no source of its own.

These held: nine values of several chunks each, on three levels and three nodes, restored whole, by halls and by lots; and payments on their way between regions that were cut out of one file, in both orders.
That expiry dates come along is tested only on parts, not with a real retry. By reading, a restored subtree that has since changed owner counts as gone, so another stamp is no longer refused beside it.

The port of `a_world_comes_back_region_by_region` had dropped three checks: follow-ups that cross the cut, a root restored before or after its regions, and that root's second restore. Two new tests have them.
The other ported tests are as strict as before.

## A subtree that has left its address
A restored subtree that was no longer at its address kept no other stamp out, though it might only have changed owner. The command now asks in that case.
