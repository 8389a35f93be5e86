# away-2: a call whose token was refused outlasts its deadline

2027-01-09 · clients · current

**Who found it.** A model that tested the fixes to calls and clients, on real nodes.

**How it showed.** The secret was replaced, and the source went on giving the old token. In all four clients, a call with a deadline of 1 s was still open after 20 s. The earlier Rust client failed it with `unauthorized`.

**Cause.** The fix of link-3. The link ends at the reply, which the session never sees. So its only copy counts as in doubt, and it can't be given up.

**Fix.** Not tried yet. The session could count that copy as declined.

**Tests.** `away_deadline_is_ignored_after_a_refused_token`, expected to fail.
