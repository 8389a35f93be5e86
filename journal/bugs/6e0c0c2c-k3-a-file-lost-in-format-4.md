# K3: a log of format 4 that had lost a file is taken for whole

2027-01-09 · disks · current

**Who found it.** A model that tested [disk-4](disk-4-lost-file-or-bad-page.md).

**How it showed.** Such a log is converted without a word.

**Cause.** Format 4 did not record with which file its log begins.

**Fix.** None is possible. Take a replica whose older state has been copied to the rewrite queue. In one run it writes once more, into the oldest file, and that file is lost. In the other it writes nothing, and the file is purged.
Nothing that is left tells the two apart, and the second must open. Refusing every gap would refuse the files that format 4 kept for reuse, and would still miss this case.
Other cases are noticed later: a replica whose entries don't join its checkpoint is damaged, and one that is short of its rollback guard is stale.

**Tests.** `a_file_that_was_lost_before_the_conversion_is_missed` is still expected to fail.

**Cost.** None.

**Since.** It is [a stated limit](../../docs/guarantees.md#old-disks-that-nothing-can-expose). `a_lost_file_passes_for_a_purged_one_only_in_format_4_and_only_if_it_was_not_the_newest` has replaced that test, and passes.
