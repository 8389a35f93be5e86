# place-2: a restore in place recorded facts again

2027-01-09 · backups · current

**Who found it.** A model, by reading the code of restores.

**How it showed.** A timer's fact was in its feed twice.

**Cause.** Facts go by the shard's spool, and not through the code that holds a repeat's follow-ups.

**Fix.** A repeat in place sends each fact as a follow-up of its own, which is held as a dead letter. Dropping it was rejected, since a mark says only that the work may have run. A whole world's feeds go back with it, so its facts are recorded.

**Tests.** `repeats::a_fact_is_recorded_again_only_if_the_operator_insists`, which failed before.

**Cost.** Such facts count against their context's limits of follow-ups and dead letters.
