# rerun-1: an event claimed ranges of pages that had left memory

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes, while it tested the fix of [types-13](6e0c0c2c-types-13-draining-a-queue.md).

**How it showed.** An event read the last entry of 300 contexts that did not fit in memory together, and then waited for a lock. Its node panicked, and so did the next leader.

**Cause.** That fix keeps the ranges of a run apart from its other accesses. When a run let pages go, it forgot only those others.

**Fix.** It forgets the ranges too.

**Tests.** `a_waiting_event_claims_no_range_of_a_page_that_it_has_let_go` in the engine, and `rerun_ranges_of_passing_pages` on real nodes.

**Cost.** None.
