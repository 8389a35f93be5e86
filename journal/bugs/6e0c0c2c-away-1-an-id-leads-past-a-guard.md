# away-1: a context's id tells what its guard hides

2027-01-09 · access · current

**Who found it.** A model that tested the fixes to calls and clients, on real nodes.

**How it showed.** A player followed her hero once, and so got its id. After the hero had passed to another account, her guarded calls with that id were told each new address, and whether the hero was there. No handler ran.

**Cause.** The fix of link-6. `check_sought` answers before the guard is asked. That takes the id for a secret, but everybody who once had access knows it.

**Fix.** For a player's guarded event, the id only rules namesakes out. If it names the context that has the address, or was the last to leave it, the guard decides as without an id. Otherwise the call gets the guard's refusal.

**Tests.** `strangers::a_contexts_id_leads_nobody_past_its_guard`, and `away_known_id_tells_what_a_guard_hides` on real nodes.

**Cost.** A rightful player's guarded call can't follow its context past a namesake. It gets `forbidden`.
