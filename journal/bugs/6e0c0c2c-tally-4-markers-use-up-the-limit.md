# tally-4: markers used up a sender's pending follow-ups

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A context had 1,000 follow-ups for a shard that was down. After 198 changes of owner, an event that sent one to a live receiver was rejected for `PENDING_FOLLOW_UPS`, which is 100,000.

**Cause.** By reading, each arrival adds a marker for each receiver that is waited for. Those stay at the address, and count against its limit.

**Fix.** Not fixed yet.

**Tests.** `tally_markers_use_up_the_limit`, expected to fail.

**Cost.** None yet.
