# restore-2: a restored timer lost an argument that was retired since

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A timer was to repay 500 coins. After it had fired, its argument was renamed and the old name retired. Restored into that build, it ran without its coins (`restore_timer_with_retired_argument`).

## Cause

`retired` says that nothing which matters is pending on the day of the deploy. The restore took it to hold for the day of the backup too.

## Fix

The command notes which arguments the file's timers, follow-ups, dead letters and tasks have values for, and refuses a build that has retired one since. It names the argument and a context.
Going by the schemas alone would have refused every older backup, also those with nothing pending.

## Test

`restored_builds::a_timer_does_not_lose_an_argument_that_has_been_retired_since` of the command's tests, which failed before the fix.

## Cost

Such a backup needs the earlier build, or `--force-schema`.
