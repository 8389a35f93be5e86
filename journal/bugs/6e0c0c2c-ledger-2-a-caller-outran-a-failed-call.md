# ledger-2: a caller went on past a failed call

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A child on another shard panicked at a bad count, and its caller worked on that count until the node restarted.

**Cause.** A call that returns nothing did not wait for its answer.

**Fix.** Outside an `at_once`, a run waits for each of its first eight calls of a method. So a call that checks the event's input is always answered before the caller goes on. It also waits at the end of each of its first eight `at_once`s with such calls.

**Rejected.** Waiting for every call takes a run for each, and so quadratic time. The manual promises loops over 100,000 children. A thread can't be stopped, so a run that has gone astray can't be ended either.

An item of an `at_once` can only go on past a call without an answer, be left there, or hold up the other items. The last would have the calls travel one by one. Leaving it would show later items a state without the rest of this one, in events that succeed, and would take a round for each item that counts after its call.

**What is left.** From the ninth call of one method on, and within an `at_once`, the caller still goes on. It also goes on once as if a context existed. If it hangs or aborts there, its node restarts, and the event is rejected as it would have been. `a_long_loop_does_not_go_on_past_a_call_that_fails` is expected to fail.

**Tests.** `undone_runs::a_caller_does_not_go_on_past_a_call_that_fails`, `a_caller_does_not_go_on_past_an_at_once_in_which_a_call_fails`, and `ledger_caller_outruns_failed_call` on real nodes.

**Cost.** Up to eight more round trips for each such method that an event calls on other shards.
