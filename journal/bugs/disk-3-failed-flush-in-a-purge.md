# disk-3: A failed flush in a purge was ignored, and committed data later vanished

2027-01-02 · disks · current

## How it showed

One flush of a `.rewrite` file failed, and the node went on. After a later power cut, one of its two replicas was gone without a word.

## Cause

`Log::purge` only logged the failure. The kernel had dropped the pages, so the next purge appended behind a hole and removed the only good copy. Recovery then cut the file at the hole.

## Fix

The two rules of [disk-1](disk-1-no-space-then-kill.md). A copy is flushed before the engine refers to it, so no read meets the hole and takes it for damage. After the failure
nothing more is written or removed until the files have been recovered from the disk itself. Since only one batch is ever unflushed, the engine's check of a file's last batch is enough,
after a power loss too.

## Test

`log::failure_tests`, whose failed flushes drop the bytes that they were to write. With the failure of a copy's flush ignored again, it fails with "the log was taken for damaged".

In `disk_copy_is_not_flushed` the checking model saw 1 of 2 replicas come back. (Our own run of the old build was too slow for the check's set-up.) Now 2 of 2 do, with all writes.

## Cost

That of disk-1.

## A second opinion

It held. `disk_copy_is_not_flushed` passes, and so do the runs with failing calls that [disk-1](disk-1-no-space-then-kill.md#a-second-opinion) lists.
