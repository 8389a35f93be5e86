# gate-2: the simulator's check of stages asked for more than the manual

2027-01-09 · tests · current

**Who found it.** A model, when it gave the scripts `becoming_findable` their small caches back.

**How it showed.** `stages` failed: a call of 18 ms had no stages. The script sends 600 calls at a time.

**Cause.** The check wanted stages for every slow call. A lane explains only some if thousands a second are slow, as the manual says.

**Fix.** The check excuses a lane that has answered over 2,000 slow calls within the last second. Stages that are given must still add up.

**Tests.** `becoming_findable::no_context_is_denied_amid_failovers_moves_and_changes_of_owner`.

**Cost.** None.
