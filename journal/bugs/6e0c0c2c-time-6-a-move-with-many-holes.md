# time-6: the move of a region that had spread overloaded its lane

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model found it in `scenarios/convoy-spread.toml`. While the region was moved, its lane fell from 24,000 events/s to 8,000, and calls waited 10 s.

## Cause
Each write during a move asks whether the moving subtree covers it. That compared the path with every *hole*, and each room on another shard is one. A profile of 12 s around the move had 16% of that lane's time there. Barriers asked in the same way.

## Fix
The holes were sorted already, so each of a path's owners is now found by bisection. Listing the holes was quadratic too.

## Test
`a_path_is_not_compared_with_every_hole`. It was not run on the old code, which would make 30 billion comparisons in it.
[The scenario's runs](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) had other changes too, so this one was not measured by itself.

## Cost
None is known. The move still takes about 7 s, in which its rooms can't be shed.
