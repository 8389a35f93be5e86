# stress-2: a large context could not be upgraded

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The upgrade of a board with a million scores passed `EVENT_STEPS`. No build could then read the board.

**Cause.** An upgrade counted against the event that met it. A context may hold twice what an event may write, and more cells than an event has steps to convert.

**Fix.** The upgrade of a context of 1 MiB or more takes one lock on all its state. It gets a step there for each byte, and its writes there count only against the size of a log entry. It may leave the state above `STATE_BYTES`, which then only stops further growth. [stress-6](6e0c0c2c-stress-6-a-large-deletion.md) gives it the time.

**Rejected.** Converting in several events would show handlers a context that is half converted.

**What is left.** An upgrade that writes more than `LOGGED_BYTES` still fails, with that name. A build with a smaller form then reads the context.

**Tests.** `large_contexts::an_upgrade_may_do_more_than_an_event`, and `stress_upgrade_of_large_context` on real nodes.

**Cost.** The lane stands still for the seconds that such an upgrade takes. The answer to a call between shards has one more number.
