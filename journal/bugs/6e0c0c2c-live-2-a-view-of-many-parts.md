# live-2: a view of many parts stopped its lane

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested views found it on real nodes. One mirror with 1,000 children on other nodes stopped a lane for 12 s.

## Cause
Each completed copy had all parts found again, and that compared each incomplete part with every other. The work grew with the cube of the parts.

## Fix
Parts are found once in a turn, in one pass. A turn sends 1,000 requests at most, and a view with thousands of parts has their clocks raised less often.
A sibling: each view had a slice in every turn, however many views were due. They now share one allowance.

## Test
`a_view_of_many_parts_asks_for_a_few_in_each_turn` and `many_views_that_are_due_at_once_take_turns`. In `live_view_of_many_parts` the first update now comes after 0.1 s. With 15,000 children, of which about 3,900 were on other nodes, it came after 0.6 s.

## Cost
Each thousand parts delay a busy view by up to 20 ms. Each publication still costs a message to and from each part.
