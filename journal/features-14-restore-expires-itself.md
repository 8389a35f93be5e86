# features-14: a restore expired its own calls

## How it showed

A cluster whose clock was ahead was backed up, and restored at a time whose calls it had forgotten.

| reproduction | before | after |
| --- | --- | --- |
| `features_restore_expires_itself` | fails: error: the restore stopped halfway, so start it again in a new cluster: refused (expired): the event was first sent longer ago than the retry window; its timer sleeps | fails: Restored / with 2 contexts, as of 2027-01-02T04:38:28Z.; its timer sleeps |

The restore now ends, and the check still fails, because it waits only 10 s for the timer. That timer was set by the clock that was 25 s ahead, and is not due
until then. With a wait of 40 s the check passes, after 22.7 s. Firing it sooner would break the promise that no timer is early.

## Cause

The first `IMPORT` adds the backup's expired dates to the shard's. They covered the present, and so the restore's later calls.

## Fix

An operator's `loom.restore.*` and `loom.enlist` are not held to the expired dates. They still expire by their age, so a duplicate can't outlive its record unless this cluster's clocks go back by the time that
it is late, which is a whole window. Other calls with those dates are still refused, which is the rest of features-14.

## Test

`a_restore_goes_on_when_its_backup_expires_the_present` in `crates/engine/src/records/tests.rs`. It fails without the fix.

## Cost

None.

## A second opinion

The check was wrong: it asked for a timer up to 15 s before it was due. It now waits until the old cluster's clock would have reached the time of the backup, and the same 10 s from then.
Its control is unchanged. It passes with the fix, and at f884216 it still fails, with "the restore stopped halfway … refused (expired) …; its timer sleeps".
