# types-10: a query waited for a failed node that had none of its contexts

2027-01-09 · events · current

**Who found it.** A model that tested real nodes, and had written none of the code.

**How it showed.** A query of the root read two friends with `at_once`. While a third node was paused, it had no outcome.

**Cause.** The cut was of all shards beneath the event's target.

**Fix.** Any set of shards makes a right cut, since one that did not cut refuses the read. So an engine remembers for a second which shards have let a deadline pass, and cuts leave those out. A read that then calls one starts over, and its later cuts wait for the shards of all that it was calling. A backup leaves nothing out. The query takes 0.17 s.

**Rejected.** Taking locks after a timeout would have every audit lock the world in each failover. Cutting only what the first round calls would have most longer reads start over.

**Tests.** `a_query_waits_for_no_failed_node_that_has_none_of_its_contexts`, also with the target on the failed node, and the check `types_friends_wait`.

**Cost.** About once a second, a read still waits 100 ms for such a node. One that does need it makes a cut in vain.
