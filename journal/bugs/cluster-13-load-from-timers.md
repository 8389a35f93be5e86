# cluster-13: load from timers was never spread

2027-01-02 · nodes, moves and balancing · current

## How it showed
Two hundred arenas that ticked saturated one node, and stayed there.

| reproduction | before | after |
| --- | --- | --- |
| `timer_load` | after 40 s one node has 200 of 200 arenas (when it was found; a repeat on a busy machine could not saturate the node) | after 4 s one node has 75 of 200 arenas; CPU 43% 26% 24% 22% 22% |

## Cause
Only calls and branches were counted as load at their contexts. The balancer knew that the lane was hot, and had no piece to move.

## Fix
Every new event goes through `Executor::begin`, which counts it: those of timers, tasks and rejected follow-ups too. The sample is chosen by the event's own seed, so no further random number is drawn.

## Test
`the_events_of_timers_count_as_load`, in the engine, which failed before.

## Cost
One event in eight of those kinds updates a table.

## A second opinion

The reproduction passes: after 4 s the busiest node had 53 of 200 arenas. Nothing else was tried.
