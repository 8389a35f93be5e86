# K54: full disks gave no backup

2027-01-09 · backups · current

## How it showed
The model that built logged cuts found it in the simulator, and left a test that was expected to fail.

## Cause
A full disk cleans all the time, and a replica that is short of room lets go of a cut as soon as one of its segments has been cleaned.

## Fix
While a leader has a cut that began on disks short of room, it cleans none of that cut's segments. That ends below half of the reserve, and a renewal takes them all the same.

A cut that a backup has claimed now lasts until the disk is full, even if it is unread. A script lost one at 69%, in a moment when the log was long. A cut that began with ample room is still given up if rewriting fills the disk. Events would otherwise be refused for a backup, and `a_cut_keeps_segments_that_have_been_cleaned_until_events_need_the_room` forbids that.

## Test
`backups::disks_that_are_full_give_a_backup`, which is no longer expected to fail.

## Cost
On such disks a deletion frees its room only after the backup.
