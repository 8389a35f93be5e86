# link-3: calls failed for 10 s after a new secret

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After `token.secret` was replaced, every call failed with `unauthorized` until the node closed the connection.

**Cause.** As in libs-6, a reply never made the client ask its source.

**Fix.** The same as there. A first version of that fix acted only on a token that had run out, and so missed this.

**Tests.** "a call that is refused for its token is sent again with the next" in the clients' common suite; `link_calls_fail_after_a_new_secret` on real nodes.

**Cost.** None beyond that.
