# wire-10: a late body is a bad request

2027-01-10 · HTTP · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A call was applied, and retried at a node that was paused for 31 s between the request's head and its body. The client had sent all at once. It got 400 with `retry: false`, which tells it that the call was not applied.

**Cause.** `read_body` in `crates/node/src/http/mod.rs` gives `bad_request` for a body that times out or breaks off. Neither says anything about the call.

**Fix.** It gets `unavailable`. Operators' requests are read by the same function.

**Tests.** `wire_paused_node_refuses_a_good_call`, and `a_call_whose_body_does_not_arrive_whole_may_be_retried`.

**Cost.** Malformed chunks get a retryable error too.
