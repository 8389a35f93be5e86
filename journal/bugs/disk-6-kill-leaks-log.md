# disk-6: A kill leaked log files for good

2027-01-02 · disks · current

## How it showed

After two kills, with 3 MB live, the log took 2281 MiB.

## Cause

The engine kept purged files for reuse under their old names, and removed newer ones. The next start ignored all before that gap, and nobody removed them. One failed removal also made it
forget the rest of that purge's files.

## Fix

The engine no longer reuses or removes anything. It only tells `LogFiles` which files it has done with. After a purge, `remove_purged` flushes the record of the first live files
([disk-4](disk-4-lost-file-or-bad-page.md)), and then removes all earlier ones or renames them to `.spare`. It works from the directory's listing, so the next purge finishes what a failure has left. A start
does the same, and keeps no spares.

A file is kept as a spare only if its batches' checksums cover its number. The engine writes an older format into a file whose header a crash has taken, and that file's batches would be valid again.

## Test

`a_start_removes_the_purged_files_that_a_kill_has_left` waits for the purge that follows a start, puts back all or every other one of the purged files, and starts again. Without the fix, 4.6 MB
were left. `log::failure_tests` fails each rename and removal.

`disk_restart_leaks_log` found 2281 MiB for the checking model, and now finds 586 MiB.

## Cost

One more rename for each file that is used again, on the purge's thread. A start fails, and says why, if it can't remove a purged file.

## A second opinion

It held. `disk_restart_leaks_log` finds 553 MiB. After 50 rounds of full disks and kills, with 253 failed purges, no node's log took more than 7 MiB.
