# K53: a client that repeats a refused call gets `unavailable` for good

2027-01-09 · order · current

**Who found it.** It was a known issue. A model that wrote none of the code reproduced it on real nodes.

**How it showed.** A client sent an unknown event again before each retry of its next call, with no `ack`. That call never ran.

**Cause.** A refusal may be lost, and a later build may then apply the retry. So no later call runs until the client has shown that it has the refusal.

**Fix.** None. The bug is open. [No rule in the gateway can fix it](clients-12-refusal-lost-in-a-deploy.md#why-ack-2-stays-open). Two more ways were thought through, and not built.

| way | verdict |
| --- | --- |
| Believe a client whose rounds come faster than an overdue call would be repeated. | The protocol lets a client repeat at any time, so this trades an error for a wrong order. |
| Make the refusal last: a build refuses a call that is dated before the deploy which first made it admissible. | This could work, with no record for each refusal. The root would have to log when each event, form of arguments and rule was let in, and calls that are in flight at a deploy would fail. `at` may also be a window ahead. |

**Tests.** `a_refused_call_may_be_sent_again_with_each_retry_and_no_ack` and `record_known_refusal_repeated`, both expected to fail.

**Cost.** None.
