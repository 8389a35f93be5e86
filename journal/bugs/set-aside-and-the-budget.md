# What was set aside did not count against the budget

2027-01-02 · disks · current

**How it showed.** By reading, and then in a test. A node could take up to twice `--disk-mib`. And a store that was set aside at the start went on counting as that shard's, even after its removal.

**Cause.** `Usage` knew nothing of `set-aside`, and was measured before the start had moved files there.

**Fix.** `set-aside` is taken from `--disk-mib`, as it always was from the file system's free space. It is measured after the start, after a store is cleared, after a removal, and with each purge, so
that room which an operator makes there is noticed.

**Test.** `what_is_set_aside_counts_against_the_budget_once_and_until_it_is_removed`, which fails without the fix.

**Cost.** Availability. A node whose old and new files don't fit `--disk-mib` together now counts as full before it has been rebuilt. It needs a larger budget, or an operator who moves `set-aside` elsewhere.

**A second opinion.** The change was read and its test was run, and nothing was found. No other experiment was aimed at it.
