# field-10: `--disk-mib` is ignored on a file system that reports no size

2027-01-10 · disks · fixed

**Who found it.** A model, on real processes.

**How it showed.** On a tmpfs without a limit, a node with `--disk-mib 64` let its files grow to 224 MiB, and refused nothing.

**The cause.** The node's space was unknown whenever the file system's was, although the budget was known.

**The fix.** The budget alone then gives the space. It costs nothing.

**Tests.** `a_budget_holds_on_a_file_system_that_reports_no_size`, and `disk_budget_is_ignored_without_a_size`.
