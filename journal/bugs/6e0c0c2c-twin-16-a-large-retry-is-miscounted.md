# twin-16: a large retry of dead letters counts too few

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A retry of 28 dead letters of 1 MB each answered that it had found 11.

**Cause.** `apply_remedy` in `crates/engine/src/background/mod.rs` stops with `unavailable` once the log's batch is full, and keeps what it has done. The node repeats the operation, which counts only the rest.

**Fix.** Not fixed yet.

**Tests.** `twin_large_retry_is_miscounted`, expected to fail.

**Cost.** None yet.
