# A detour came too late

2027-01-08 · failover · current

A lane probed for a way round a silent link only after 500 ms, so a call that needed one waited for longer than a failover takes. `silent_links_hold_up_no_event_that_needs_no_failed_node` was expected to fail for that.
The lane now probes once the leader is late, which is in its round at 400 ms, and the test passes. A leader that is only busy answers the direct question too, so it still gets no detour.

That test stages one way to known-6. The waits among hundreds of real nodes were not looked for again.
