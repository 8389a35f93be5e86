# advice-1: `status` had no advice after too many were declared lost, or during a stuck founding

2027-01-02 · salvage and lost nodes · current

**How it showed.** `cluster_no_advice_after_three_lost` (P103). For a node that was destroyed during `init`, the advice was `loom lost`, which does not help, and then there was none.

**Cause.** Advice was given only for nodes that are down and not lost, and for shards whose nodes are all up.

**Fix.** A shard without a leader whose absent nodes are all declared lost gets the advice to bring them back, or else to start empty ones and salvage. A root shard that waits for its first election names
the nodes that it lacks, and says to start them again, empty if need be.

**Tests.** The two in `lane/src/control/operator/status.rs`.

**Cost.** None.
