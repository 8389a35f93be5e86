# wire-2: a failure ended subscriptions with `forbidden`

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** 8 of 72 ended when a node was killed, in all four clients.

**Cause.** They resume on one connection, whose limit is 64.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_subscriptions_meet_after_failure`, expected to fail.

**Cost.** None yet.
