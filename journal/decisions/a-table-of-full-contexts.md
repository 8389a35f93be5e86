# A table of the contexts that are near a limit

2027-01-10 · operations · current

**Problem.** A leader knew only of resident pages that they were near a limit. After a restart or a failover the alert ended, as if cured. Writing the tests showed the same after a change of owner, and after a move that brought a large page beneath its top. By reading, an eviction did it too.

**Options.** Only the last was built.

| option | verdict |
| --- | --- |
| Log the figures once a second, at the review | A crash within that second loses a context that has just filled, or names one that was just emptied, for good. |
| Keep the figures in a cell of the context's page | They would move with it, but backups, rescues and vacancies would each need a rule for that cell. |
| **Log only the paths, when a batch is sealed, and let a new leader load those pages** | The table changes with the pages, so no crash parts them. The figures always come from a page. |

A new leader loads one such page at a time, [aside](large-pages-built-aside.md), and keeps its figures after an eviction. A move's target enters a page that it does not build if one of its counters is near a limit, or if over 8 MiB of it have come.

**Cost.** A shard without a large page pays one test for each batch. Otherwise it pays a few look-ups for each watched page. Nearly full contexts are loaded after each failover, used or not. Neither was measured.
Data of an earlier format has no such table, so there a context is entered when it is first used.

**Tests.** The simulator's `nearly_full` scripts, all three of which failed before.
