# twin-16: a large retry of dead letters counts too few

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A retry of 28 dead letters of 1 MB each answered that it had found 11.

**Cause.** `apply_remedy` in `crates/engine/src/background/mod.rs` stopped with `unavailable` once the log's batch was full, and kept what it had done. The node repeated the operation, which counted only the rest.

**Fix.** A shard that has dealt with some letters answers with their count, and says that it is unfinished. The node calls again for the rest, and adds the counts up. Each call has a `seq` of its own, so the shard remembers each answer, as it did the only one. Discards take the same path.

**Tests.** `twin_large_retry_is_miscounted`, which runs nightly.

**Cost.** One retry record for each batch of such a retry.
