# flaky-2: a test's removal of a directory raced with the storage

2027-01-10 · tests · current

**Who found it.** CI.

**How it showed.** `no_write_counts_once_a_file_is_lost` failed with `IsADirectory`, in 1 of 41 runs on a busy machine.

**Cause.** The test was wrong. `remove_dir_all` takes the files of the log one by one. The storage, which looks every millisecond in this test, put one back before the directory went. The removal then failed, and its fallback for files hid why.

The storage is right. It can't tell a job that removes old "log files" from the start of a removal of everything. It puts a file back only while the directory is the one that it opened, and never makes a directory again.

**Fix.** The test removes again while the directory is not empty. Its cases and assertions are unchanged.

The fixed sleeps of that file were read too. A late first look of the watcher changes which code notices a loss, and no verdict.

**Tests.** `crates/storage/tests/vanishing.rs`.

**Cost.** None.
