# shift-7: the dashboard calls a task dealt with that is still parked

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A pet went to another town while the dialog asked. The page said `ok`, and that the task had been dealt with before, or had no context. It stayed parked.

**Cause.** `settle` in `dashboard/src/data/setAside.ts` does not look for the task by its key, as the command does.

**Fix.** None has been tried. The bug is open.

**Tests.** `shift_dashboard_misses_a_traveller`, expected to fail.

**Cost.** None yet.
