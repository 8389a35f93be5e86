# stress-7: the owner of many `Apart` contexts could not be moved

2027-01-09 · nodes, moves and balancing · current

**Who found it.** A model that tested real nodes, and had written none of the code.

**How it showed.** The move of a context with 40,000 children on other shards failed, and another context waited for seconds.

**Cause.** Probably that of [time-6](6e0c0c2c-time-6-a-move-with-many-holes.md): each such child is a hole, and listing the holes took quadratic time. No run has singled that change out.

**Fix.** None of its own. With that of time-6, the move pauses for about 200 ms, and another context waits under half a second.

**Tests.** `a_path_is_not_compared_with_every_hole`, and the check `stress_move_of_owner_of_many_apart`. More children have not been tried.

**Cost.** None.
