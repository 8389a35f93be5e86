# link-6: a call that followed its context reached a namesake

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A party went from a to b and on to c, and a new one gathered in b. A call that followed it from a was applied to the new one.

**Cause.** `moved_to` is only a path.

**Fix.** The rejection also gives a target that names the context's id, and the clients send the next call there. The engine resolves it as it does a follow-up's receiver, in the event's own run. As a segment of the target, the id needs no new field in either encoding. Asking first and calling then would have left a race.

**Tests.** `a_call_that_follows_a_context_reaches_no_namesake`; "a call that follows a context names it" in the clients' common suite; `link_following_reaches_a_namesake` on real nodes.

**Cost.** The gateway and the engine look at the last segment of each call's target. An event whose `home` lies beneath the new path is not checked.
