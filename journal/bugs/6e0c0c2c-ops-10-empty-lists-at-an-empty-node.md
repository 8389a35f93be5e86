# ops-10: a node that had met nobody said that there were no dead letters

2027-01-09 · operations · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `ops_lists_at_an_empty_node`: `loom dead-letters` listed none, and `loom tasks retry --from /` retried none and succeeded.

**Cause.** Queries came before the test for a cluster. Such a node knows no shard, so none was missing. `rules`, `tree`, `find`, `waits` and the others did the same.

**Fix.** All of them get `not_founded`, and the command goes on to its next address.

**Tests.** `cut_off::commands_go_past_a_node_that_has_met_nobody`, which failed before.

**Cost.** A script that polls one of those before `init` must use `status`.
