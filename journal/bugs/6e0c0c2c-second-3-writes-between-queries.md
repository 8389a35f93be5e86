# second-3: writes between queries commit one at a time

2027-01-09 · order · current

**Who found it.** A model that tested an earlier fix on real nodes, and had written none of the code.

**How it showed.** One client sent 400 pairs of a query and a write, and flushes took 20 ms. After 4 s, about 600 of the 800 calls got `unavailable`. Before [record-5's fix](6e0c0c2c-record-5-a-query-saw-later-writes.md), all succeeded in 0.1 s.

**Cause.** A write waits for the answer to the query before it, and that waits for the commit of the write before.

**Fix.** The bug is open. Three designs were worked out, and none was built.

- Logging the result of a query that a write follows keeps the pairs pipelined. But the manual promises that a query's result is written to no disk.
- Sending the write at once, and answering the query `unavailable` if its answer is lost, brings record-5 back, since clients retry.
- A leader could hand the gateway the result at once, and confirm it after the commit. After a failover, the gateway must then learn whether what the query read has committed. The write's record does not prove that, since a copy through another gateway may have made it. It takes the term of a log entry that may have been trimmed.

**Tests.** `second_writes_between_queries`, expected to fail.

**Cost.** None yet.
