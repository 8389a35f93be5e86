# Leads that nobody has followed

2027-01-09 · testing · current

Models that tested dd14cff1, or read the fixes after it, left these. None has a check.

Seen on real nodes:

- Amid moves, 11 of 300 listings of dead letters lacked entries. `retry --from` and a restore in place rely on one listing.
- One of four runs of `ops_soak` ended with a cluster that did not become healthy. Its seed and logs were not kept.

From reading:

- Two nodes that have missed the same deploy may let each other in, and one may serve briefly before it stops.
- If most clocks are slow, their testimony may make a right clock accept an expired token.
- Retrying a marked dead letter may double goods if the restore undid its sending.
- `Timers::replace_timer` leaves the old entry in `postponed`, which may be why `loom waits` lists it.
- A mirror may resume across roles if an issuer's audiences have different roles.
