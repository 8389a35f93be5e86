# core-5: an audit starved while large contexts were written

2027-01-09 · events · current

**Who found it.** A model that tested real nodes, and had written none of the code.

**How it showed.** Two contexts of 70 MB got small writes, on nodes of 512 MiB. An audit of both had no outcome in 20 s.

**Cause.** A snapshot's copy of a page counted with all its bytes, and a snapshot over its bound was dropped at every try. But a large page shares its rows with its copy, so hardly any of that memory was in use.

**Fix.** Only the rows that a copy no longer shares count. The audit takes 0.5 s.

**Tests.** `a_snapshot_outlasts_small_writes_to_a_context_that_is_larger_than_its_memory`, and the check `core_audit_starves`.

**Cost.** Each tick compares the rows of the large pages that snapshots have copied.
