# stress-10: `loom tasks retry --from` retried no large tasks

2027-01-09 · tasks · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A thousand tasks of 70 KB stayed parked, and the command named `EVENT_BYTES`.

**Cause.** One event rewrote them all.

**Fix.** The command halves a request that passes that limit. A request of the API stays all or nothing.

**Tests.** `tasks::parked_tasks_that_are_too_large_for_one_event_are_all_retried`, and `stress_retry_of_large_tasks`.

**Cost.** A few failed events.
