# known-3: many callers together had no bound

2027-01-02 · flow control · current

**How it showed.** In `known_records_of_many_subjects`, players who never acknowledge, each within his bound, filled the disk and so stopped the server's writes. Views and tasks were found by reading.

**Cause.** Each bound was for one subject, view or context.

**Fix.** Each has [a sum](../../docs/configuration.md#limits-for-all-callers-together) now, and the largest users make way.

- **Records** may never be forgotten early, nor **tasks** dropped. A plain total would let the first few take it all, and then refuse everybody. So would a share of what is free, which the first hundred
  or so use up, one after another. Instead the bound for one user halves in even steps as the second half of the room fills (`engine/src/fair_share.rs`). To bring it down to a size takes a number of users
  that is inversely proportional to that size.
- The sum of the players' accounts is not logged, so no format changes. A new leader reads one more of the 256 pages of accounts whenever it needs a player's bound.
- A call that would start a task beyond its context's share is undone with `overloaded`, also from another shard. It is not rejected, since an event's answer must not depend on where its contexts live.
- **Views** can be dropped. Each one's size is split among its viewers, and those go first whose least viewer uses most.

**Tests.** `many_players_together_are_bounded_and_the_largest_are_refused_first`, `a_shards_tasks_are_bounded_and_the_contexts_with_most_are_refused_first`, and `when_views_take_too_much_memory_those_of_the_largest_user_end`.

**Cost.** On a small disk a player's bound can be below `--player-records-mib`. With little memory, calls can't bring a context to its 100,000 tasks. Speed was not measured.

**What remained.** Servers' records have no sum, and tasks that timers, follow-ups and other tasks start are counted but never refused. Moves are not refused for either.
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

Three tests were then expected to fail: `many_servers_together_are_bounded`, `the_tasks_that_timers_start_are_bounded_too` and `very_many_players_who_never_acknowledge_keep_no_other_out`. By reading, one
result that is as large as the room also keeps all players out, until it is acknowledged or expires.

Those two changes were read once more, and not run. No fault was found: the notes only decide what an `ack` frees, and a view that is being picked keeps its history.

## Servers, large results, timers and connections

Those three are ordinary tests now.

- **Servers** share a room of their own, three times the players'. Operators have none, since they are trusted, and must get through when all else is full.
- **A result was never weighed,** since its size is known only after the run. So one large result, or a few hundred small ones, filled the room for all. Now, from half of the room on, a run is undone with `overloaded` if its record
  would take over an eighth of what is left, unless it only takes the place of what its `ack` frees at its home. The record that crosses the half may be of any size, and does not count against the others.
  Refusing that one too was considered, but a shard's part of the disk can be a few MB, and an honest large result would then be refused for good.
  The tests are `results_as_large_as_the_room_keep_no_other_out` and `a_player_who_acknowledges_keeps_his_place_in_a_room_that_is_used_up`.
- **Timers and follow-ups** are postponed while their task has no room (`follow_ups_wait_for_room_for_their_tasks`). A task's result is not, or a full room could never drain.
  Another shard could not tell a result's event from a timer's, and refused neither, until [a later fix](#tasks-on-another-shard).
- **With few open files,** one address could take all connections. Its default is now at most a quarter of them, and HTTP connections without a token make way from half of them on.
  The tests are `one_address_does_not_take_all_connections_of_a_node_with_few_files` and `idle_strangers_of_many_addresses_make_way_on_a_node_with_few_files`.

**Cost.** No format changes, and speed was not measured. A server that never acknowledges, as over HTTP, is refused from three eighths of its shard's part of the disk on, even if that is below `--server-records-mib`.
While a room is over half full, a large result may have to wait until it no longer is. Parked tasks that fill a shard's room hold up the timers and follow-ups that start more, and the follow-ups behind those, until an operator acts.

**What remains** has these expected failures: `the_tasks_that_results_start_are_bounded_too`, `deleting_a_subtree_takes_no_copy_of_it` and
`a_newcomer_is_served_in_a_room_that_is_used_up`. A new leader does not know which record was excused, so that one counts against all until it is acknowledged or expires.

## WebSockets without a token

A connection left the list of strangers when it was upgraded, though it had shown no token. So many addresses could take all connections for 10 s at a time, and health checks and players were refused.
Now its lane lists it again, until its `auth` is accepted. When it is the oldest of too many, the lane drops it at once.
A busy lane can lag behind the acceptor. So if all places are taken while a lane has yet to list or drop a stranger, a new connection waits for that, and is not refused
(`websockets_without_a_token_keep_no_health_check_out_while_their_lane_is_busy`).

`websockets_without_a_token_of_many_addresses_keep_no_health_check_out` was an expected failure. `websockets_without_a_token_make_way_for_a_player_and_take_the_place_of_none` also demands that a socket stays once it has sent its token.
Both fail without the fix. The cost is that a browser is dropped, and must dial again, if the list is filled by newer connections before its `auth` is read. That held for its handshake already.

**A second opinion.** The three tests passed on a crowded machine. The rest is by reading, and nothing broke. A WebSocket is listed only if it has no grant. An insecure node grants every connection, so it lists none, and neither is one listed that had its token in a header.
One whose `auth` is accepted before the lane gets word to drop it stays. Strangers can drop an honest socket only between its upgrade and its `auth`, which is a round trip and a turn of its lane, and only by filling the whole list in that time. It has had no call taken by then.
A stranger is never handed to another lane, since it gets no reply from a shard.

## What can't be mended

Until a call is acknowledged or its window has passed, a retry must get its original outcome. A result can be any bytes, such as random ones, and the state that gave it may have changed since. So a shard that has applied
calls with N bytes of such results must keep N bytes, or it answers some retry wrongly. With a bound on its disk, it must therefore refuse some call before it takes effect.

- For one subject that is ack-1. Its test asks for 200 kB of results within a bound of 100 KiB. To forget a result, and answer its retry with `expired`, would apply nothing twice, but would break the promise of the original outcome.
- For many subjects, each of which needs room for one record, some number of tokens fills any room. A newcomer can't be told from one more of those. The same holds for tasks, which may not be dropped. Only that number could be raised.

## A second opinion on servers, timers and connections

Two things broke, and are mended. Both tests failed before.

- **A lone server that acknowledged everything was refused,** on a small disk, if it called ever other homes. Its bound fell at half of the room, long before it counted as large, so no notes told where its `ack` could free records.
  An account now counts as large by its bound or by half of its room, whichever is less (`a_lone_server_that_acknowledges_at_ever_other_homes_is_never_refused_for_the_room`).
  That costs a note for each call of a subject that has over a 32nd of its room. Speed was not measured.
- **A follow-up that waited for room was listed and logged as waiting for a build,** which sends an operator the wrong way (`follow_ups_that_wait_for_room_for_hours_are_listed_and_none_is_lost`).

One sentence said too much. In a room that was used up, a player who acknowledges kept his place with results of 3,500 bytes, and lost it with results of 5,000, which are beyond his share. That is part of what remains, and the documents now say so.

Both tests of the bounds on connections fail without their fix. By reading, a proxy meets the lower default only on a node with fewer than 6,144 open files, and connections that have shown a token never make way. The changelog now says so.

## Tasks on another shard

A timer or a follow-up that started a task on another shard was never held back: 60 tasks went into a room for 20. An event now tells every shard whether it is that of a task's result (`EventFacts::ends_task`).
All others are refused there as they are at home, and are then postponed.

`the_tasks_that_timers_and_follow_ups_start_on_another_shard_are_bounded_too` was the expected failure, and was seen to fail without the fix. It now has follow-ups too, and demands that each task is started once when there is room.
`a_tasks_result_waits_for_no_room_on_any_shard` is for the exception.

**Cost.** `Prepare` has one more byte, so the peer protocol is 11, and nodes of protocol 9 can't share a cluster with these. Nothing that is stored has changed. A full shard now holds up other shards' timers and follow-ups that start tasks there.

**Results stay unbounded.** Let the room be full of tasks whose results each start two more, which start none. No task ends but by its result's event, and that must start both or none. So either the bound is passed, or no
task ever ends. A larger room for results only takes a larger number than two. To stop for good is the worse of those, since the excess drains by itself unless the application's tasks multiply for ever.
`the_tasks_that_results_start_are_bounded_too` shows it, and is expected to fail.

**The copy of a deleted subtree stays too,** and no fix was tried. A run changes pages in place, and may be undone until it ends, so it keeps what it has cleared. To read that back from the store instead
would make an undo wait for the disk, and be able to fail, and would be wrong for a page with writes that have not committed.

### A second opinion on tasks on another shard
Nothing broke. This was by reading, besides running the tests.

A branch's refusal is retryable, so it reaches the event's home as a refusal, and takes the same way to being postponed as one that arose there. The run is undone, so the timer or follow-up stays in its cell, and holds no lock while it waits.
`ends_task` is copied into every further branch. Results wait on no shard, so two full shards can't hold each other up, and only parked tasks keep a room full. Those now hold up other shards' timers too, until an operator acts.

A further reading of these mends found no fault. Counting an account as large sooner only makes more notes, and refuses nobody. That the two tests of connections fail without their fix was not checked again.
