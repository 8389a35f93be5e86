# A series of backups trusted its files and its dates

2027-01-08 · backups · current

A second reading of [series of backups](../decisions/series-of-backups.md) found these faults. Each has a test in `crates/cli/src/backup/series/tests.rs`, which failed first.

| fault | fix |
| --- | --- |
| A backup named parts by their places in earlier files. With damaged digests, or one file copied over another, a restore loaded other parts and called them whole. | Each run of such parts has a CRC-32. Digests have a checksum that covers their backup's name and length. |
| A backup never looked at the files that it relied on. After one was damaged, up to a week of backups succeeded and could not be restored. | A directory's earlier files are read first. A damaged one is passed over, with a warning. |
| `humantime` reads `19:30:00.000+02:00` as UTC, so `--at` could choose a backup from after the accident. | `chrono` reads the time. |
| Two backups of one millisecond had one name. In a directory the second failed, and in a bucket it would replace the first. | Names end in a random number. |
| One lost file spoilt all later backups, even those that took nothing from it. | A file's error counts only once a part of it is needed. |
| A backup that a wrong clock had dated in the future was the newest for good. | A restore asks for `--at`, and new backups ignore that file. |
| A backup every five minutes makes 2,016 files a week, and a restore holds all of them open. | A series ends at 200. |
| A killed command left its partial file beside the folders, with data that removing them did not erase. | The writer locks the file, and the next backup removes those without a lock. |

`restore` and `inspect` also showed a backup's time without its milliseconds. Given to `--at`, that time chose the backup before.

A bucket's earlier files are not read, since each backup would then download up to twice the world. `restore --check` reads them.
