# libs-7: a TypeScript call never got an outcome

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A guest signed in while making calls with deadlines. Some calls never settled.

**Cause.** A call that failed as it was queued still got its timer. That later removed the call at index -1, which is the session's last.

**Fix.** Only a call that is still queued gets a timer. The other clients have no timer for each call.

**Tests.** "the deadline of a call that has failed with its caller takes no later call along" in the clients' common suite; `libs_sign_in_drops_a_call` on real nodes.

**Cost.** None.
