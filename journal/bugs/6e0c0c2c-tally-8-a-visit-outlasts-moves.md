# tally-8: A visit outlasted its client while its context kept moving

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, in a record of the real programs under faults.

**How it showed.** A visit with a grace of 4 s was still there 24 s after its client had gone, across changes of owner, failovers and a move by the balancer. Alone, a table that was moved every 3 s still had a visit with a grace of 2 s after 22 s.

**Cause.** `Attendance::send_visitors_on` in `crates/engine/src/background/visits.rs` drops what it knows of unvouched visits, and the target gives each a lease and its grace again. Only a change of owner passes the remaining time on, since [live-7](6e0c0c2c-live-7-a-visit-that-never-lapses.md). A new leader knows nothing of it either.

**Fix.** Not fixed. A move could send `Absentees` too.

**Tests.** `tally_visit_outlasts_moves`, expected to fail. In its control the table stays.

**Cost.** None yet.
