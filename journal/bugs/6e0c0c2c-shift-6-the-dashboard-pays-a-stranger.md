# shift-6: the dashboard gives a deleted context's task to a namesake

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A pet with a parked purchase was deleted, and another took its name. The dialog called the retry of the whole page safe, and the new pet got 500 coins.

**Cause.** `dashboard/src/views/SetAside.tsx` sends every listed id, orphans' too. The fix of ops-4 reached only the command.

**Fix.** None has been tried. The bug is open.

**Tests.** `shift_dashboard_pays_a_stranger`, expected to fail.

**Cost.** None yet.
