# keeper-1: Lists of dead letters and parked tasks leave out a subtree that is moving

2027-01-09 · operators' tools · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** One room was moved from node to node, with no fault. `loom dead-letters discard --from /` succeeded with `Discarded: 0.` in 9 of 139 runs, and the room's letter stayed. `loom tasks` succeeded with an empty list in 7 of 142 runs, though the room had a parked task throughout.

**Cause.** The source has given the subtree up, the target does not own it yet, and both call their lists complete. `DeadLetters::list` never doubts, and `Tasks::list` doubts only what its shard owns. Only `loom tasks retry` and `discard` heed `arrivals`. A restore in place finds the senders of later dead letters by the same listing.

**Fix.** Not fixed yet.

**Tests.** `keeper_discard_misses_a_moving_letter` and `keeper_list_misses_a_moving_task`, expected to fail.

**Cost.** None yet.
