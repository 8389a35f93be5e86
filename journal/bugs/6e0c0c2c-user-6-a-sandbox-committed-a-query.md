# user-6: a `Sandbox` committed a typed query's writes

2027-01-09 · authoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `user_sandbox_query_writes`.

**Cause.** A typed call runs as an owner's, which is never read-only.

**Fix.** A call at the client's own target is a whole event, however it is answered. That covers `read_only` events too.

**Tests.** `testing/api/tests/api/like_a_cluster.rs`.

**Cost.** A test that relied on such a write fails.
