# libs-6: calls failed though the source had a good token

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After a pause, or when a cached token ran out, calls failed with `unauthorized`.

**Cause.** The clients took that code for a refusal of the token in an `error` message, but not in a reply.

**Fix.** With a source, either ends the connection, and the unanswered calls are sent again with the next token. Holding calls back before the expiry would not have covered a pause between that test and the sending.

**Tests.** "a call that is refused for its token is sent again with the next" in the clients' common suite; `libs_token_after_pause` and `libs_cached_token` on real nodes.

**Cost.** One reconnection. While a source gives only tokens that are refused, calls wait.
