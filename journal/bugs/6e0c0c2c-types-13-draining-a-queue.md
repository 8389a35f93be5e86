# types-13: draining a queue ended its node

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** An event took 40,000 orders with `first`, on another shard, and had to wait once for a lock. It never returned, and its node restarted.

**Cause.** A range was joined only to one of the run's last 16 accesses. With more work between two orders, each `first` passed over the event's own claims on all the orders that it had taken.

**Fix.** A run keeps the ranges that it has read as sorted stretches for each page, and looks for locks only in the gaps. They become its locks when it ends.

**Tests.** `ranges_that_a_run_has_read_are_locked_once` in the engine, and `types_drain_stops_node` on real nodes.

**Cost.** None on a page without locks.
