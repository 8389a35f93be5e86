# link-4: a task's pause was forgotten at a move or a change of owner

2027-01-09 · tasks · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Each try returned `Retry::after` ten minutes. Five changes of owner, or five moves, brought five more tries in five seconds (N97). The manual says only that a failover or a move restarts the backoff.

**Cause.** The pause is only in the leader's memory, under the context's path.

**Fix.** Not fixed yet.

**Tests.** `link_pause_ends_at_a_change_of_owner` and `link_pause_ends_at_a_move`, expected to fail.
