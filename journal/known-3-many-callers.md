# known-3: many callers together had no bound

**How it showed.** In `known_records_of_many_subjects`, players who never acknowledge, each within his bound, filled the disk and so stopped the server's writes. Views and tasks were found by reading.

**Cause.** Each bound was for one subject, view or context.

**Fix.** Each has [a sum](../docs/budgets.md#many-users) now, and the largest users make way.

- **Records** may never be forgotten early, nor **tasks** dropped. A plain total would let the first few take it all, and then refuse everybody. So would a share of what is free, which the first hundred
  or so use up, one after another. Instead the bound for one user halves in even steps as the second half of the room fills (`engine/src/fair_share.rs`). To bring it down to a size takes a number of users
  that is inversely proportional to that size.
- The sum of the players' accounts is not logged, so no format changes. A new leader reads one more of the 256 pages of accounts for each call of a player.
- A call that would start a task beyond its context's share is undone with `overloaded`, also from another shard. It is not rejected, since an event's answer must not depend on where its contexts live.
- **Views** can be dropped. Each one's size is split among its viewers, and those go first whose least viewer uses most.

**Tests.** `many_players_together_are_bounded_and_the_largest_are_refused_first`, `a_shards_tasks_are_bounded_and_the_contexts_with_most_are_refused_first`, and `when_views_take_too_much_memory_those_of_the_largest_user_end`.

**Cost.** On a small disk a player's bound can be below `--player-records-mib`. With little memory, calls can't bring a context to its 100,000 tasks. Speed was not measured.

**What remains.** Servers' records have no sum, and tasks that timers, follow-ups and other tasks start are counted but never refused. Moves are not refused for either. A player whose bound has shrunk
to under a sixteenth frees records only at the home of the call that carries his `ack`. A view's size is an estimate, and the shards' side of its streams is not counted. Deleting a subtree still copies it.
