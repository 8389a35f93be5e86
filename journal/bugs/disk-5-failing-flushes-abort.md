# disk-5: Flushes that failed three times in a row aborted the node

2027-01-02 · disks · current

## How it showed

Every flush of one node failed for a second, and the process ended with SIGABRT.

## Cause

The engine panics when a flush fails, and the log then closed it. Each of its two queues flushes as it is dropped, so the second panicked while the first was unwinding.

## Fix

The engine never sees a flush fail. A batch's flush is part of its write, which can return an error ([disk-1](disk-1-no-space-then-kill.md)). If one of the engine's own flushes fails, the files
refuse the next change. That also covers a clean stop and a failed start, which close the engine too.

Every recovery now drops each queue's last file from the system's cache after flushing it. Before, a start believed cached pages that a failed flush had never written. That part is by reading, and has no test.

## Test

`log::failure_tests`. With the flush's error passed to the engine again, the test program aborts.

In `disk_flushes_fail_for_a_second` the node ended with -6. Now it runs, and catches up.

## Cost

A start reads up to two files of 32 MiB from the disk that it might have had in the cache.

## A second opinion

It held. `disk_flushes_fail_for_a_second` passes, and so do the runs with failing calls that [disk-1](disk-1-no-space-then-kill.md#a-second-opinion) lists.
