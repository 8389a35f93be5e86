# backup-5: a wrong clock made an older backup the newest

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A node whose clock was half an hour ahead dated a backup. A restore of the directory then preferred it to a later one (`backup_dated_by_one_clock`).

## Cause

The date came from one node's `hello`, and dates alone ordered a place's backups. A clock that was behind hid a new backup in the same way.

## Fix

Backups are ordered by [era and stamp](../decisions/the-order-of-backups.md). Dates serve only `--at` and the age of a series, and come from the shard that makes the cut.

## Test

`places::a_backup_that_is_dated_ahead_does_not_pass_for_the_newest` of the command's tests, which failed before the fix. `series/tests.rs` has clocks that are behind, commands that overlap, old disks and old names.
Its test of a date in the far future demanded a refusal, and now demands the right backup.

## Cost

New files have longer names. The header of each file with an old name is read whenever its place is used.
