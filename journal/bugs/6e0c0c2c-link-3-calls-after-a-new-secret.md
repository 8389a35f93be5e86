# link-3: calls failed for ten seconds after a new secret

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After `token.secret` was replaced, all four clients failed every call as `unauthorized` until the node closed their connections, though their sources had good tokens (N322, P122).

**Cause.** The clients ask their source again at an `error` message with that code, but not at a reply. A client without a subscription or a mirror gets only replies.

**Fix.** Not fixed yet.

**Tests.** `link_calls_fail_after_a_new_secret`, expected to fail.
