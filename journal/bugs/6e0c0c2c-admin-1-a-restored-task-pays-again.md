# admin-1: a restored task paid the outside again

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After a restore in place and `loom tasks retry`, a task's `#[on_finished]` sent its 7 coins out of the subtree a second time. No dead letter was held.

**Cause.** `import_task` gives a task no `Replay`, as timers and follow-ups get. The event that finishes it counts as new.

**Fix.** Not fixed yet.

**Tests.** `admin_restored_task_pays_again`, expected to fail.

**Cost.** None yet.
