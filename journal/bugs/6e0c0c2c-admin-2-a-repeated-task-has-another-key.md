# admin-2: a repeated task had another key

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A timer that a restore in place fired again started its task again. `loom tasks retry --from /` ran it, and the provider saw two keys for one charge.

**Cause.** The key comes from the event's time and seed, which differ in the repeat. The task is parked, but a retry treats it as any other, which is safe only with the same key.

**Fix.** Not fixed yet.

**Tests.** `admin_repeated_task_has_another_key`, expected to fail.

**Cost.** None yet.
