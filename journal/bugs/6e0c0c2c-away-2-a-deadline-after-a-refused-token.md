# away-2: a call whose token was refused outlasts its deadline

2027-01-09 · clients · current

**Who found it.** A model that tested the fixes to calls and clients, on real nodes.

**How it showed.** The secret was replaced, and the source went on giving the old token. In all four clients, a call with a deadline of 1 s was still open after 20 s. The earlier Rust client failed it with `unauthorized`.

**Cause.** The fix of link-3. The link ends at the reply, which the session never sees. So its only copy counts as in doubt, and it can't be given up.

**Fix.** The link passes that reply on as a declined copy, so the call is sent again or given up. That alone would leave the calls behind it in doubt. So the link takes no more calls, and ends only when all are answered, or after the allowed silence. A call that had no answer before its connection ended, as at a ban, is still never given up.

**Cost.** After a refusal, a slow earlier call can delay the next connection by the allowed silence.

**Tests.** `away_deadline_is_ignored_after_a_refused_token`. In the clients' suite, "calls whose only copies were refused for their token keep their deadlines" failed for all four. The script after it has a call with another copy.
