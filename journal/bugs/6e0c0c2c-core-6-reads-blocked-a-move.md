# core-6: overlapping snapshot reads kept a context from moving

2027-01-09 · nodes, moves and balancing · current

**Who found it.** A model that tested real nodes, and had written none of the code.

**How it showed.** Eight clients audited without a pause, and a tiny context could not be moved.

**Cause.** A subtree is not frozen while a snapshot has it. Since a84c3a4b a move holds new reads off. But it gave up after 2 s, and let them in again, so longer reads still blocked it.

**Fix.** The move waits up to 8 s for the reads that are under way, and keeps no intents out meanwhile.

**Rejected.** A first version took the snapshots away after 0.8 s. A long audit would then starve among the moves of the balancer, or have to lock the world.

**Tests.** `long_reads_that_overlap_do_not_keep_a_context_from_moving`. The check `core_reads_block_move` has short reads, and passed before this change too.

**Cost.** New reads of the subtree wait for the longest that is under way. A read of over 10 s still has the move called off.
