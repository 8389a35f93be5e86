# K37: one player stopped node after node

2027-01-09 · security · current

**Who found it.** A model that read the code and the journal.

**How it showed.** A quarantine named one call. A player who had found a handler or an access rule that hangs or aborts could vary an argument, and stop another node each time.

**Cause.** Nothing counted against the caller.

**Fix.** The first poisoned call of a player leaves a mark at all nodes. The second poisons the player for a retry window: gateways answer `unavailable`, and shards reject what had been let in.

**Rejected.** Poisoning the player at once would shut out an innocent one for ten minutes after one accident.

**What is left.** Calls that reach several nodes before the first verdict still stop them all, and the count starts again after a retry window.

**Tests.** `handlers::a_player_stops_no_more_than_two_nodes_with_different_calls`.

**Cost.** While anything is poisoned, one more hash for each call of a player.
