# A restored follow-up was applied again once its floor had been swept

## How it showed

Found by reading. A backup can have a follow-up at its sender, and at its receiver only the floor which says that it has been applied. In a cluster that had been up for a retry window, the sweep
forgot that floor before the sender was woken, and the follow-up ran again.

## Cause

The floor kept the date that it had in the backup.

## Fix

A restored record of follow-ups is dated by the call that imports it. So it lasts for a retry window from then. A restore that takes longer than that, in a cluster that has been up as long, can still lose it.

## Test

`a_follow_up_that_was_applied_before_its_backup_is_not_applied_again_by_a_cluster_that_has_been_up_for_long` in `crates/runtime/tests/api/restores.rs`. It fails without the fix.

## Cost

One more small write for each such record.
