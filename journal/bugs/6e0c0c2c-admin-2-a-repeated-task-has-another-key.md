# admin-2: a repeated task had another key

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A timer that a restore in place fired again started its task again. `loom tasks retry --from /` ran it, and the provider saw two keys for one charge.

**Cause.** The key comes from the event's time and seed, which differ in the repeat. The task is parked, but a retry treats it as any other, which is safe only with the same key.

**Fix.** A task that a repeat starts is marked `may_be_applied`, and the node retries it only with `--even-if-applied`. A whole world's restore had the same fault, and did not even park the task, so [the rule for all pending work](../decisions/restores-in-place.md#one-rule-for-every-restore) covers that too. Giving the repeat its first key was rejected: a key comes from its event's time and seed, and a repeat may start other tasks than the first run did.

**Tests.** `repeats::a_task_that_is_started_again_runs_only_if_the_operator_insists`, which failed before, and the check `admin_repeated_task_has_another_key`.

**Cost.** After any restore, the tasks of overdue timers wait for an operator, also those that never ran.
