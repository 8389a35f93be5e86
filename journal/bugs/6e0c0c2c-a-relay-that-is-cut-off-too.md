# A detour was probed through a replica that was cut off too

2027-01-09 · cluster · current

## How it showed
A model's change to moves shifted the timing of `silent_links_hold_up_no_event_that_needs_no_failed_node`. An event then waited for 510 ms, where 500 are allowed.

## Cause
Each round of 100 ms probed through one of the replicas that had answered, on the guess that replicas can reach their leader. In that script two of four can't.

## Fix
A round probes through all of them, and the first echo wins.

## Test
That script, unchanged.

## Cost
Up to three more small packets in each round, while a leader is silent.
