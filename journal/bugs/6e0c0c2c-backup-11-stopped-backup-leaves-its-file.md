# backup-11: a backup that was stopped left a hidden file

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. Each `loom backup FILE` that got SIGTERM left its partial file, with players' data (`backup_stopped_leaves_its_file`).

## Cause

Only `--to` removed what earlier commands had left.

## Fix

Both make their partial files in one way: locked while they are written, and removed by the next backup if nobody holds the lock. A handler for signals would not have covered SIGKILL or a loss of power.

## Test

`places::the_next_backup_removes_the_file_of_one_that_was_stopped` of the command's tests, which failed before the fix.

## Cost

Files named `.loom-backup-*`, which 6e0c0c2c left, must be removed by hand. It did not lock them, so they can't be told from those of a command that runs.
