# engine-1: after a failover, a shard with a large context or a wide open event kept no leader

2027-01-02 · replication · current

## How it showed
With a map of 3,000,000 small entries that had been written lately, one crash left even an empty context on that shard with "no outcome after 30.0 s, 78 new terms"
(`engine_failover_with_intent`, `engine_failover_large_map`). So did an open event that had read 350,000 contexts (`engine_failover_wide_intent`).

## Cause
A new leader builds pages on its lane, and those of open intents before it serves at all. That took longer than an election, so the next leader began again.
It took so long because the log has a map's writes in the order in which they were made. Each may split a leaf and shift all later ones, which is quadratic.

## Fix
- The lane [keeps its lead](engine-2-long-turns.md) while it builds pages, since the watchdog goes by the turn and not by handlers.
- A run of a megabyte or more that is out of order is applied by key (`Cells::apply_by_key`). Only a clearing affects any cell but its own, so the writes between two clearings can be sorted.
  That also serves moves and checkpoints, which fold such runs.

## Test
The tests of engine-2 show that a long turn keeps its lead, and `a_lane_that_works_is_vouched_for_at_every_heartbeat_but_not_for_ever` that loads count as work.
`a_long_run_gives_the_same_page_though_it_is_applied_by_key` holds the sorting against a model. No test in CI has a page of that size.
Afterwards the three reproductions were answered after 1.0, 1.1 and 0.5 s, each with the one new term that the crash causes.

## Not done
Pages are still built on the lane, and not in a side job. So the lane's other contexts wait while a large one is loaded, about a second for 40 MB of small entries.

## Cost
Sorting takes 24 bytes for each write, for as long as the page is being built.

## A second opinion
The three reproductions were answered after 0.8, 1.4 and 0.5 s. `engine_failover_larger_map` has 6,000,000 entries: at f884216 it had "no outcome after 30.1 s, 46 new terms", and now
its answer "after 4.9 s, 1 new terms", on a crowded machine. With `LONG_RUN_BYTES` at 1, so that every unsorted run is applied by key, 900 seeds of the simulator passed. Nothing broke.
