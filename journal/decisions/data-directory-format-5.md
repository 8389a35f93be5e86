# The data directory's format 5

2027-01-02 · replication and disks · current

**Why.** `log/FLUSHED` now says which files the log begins with ([disk-4](../bugs/disk-4-lost-file-or-bad-page.md)), and a trim stores its index ([disk-2](../bugs/disk-2-trimmed-entries-come-back.md)). An older build
would keep neither true, and the next start of this one would take its purges for lost files.

**The conversion.** A start replaces `identity` first, by a rename, so that older builds refuse the directory from then on. The log knows format 4 by a `FLUSHED` with nothing after its first 40 bytes, so a crash in between only repeats
the rest:

- Files before the last gap in the numbers are removed. Format 4 never read them, and left nothing to tell them from those before a lost file.
- A last file that has no batch of its own is removed. So a directory in which [disk-1](../bugs/disk-1-no-space-then-kill.md) was waiting for a kill opens with everything in it.
- `FLUSHED` gets its new part.

Entries, states, manifests and segments are as they were.

**Test.** `a_directory_of_format_4_is_converted_with_all_that_its_kills_and_full_disks_left` and `a_conversion_keeps_the_files_that_the_record_of_flushes_has_not_heard_of`.
By hand, five nodes of f884216 ran a busy shard and four idle ones for 80 s, had no space for a second, and were killed. This build then served everything, with no replica stale and nothing set aside, and f884216 refused the
converted directory.

**Cost.** There is no way back but a backup. The conversion writes one small file, so it needs a disk that is not quite full.

**Attempts that failed.** At first only a blank last file was removed. In the run by hand one node still set its log aside, because its last file was a reused one, full of old batches.

## A second opinion

Three nodes of f884216 ran under load, mostly had a moment without space, and were killed or lost power. Their conversion was then cut off three times by a power loss at a random call. In 16 such runs nothing was
lost or set aside, half of them before the changes below.

Reading found two narrow ways in which a power loss could have a sound log set aside:

- `FLUSHED` gets its new length and not its new bytes. Zeros there now count as format 4. `a_conversion_is_repeated_if_a_power_loss_has_left_only_the_length_of_its_record` failed before.
- The unused last file comes back, while the record is already of format 5. The directory is now flushed in between. That has no test of its own.
