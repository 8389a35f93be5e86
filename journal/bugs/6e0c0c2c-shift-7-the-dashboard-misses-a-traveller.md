# shift-7: the dashboard calls a task dealt with that is still parked

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A pet went to another town while the dialog asked. The page said `ok`, and that the task had been dealt with before, or had no context. It stayed parked.

**Cause.** `settle` in `dashboard/src/data/setAside.ts` does not look for the task by its key, as the command does.

**Fix.** The node sends a retry or a discard on along the forwarding addresses, for any caller. Once those have expired, the dashboard says that the task was not found as it was listed, and no longer that it was dealt with.

**Tests.** `tasks::the_node_goes_after_a_traveller_and_gives_no_orphan_to_a_namesake_unasked`, `shift_dashboard_misses_a_traveller`.

**Cost.** A request for a task that is gone may ask up to 256 addresses.
