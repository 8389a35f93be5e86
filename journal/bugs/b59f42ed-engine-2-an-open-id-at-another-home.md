# engine-2: an id that was reused at another home got `expired` while the first call was open

2027-01-10 · retries · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A call waited for another shard. A second one with its id, for another context, got `expired`, though it would have been applied a moment later.

**Cause.** A shard and a connection each index their open calls by client and `seq`, without the home. So the second was a rival, which is never run.

**Fix.** Both give it `unavailable` if its home is another. Its retry is then a call of its own. To index by the home too would have left a client's next call with two predecessors.

**Tests.** `an_id_that_is_open_at_another_home_is_put_off_and_then_taken` for the gateway, and `reused_id_at_another_home_while_the_first_is_open` for the shard.

**Cost.** On one connection, the retry of an answered call waits while its id is open at another home.
