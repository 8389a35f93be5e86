# away-1: a context's id tells what its guard hides

2027-01-09 · access · current

**Who found it.** A model that tested the fixes to calls and clients, on real nodes.

**How it showed.** A player followed her hero once, and so got its id. After the hero had passed to another account, her guarded calls with that id were told each new address, and whether the hero was there. No handler ran.

**Cause.** The fix of link-6. `check_sought` answers before the guard is asked. That takes the id for a secret, but everybody who once had access knows it.

**Fix.** Not tried yet. For a guarded event, the answer should depend on the guard at the end of the trail, as in `guard_absence`.

**Tests.** `away_known_id_tells_what_a_guard_hides`, expected to fail.
