# A restored follow-up was applied again once its floor had been swept

2027-01-02 · backup and restore · current

## How it showed

Found by reading. A backup can have a follow-up at its sender, and at its receiver only the floor which says that it has been applied. In a cluster that had been up for a retry window, the sweep
forgot that floor before the sender was woken, and the follow-up ran again.

## Cause

The floor kept the date that it had in the backup.

## Fix

The head of a restored record of follow-ups, which its client's name gives away, is never forgotten.

It was first dated by the call that imports it, so that it lasted for a retry window from then. A longer restore still lost it. To count from the restore's end would not do either, since nothing bounds how long a sender's shard may
be down, or its follow-up postponed.

## Test

`a_follow_up_that_was_applied_before_its_backup_is_not_applied_again_however_long_the_restore_takes` in `crates/runtime/tests/api/restores.rs`, with an hour between the import and the waking.

## Cost

One small cell stays for good for each pair of contexts that had such a record in the backup, and goes into later backups.

## A second opinion

By reading, such heads grow only with each restore, and not with time or load. They expire no good call: new follow-ups have names without a `~`, and a head that stays adds nothing to the expired dates.
The test's hour in place of nine minutes is stricter.
