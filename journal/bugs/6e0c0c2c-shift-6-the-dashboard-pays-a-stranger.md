# shift-6: the dashboard gives a deleted context's task to a namesake

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A pet with a parked purchase was deleted, and another took its name. The dialog called the retry of the whole page safe, and the new pet got 500 coins.

**Cause.** `dashboard/src/views/SetAside.tsx` sends every listed id, orphans' too. The fix of ops-4 reached only the command.

**Fix.** The node retries an orphan only if the request has `even_if_orphaned`. The command sends that for named ids, and the dashboard for a single row, after a warning. Its retry of a page leaves out orphans and what may have been applied. It shows that mark, and says how far it came if a request is refused.

**Tests.** `tasks::the_node_goes_after_a_traveller_and_gives_no_orphan_to_a_namesake_unasked`, `shift_dashboard_pays_a_stranger`.

**Cost.** A script that retries orphans over HTTP must add the field.
