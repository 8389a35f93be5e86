# time-3: a busy owner kept all its children on its lane

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model found it by reading, while it listed the balancer's exceptions. In the simulator, an owner and a child that each needed 55% of a lane stayed together.

## Cause
A subtree was not split if a fifth of its calls ran at its top, since those might use the children. Nobody looked whether they did.

## Fix
Each timed call notes whether it called another context, and only those count. An owner whose calls do use some children still keeps all of them.

## Test
`a_busy_owner_is_parted_from_children_that_its_calls_do_not_use`, which failed first, and `the_rooms_of_a_busy_owner_spread_if_its_calls_do_not_use_them`.

## Cost
One more number for each timed call.
