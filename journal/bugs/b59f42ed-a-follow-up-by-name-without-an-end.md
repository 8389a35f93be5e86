# A follow-up by name had no end

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that ran the record `cores`, with the seed 75001, on a tree that was never released.

**How it showed.** A confirmed event sent a follow-up to a hero by name, while two of six nodes heard nothing. Fourteen seconds after that cut had healed it had not run, was no dead letter, and was not among the waits. Twenty-one further records held.

**The cause.** This one fits, and is not shown to be the cause, since the disks were not kept. `Core::likely_owner` skipped a cached route that led to its own shard, and never removed it. That route hid every hint with a shorter prefix, so one former holder was asked again and again. Gateways remove such routes, but no client calls an alias.

**The fix.** The route is dropped.

**The test.** `a_shard_whose_lane_has_a_stale_route_to_itself_finds_the_owner`.
