# K30: an event that passed two limits in one call named either

2027-01-10 · events · current

**Who found it.** A model, by reading. It was a known issue.

**How it showed.** One call to another shard took an event past `EVENT_BYTES` and then past `EVENT_STEPS`. The rejection named the second, and on one shard the first.

**Cause.** A callee counts from zero, and its caller adds the totals. Those don't say in which order they grew.

**Fix.** If an answer takes the event past several limits, the caller makes the call once more, and tells the callee what has been spent. That stops at the first limit, as it would on one shard.
To tell every callee would make each answer depend on all the calls before it, so that none could be made beside another.

**Tests.** `limits::a_call_that_passes_two_limits_names_the_first_in_every_placement`, among the API's tests.

**Cost.** One byte in each call to another shard, and one more round trip for such an event, which is rejected anyway.
