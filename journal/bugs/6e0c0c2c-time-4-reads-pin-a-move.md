# time-4: overlapping reads kept a context from moving

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model showed it in the simulator, while it went through the balancer's exceptions. An owner was read every 2 ms, and the move of one of its children had not ended after a second.

## Cause
A subtree can't be frozen while a snapshot of it is read. A move kept new intents out while it waited, but not new reads.

## Fix
Once reads have made a drain fail, new ones wait for the move. Reads that last over about 2 s each can still defeat it.

## Test
`reads_that_overlap_without_end_do_not_keep_a_context_from_moving`, which fails with the fix switched off.

## Cost
Such reads wait for the move, and may have to start over.
