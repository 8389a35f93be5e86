# audit-3: timers that sweep keep out clients and other contexts' timers

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that tested timers on real nodes, and had written none of the code.

**How it showed.** 3,000 timers of a region fell due together, and each wrote to ten rooms on other shards. About 40 fired a second, and clients' sweeps and queries of those rooms had no outcome in 12 s.
With 80,000, the region's other calls waited too, and another region's timer did not fire. That breaks P23, P39 and P63.

**Cause.** By reading: all the timers queue for [their turns](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) at once, and are older than any later call. Their jobs fill their home's limit, and then `MAX_WAITING_FOR_TIMERS`, which is the whole shard's.

**Fix.** That of [audit-2](6e0c0c2c-audit-2-timers-collide-across-shards.md): only a few of a context's timers are under way, and the others are no jobs.

**Tests.** The same script, and the checks `chime_timers_keep_sweeps_out` and `chime_timers_stop_a_neighbours`.

**Cost.** The same.
