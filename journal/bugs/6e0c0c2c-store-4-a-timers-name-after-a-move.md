# store-4: a timer's name stayed on the shard that it had moved from

2027-01-09 · security · current

## How it showed
A model that tested real nodes found it. A person set a timer for next year, the town moved, and the person was deleted. The timer's name stayed in the old shard's files (`store_erasure_timer`).

## Cause
The index of timers has each path and name in a key, and a stale entry was dropped only when it came due. The target of a move had the same fault: it entered every timer that came, also one that was cancelled on the way, or whose move failed.

## Fix
Both sides of a move log its subtree, if any indexed cell went through. A *review* then reads the indexes, and drops each entry beneath those subtrees whose context does not have the cell. It logs its place, so it outlasts leaders. A shard that an earlier release wrote is reviewed whole, once.

The other way was to derive the entries from each page as it is erased. That reads no index, but it misses the cancelled timer at the target, and all that earlier releases have left.

## Test
`erasure::the_name_of_a_timer_leaves_the_shards_that_it_has_moved_from` and `the_name_of_a_timer_that_ends_during_a_move_leaves_the_target`. Both failed before.

## Cost
A review reads the whole index of timers, and loads the arrived contexts that have some. It then rests for 1 ms a page, so that one serves many moves. The shard has a new table, `!review`.
