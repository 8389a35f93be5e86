# tables-3: a subtree was restored before its shared tables

2027-01-09 · backups · current

**Who found it.** A model, by reading the code of restores.

**How it showed.** A region was restored into a cluster that had published no tables, and nothing was said. Its overdue timers would read every table as empty.

**Cause.** A subtree's restore writes nothing to the root, and did not know that its contexts had had tables.

**Fix.** A backup notes whether its shard had tables in effect. If so, and no event has published any in the cluster, the restore says so and asks. Having the readers wait was rejected, since a cluster may never publish. Backups of earlier releases have no such note.

**Tests.** `repeats::a_subtree_comes_before_the_shared_tables_only_if_the_operator_agrees`.

**Cost.** A script that restores such a subtree into an empty cluster needs `--yes`.
