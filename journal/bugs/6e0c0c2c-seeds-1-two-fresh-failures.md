# seeds-1: fresh seeds left a visitor silent, and a replica unrepaired

2027-01-09 · tests · current

**Who found it.** A model that played fresh seeds at 90ca57f0.

**How it showed.** `receivers` failed with 6400700117 and 6400700154: a visitor got no more outputs. `leftovers` failed with 700192: a reachable replica stayed unhealthy, 20 entries behind.

**Cause.** A node that can't serve now refuses a subscription with `unavailable`, and the simulated visitor did not ask again, as the real clients do.

The third seed's trace shows that no replica stays behind: the one that is named had every entry 1.5 s earlier. Its shards have no calls, but go on writing the sweep's dates. With `erase_within` 9.6 s, each therefore keeps renewing all its segments.
Followers have 1,137 bytes of credit, so each burst of images makes some of them unhealthy for a moment. The check wants all healthy at once, and never finds that.

**Fix.** The visitor asks another node. Replication was not changed for the third.

**Tests.** None in CI.

**Cost.** None.
