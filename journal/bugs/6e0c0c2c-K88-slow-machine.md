# K88: a room that is too hot to split stayed on a slow machine

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model saw it on separate machines. [The earlier entry](slow-1-a-hot-room-on-a-slow-machine.md) has that, and an attempt that failed.

## Cause
Work is measured in seconds of the machine that does it. A room that fills one lane seems to fit on no other.

## Fix
Such a room tries up to three idle machines. Its offer carries the best rate that it has been served at, and where. It stays wherever it is no overload, and otherwise returns to the best. A lane that is full no longer folds contexts back, which undid the first step.

A benchmark in each node's record was rejected, since it would not measure the application's handlers.

## Test
`a_room_too_hot_to_split_leaves_a_slow_machine`, which was marked as expected to fail, and `a_room_that_is_too_hot_for_any_machine_comes_to_rest_on_a_fast_one`, which failed first. It was not tried on unequal machines.

## Cost
A context that is flooded on equal machines moves three or four times, to no gain. If few idle machines are faster, three tries may miss them. A lane with a load over 0.25 is not tried.
