# time-2: a lost node's hot context stayed on a full lane

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model that tested the promises about time found it on real nodes. A hall that needed 80% of a core failed over beside another, and its players waited 11 s while three nodes were idle.

## Cause
No lane was filled beyond 0.78 with a guest's work, so the hall fitted nowhere. It moved only when its estimate had decayed, after 10 s.

## Fix
By [the rule](../decisions/the-balancers-rule.md), a subtree that fits nowhere goes to a cool lane that has more time for it than it gets. A first version asked the destination for exactly the load that gossip foretold. An idle shard does not report a change of capacity, so it declined for ever.

## Test
`a_failed_nodes_hot_room_leaves_the_lane_of_another_for_an_idle_one`, which failed first. The check is `time_hot_hall_lands_beside_another`.

## Cost
The destination may be full until the backlog has gone.
