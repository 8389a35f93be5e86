# known-3: many callers together had no bound

**How it showed.** In `known_records_of_many_subjects`, players who never acknowledge, each within his bound, filled the disk and so stopped the server's writes. Views and tasks were found by reading.

**Cause.** Each bound was for one subject, view or context.

**Fix.** Each has [a sum](../docs/budgets.md#many-users) now, and the largest users make way.

- **Records** may never be forgotten early, nor **tasks** dropped. A plain total would let the first few take it all, and then refuse everybody. So would a share of what is free, which the first hundred
  or so use up, one after another. Instead the bound for one user halves in even steps as the second half of the room fills (`engine/src/fair_share.rs`). To bring it down to a size takes a number of users
  that is inversely proportional to that size.
- The sum of the players' accounts is not logged, so no format changes. A new leader reads one more of the 256 pages of accounts whenever it needs a player's bound.
- A call that would start a task beyond its context's share is undone with `overloaded`, also from another shard. It is not rejected, since an event's answer must not depend on where its contexts live.
- **Views** can be dropped. Each one's size is split among its viewers, and those go first whose least viewer uses most.

**Tests.** `many_players_together_are_bounded_and_the_largest_are_refused_first`, `a_shards_tasks_are_bounded_and_the_contexts_with_most_are_refused_first`, and `when_views_take_too_much_memory_those_of_the_largest_user_end`.

**Cost.** On a small disk a player's bound can be below `--player-records-mib`. With little memory, calls can't bring a context to its 100,000 tasks. Speed was not measured.

**What remains.** Servers' records have no sum, and tasks that timers, follow-ups and other tasks start are counted but never refused. Moves are not refused for either.
A view's size is an estimate, and the shards' side of its streams is not counted. Deleting a subtree still copies it.

## A second opinion

Two things broke, both for honest clients, and are mended.

- **A player who acknowledged every call was refused, beside only three who never did.** Where an account's records lie was noted from a sixteenth of the *unshrunk* bound on. So his `ack` freed
  nothing at other homes, which the guarantees promise. It is now a sixteenth of the present bound, and the shard is searched again when that has shrunk fourfold. That costs more notes while the room is over half full.
  The test is `an_ack_frees_other_homes_when_other_players_have_lowered_the_bound`.
- **Small views that are busy ended their mirrors.** Each counted with up to 4 MiB of history, so about 64 could fill the room of a lane with 2 GiB, or 8 that of one with 256 MiB. History only spares a snapshot, and now goes
  first. The test is `busy_views_give_up_their_history_before_any_mirror_ends`.

A refusal for tasks held. It leaves nothing on a third shard (`a_call_that_one_shard_refuses_for_its_tasks_leaves_nothing_on_a_third`). By reading, it is answered only after a commit, never says `"taken":false`, and stops the client's later calls,
so a failover can't double or half apply the event. No token's subject can pass for a path. The simulator does not reach this bound.

Three tests are expected to fail for what remains: `many_servers_together_are_bounded`, `the_tasks_that_timers_start_are_bounded_too` and `very_many_players_who_never_acknowledge_keep_no_other_out`. By reading, one
result that is as large as the room also keeps all players out, until it is acknowledged or expires.

Those two changes were read once more, and not run. No fault was found: the notes only decide what an `ack` frees, and a view that is being picked keeps its history.
