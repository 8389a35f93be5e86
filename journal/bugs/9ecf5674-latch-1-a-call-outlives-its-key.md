# latch-1: A call without an id outlived its token's key

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, while it tried to break a fix on the real programs.

**How it showed.** A call without an id was in doubt, and its only copy died with two nodes of three. `token.secret` was replaced, and the third node refused the token with 401. When the others returned 15 s later, that node sent a new copy, which committed. A token that expired meanwhile did the same. Before [the node retried such calls](d23c3c46-K140-a-call-without-an-id.md), the call got `expired` and was not applied.

**Cause.** `ask_until_settled` in `crates/node/src/http/call.rs` looks for a ban before each copy, but not at the token.

**Fix.** It also reviews the token's key and its end before each copy, as a WebSocket does.

**Tests.** `latch_call_outlives_its_key`. In its control the key stays.

**Cost.** A call that is in doubt when its token ends gets `expired`.
