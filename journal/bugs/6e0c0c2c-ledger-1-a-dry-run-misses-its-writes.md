# ledger-1: a dry run missed its own writes

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After a pause of 0.7 s, a sound handler looped, its node restarted, and the call got `handler_failed`.

**Cause.** After a timeout an event ran its handlers again without locks or intents, to learn whether its way was clear. Its calls therefore missed each other's writes, and could read two shards at different moments.

**Fix.** A dry run runs no handler, and the executor asserts that. Each job of a locking attempt notes what it waits for: callees, a lock, a move's freeze, a watchdog's verdict, disk space or shared tables. A branch leaves that note at its shard, with the time that its work took. The dry run follows the notes, waits for the same things, and brings the times back, so that the next attempt allows for a slow callee. An answer that shows slow work now also extends the present attempt's deadline.

**Rejected.** Keeping a dry run's effects in memory would mend the missed writes, but not the reads at different moments. Ending the dry run at its first call with effects would let an event lock again and again while a later shard is silent, which holds up bystanders.

**Tests.** `after_a_timeout_no_handler_misses_its_events_writes` in the engine, and the script `a_slow_callee_runs_twice_at_most`, which allowed three runs before. On real nodes, `ledger_dry_run_repeats_an_answer` and `ledger_dry_run_misses_its_own_write`.

**Cost.** An event that needs several silent shards in turn times out once for each. A branch that waits costs an entry in a map. A slow callee runs once less.
