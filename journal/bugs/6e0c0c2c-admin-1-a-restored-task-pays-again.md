# admin-1: a restored task paid the outside again

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After a restore in place and `loom tasks retry`, a task's `#[on_finished]` sent its 7 coins out of the subtree a second time. No dead letter was held.

**Cause.** `import_task` gives a task no `Replay`, as timers and follow-ups get. The event that finishes it counts as new.

**Fix.** By [the rule for all pending work](../decisions/restores-in-place.md#one-rule-for-every-restore), a restored task has a mark, which the event of its result takes. A task that the deletion left as an orphan had not ended, and gets none.

**Tests.** `repeats::the_result_of_a_task_that_has_ended_does_not_reach_the_outside_again`, which failed before, and the check `admin_restored_task_pays_again`.

**Cost.** A marked task's cell is longer by the mark.
