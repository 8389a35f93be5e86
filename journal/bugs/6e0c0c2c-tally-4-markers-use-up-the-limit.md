# tally-4: markers used up a sender's pending follow-ups

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A context had 1,000 follow-ups for a shard that was down. After 198 changes of owner, an event that sent one to a live receiver was rejected for `PENDING_FOLLOW_UPS`, which is 100,000.

**Cause.** By reading, each arrival adds a marker for each receiver that is waited for. Those stay at the address, and count against its limit.

**Fix.** A new marker replaces the same context's marker at the end of its queue, since it waits for all that the old one did.

**Tests.** `tally_markers_use_up_the_limit`, and `a_sender_that_goes_to_and_fro_has_one_marker_at_each_address` in the engine.

**Cost.** Each follow-up that is queued has its method's name looked at.
