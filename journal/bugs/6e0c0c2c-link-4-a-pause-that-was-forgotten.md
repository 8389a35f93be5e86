# link-4: a task's pause was forgotten at a move or a change of owner

2027-01-09 · tasks · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Each try returned `Retry::after` ten minutes. Five changes of owner, or five moves, brought five more tries in five seconds (N97). The manual says only that a failover or a move restarts the backoff.

**Cause.** The pause is only in the leader's memory, under the context's path.

**Fix.** A pause that a try asks for is stored in the task's cell, with its end and its length. A wrong clock can't make more than that length remain.

**Tests.** `the_pause_that_a_try_asks_for_outlasts_changes_of_owner`, `link_pause_ends_at_a_change_of_owner` and `link_pause_ends_at_a_move`.

**Cost.** One write of the cell for each `Retry::after`. A try that is still running when its context leaves is overlapped by the next, as before.
