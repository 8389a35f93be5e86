# seeds-1: fresh seeds left a visitor silent, and a replica unrepaired

2027-01-09 · tests · current

**Who found it.** A model that played fresh seeds at 90ca57f0.

**How it showed.** `receivers` failed with 6400700117 and 6400700154: a visitor got no more outputs. `leftovers` failed with 700192: a reachable replica stayed unhealthy, 20 entries behind.

**Cause.** A node that can't serve now refuses a subscription with `unavailable`, and the simulated visitor did not ask again, as the real clients do. The cause of the third failure is unknown.

**Fix.** The visitor asks another node. Nothing was tried for the replica.

**Tests.** None in CI.

**Cost.** None.
