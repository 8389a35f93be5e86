# record-5: after a failover, a query saw its client's later writes

2027-01-09 · order · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A client sent a query once, and a write behind it. The leader was killed, and the query's answer showed the write.

**Cause.** The gateway sent both at once. The write committed and the query's answer was lost, so the gateway sent the query to the new leader, where it had no record and read anew. Two queries could change places likewise.

**Fix.** Only a query follows an open query to its shard. A query takes its outcome only from its last sending, and after the query before it. When one is sent again, so are those behind it. The engine lets a call start behind a query only if the gateway says that it knows of that, so a gateway of an older build is safe too.

Logging a query's result when a write follows it would have kept such pairs pipelined. But a leader would have to hold every recent result for that, and a query would use up its subject's bound.

**Tests.** `a_query_whose_answer_is_lost_with_its_leader_does_not_see_its_clients_next_event` in the simulator, whose model now holds a query that was sent once to its client's order, and two tests of the gateway. `record_order_query_in_failover` and `types_query_kill` on real nodes. The judge of `record_all` no longer excuses it. A script demanded that twenty pairs of a write and a query end within 40 ms. It now demands their order, and another demands that time of queries behind a write.

**Cost.** A write behind its client's open query waits for its answer, and so [for the commit of any write before it](6e0c0c2c-second-3-writes-between-queries.md). Each call's event is looked up in a table of queries, and a request that names a predecessor has one more byte.
