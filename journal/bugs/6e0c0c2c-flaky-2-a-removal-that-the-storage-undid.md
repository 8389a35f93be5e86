# flaky-2: three races in the tests of vanishing files

2027-01-10 · tests · current

**Who found it.** CI found the first. A model found the others, by repeating the tests on a busy machine.

**How it showed, and why.**

1. `no_write_counts_once_a_file_is_lost` failed with `IsADirectory`, in 1 of 41 runs. `remove_dir_all` takes the files of the log one by one, and the storage put one back before the directory went. The removal then failed, and its fallback for files hid why.
2. `a_write_counts_only_once_its_file_has_been_put_back` got `Stalled`, in 58 of 239 runs. A log's first write asks for a purge. On a busy machine that ran only after the first file had been put back, so it opened the log anew while the test took the file again. Twice in a hundred runs the file was replaced just then, and the assertion that flushes go forward stopped the log.
3. `a_file_of_the_log_is_put_back` got `Stalled`, in 23 of some 270 runs, and only beside `another_program_inherits_no_file`. Until its `exec`, that test's child holds the engine's lock on every open log, so a log that was opened anew found itself locked. The storage tries again after 250 ms.

The tests were wrong each time. The storage can't tell a job that removes old "log files" from the start of a removal of everything, so it puts a file back while the directory is the one that it opened. For the milliseconds in which it opens the log anew it holds no file, as during a restart, and a file that is taken then is lost to that node. It confirmed no write in any of these runs that it should not have.

**Fix.** The removal is repeated while the directory is not empty. The tests wait for the first purge, which the storage now counts. The test that starts a child has a program to itself. All cases and assertions are unchanged.

**A wrong guess.** The fixed sleeps looked guilty. A late first look of the watcher only changes which code notices a loss.

**Tests.** `crates/storage/tests/vanishing.rs` and `inheritance.rs`. Afterwards the second and third passed 154 runs of 154 on the same cores.

**Cost.** One counter.
