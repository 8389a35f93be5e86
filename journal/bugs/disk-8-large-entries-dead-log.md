# disk-8: Large entries filled the disk with log that was never purged

2027-01-02 · disks · current

## How it showed

One value of 6 MB was replaced again and again, with a budget of 128 MiB. After a dozen writes the node stopped serving for good.

## Cause

The engine measures the log as the number of files times their intended size, but a file is as long as its last batch makes it. With 16 files or fewer it purged nothing. And `Usage` took
so many files, whatever their size, for ones that can't be given back.

## Fix

`Log::purge` decides by the files' real lengths, and the engine's own threshold is one file. The spare files are bounded by their real lengths too ([disk-6](disk-6-kill-leaks-log.md)), so reuse stays on for
every budget. `Usage` is told in bytes what an empty log keeps.

## Test

`a_few_large_entries_are_purged_like_many_small_ones`, which fails without the fix.

`disk_full_of_dead_log` stopped after 12 writes, with 99 of 128 MiB in the log. Now all 40 are answered, and the log takes 35 MiB.

## Cost

None is known.

## A second opinion

The reproduction passes, but it ends too soon. With two lanes and 128 MiB, the same value of 6 MB still stopped the cluster: after 70 writes at one node, and after 46 at three, with no answer for 40 s.
Dead copies took up to 17 MiB, because the engine counts them and does not weigh them. And the spare files counted as log, though nothing would remove them.

Now a lane that asks for room also has the log shrunk: `Log::shrink` removes the spares, and has the engine copy its live copies anew. Both runs then answer all of 200 writes.
`copies_of_large_entries_are_purged_beside_many_small_ones_that_live_on` failed before. The test of `usage.rs` asserts the same figures as it did.

It costs up to a tenth of the page stores' thread, only while the disk is full or the log takes over a quarter of it, and checkpoints wait for each copy. It needs the engine's feature `internals`, whose call panics
if a write fails. That is caught and the log is recovered, but a file system that is really full can put such a panic into the node's own log.
