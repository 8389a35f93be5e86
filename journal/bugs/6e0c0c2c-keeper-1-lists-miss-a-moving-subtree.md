# keeper-1: Lists of dead letters and parked tasks leave out a subtree that is moving

2027-01-10 · operator's tools · current

**Who found it.** Two models that wrote none of the code, on real nodes.

**How it showed.** Amid moves, 11 of 300 lists of dead letters lacked entries and named no missing shard. `discard --from /` left a letter, and ended with 0.

**Cause.** Each shard lists at a moment of its own. A subtree is in no list if its source has given it up, and its target has yet to take it over, or listed before it did.

**Fix.** Each shard says how many moves have brought it dead letters, or tasks, and says nothing while one may have been decided and has not arrived. The asking node gives a round's answer only once the next round finds the same counts. If that does not happen within 2 s, it names all shards as missing.

| option | why not |
| --- | --- |
| Repeat in the command, as for tasks that change owner | The dashboard and other callers of the API would still be misled. |
| Check that the shards' maps tile the subtree | Every move would spoil a round, also one that carries nothing to list. |

**Tests.** The scripts `a_listing_lacks_no_dead_letter_that_is_being_moved` and `a_listing_lacks_no_parked_task_that_is_being_moved`. On real nodes, `keeper_discard_misses_a_moving_letter` and `keeper_list_misses_a_moving_task`.

**Cost.** A list takes two rounds, and so two commits at each shard. It takes 2 s in place of 1 s while a node is silent and not yet known to be down.
