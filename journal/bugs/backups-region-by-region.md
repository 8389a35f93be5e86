# A backup region by region omitted the root, and doubled follow-ups

2027-01-02 · backup and restore · replaced by [One backup, one stamp](../decisions/one-backup-one-stamp.md)

## How it showed

Found by reading. The operator's guide advises backing up a large world region by region. No such file had the root's own state, and follow-ups between regions were applied twice, or rejected because their receiver had not been restored yet.

## Cause

A backup could only be of a whole subtree, and the root's is the whole world. Each file has its own stamp, so a follow-up can be pending in one and applied in another.

## Fix

`loom backup --without KIND` takes `/` without its children of that kind. The shards skip those pages by their keys, so it takes only as long as the rest is large. It also leaves out the root's
list of them, their senders' retry records, and the directory of names, which each restore fills for its own contexts. The files can be restored in any order.
A follow-up from one file to another becomes a dead letter, as [features-3](features-3-subtree-restored-in-place.md) describes.

The files still have different stamps. An event that spans two regions between their stamps is in only one, and if it has taken a context with a unique name from the earlier to the later, the second of those two
restores is refused. Only one snapshot of the whole world avoids that.

## Test

`a_world_comes_back_region_by_region` in `crates/cli/tests/commands/subtrees.rs`, in two orders. It fails without the fix, where there is no `--without`.

## Cost

The file's header may have one more field. Other files are as before.

## A second opinion

The guide still advised this, and said too little of its price. A payment or a context that passes between two files' stamps can be restored at both ends or at neither, and no dead letter
tells of it. That follows from the two stamps, and no restore can mend it. The guide now says so, and says when the procedure is sound.

## Why no restore can mend it (restore-5)

Back up town B, let Ada move from A to B, and back up A. Neither file has Ada's state, so no program can restore it: `an_event_that_spans_two_files_is_restored_in_both_or_in_neither` shows that, and is expected to fail.
Nor can a restore in general tell that it should refuse. If the event was a payment, the files are those of a world in which A just spent the coins. To refuse any two files with different stamps would also forbid
the restore of one subtree into a world that has gone on. One snapshot for all the files is the whole world's backup, which exists.
