# disk-8: Large entries filled the disk with log that was never purged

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

None is known. The engine still judges the garbage among its copies by their number and not their size, so a few large dead copies may wait beside many small live ones.
