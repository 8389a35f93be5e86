# disk-1: A moment without space, and a later kill, set the whole log aside

2027-01-02 · disks · current

This page also describes the design that mends disk-3 and disk-5, since all three have one cause.

## How it showed

Every disk had no space for a second. The cluster recovered and went on. After a later kill, all five nodes took their logs for damaged,
and the advice was to restore a backup.

## Cause

`raft-engine` recovers well from a crash, but it also goes on after a failed call, in ways that its own recovery can't follow. On ENOSPC it
created file N+1, failed to write the header, and went on in file N. That file kept its preallocated tail of zeros, which recovery allows only
in the last file.

## Fix

We no longer let the engine go on. `storage/src/log_files` keeps two rules.

- **A batch is flushed as it is written,** in both queues. So the engine's index refers only to what the disk has, and only the last batch of a queue can be torn.
- **After a failed call the files take no more changes.** A failure then leaves just what a crash at that step would. Reads go on, and the next write or purge
  closes the engine and recovers the files.

There is one exception. A batch of the append queue that could not be written is cut off again and retried, as before, so that a full disk does not cause four
recoveries a second. The engine is not told that the reason was space, so it begins no new file. The spare files are removed instead.

A start removes a last file that never got its header.

The finding proposed to refuse writes to a file once a later one exists. That mends this run, but other failures stay. By reading, a purge whose write fails has
already forgotten which replicas were removed, and a later one would bring them back.

## Test

`log::failure_tests` writes, trims and purges a small log, and makes each of its calls fail in turn: alone, four in a row, with only the calls that need space
failing, and with flushes that fail but have written. After the failure it starts from what a power loss would leave, and compares everything with a model.
`no_moment_without_space_loses_a_batch_or_passes_for_damage` fails with "the log was taken for damaged" when the engine is given the write's error as it was before.

| check | before | after |
| --- | --- | --- |
| `disk_no_space_then_kill` | 5 nodes set their logs aside | 0 did, and nothing was lost |
| `disk_errors_in_log` | failed in 3 of 3 for the checking model; passed in our one short run on a busy machine | passed in 6 of 6, with 332 failed calls and 166 power cuts |
| `disk_power_five`, `disk_power_one`, `disk_power_can_fail`, `disk_errors_in_pages` | passed | pass |

## Cost

A purge flushes after each batch of about 128 KiB, where it flushed after at most 512 KiB of one replica. That was not measured. A failed purge, truncation or new file now costs a
recovery of the log, during which writes wait and reads of old entries fail and are retried.

## Attempts that failed

The first version of the test failed calls only in unbroken runs, and did not notice when this fix was taken out. The bug needs a truncation and a flush to
succeed between two failed writes.

## A second opinion

It held.

- `disk_no_space_then_kill` passes. So do four more runs each of `disk_errors_in_log` (262 failed calls, 114 cuts), `disk_power_five` (57 cuts) and `disk_power_one` (142 cuts).
- Nodes ran under load on file systems in memory of 128 MiB, which another program filled to the last byte again and again. They were killed while full or just after, and also started while full.
  In 59 rounds at one node and 50 at three, nothing was lost or set aside.
- `purges_that_race_with_writes_change_nothing` is new. It purges on one thread while another appends, overwrites, trims, clears and removes at random, with failing writes at half of the seeds, and compares ten
  restarts with a model. Over 1,400 seeds found no difference. A purge that meets an overwritten or cleared log can trip an assertion of the engine. That is caught, and costs a recovery of the log.
