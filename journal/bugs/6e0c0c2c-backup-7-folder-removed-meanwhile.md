# backup-7: a backup succeeded though its series had been removed

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. An old folder was removed, as the manual allows, while a backup was joining it. The command reported success, and the place could not be restored (`backup_folder_removed_meanwhile`).

## Cause

The files that a backup needs were listed once, before it was taken. Adding it made the folder again.

## Fix

The place is listed again before the file is added, and after. Each needed file must be there with the length and time that it had before it was read, and so must the new one. Otherwise the command takes a whole backup.
A lock was no option, since `rm` and a bucket's rules honour none.

## Test

`places::a_backup_whose_series_is_removed_meanwhile_can_be_restored` of the command's tests, which failed before the fix.

## Cost

Two more listings for each backup. A removal during the upload itself leaves one useless file, beside the whole backup that follows it.
