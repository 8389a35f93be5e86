# link-6: a call that followed its context was applied to a namesake

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A party went from zone a to b and on to c, and a new party of its name gathered in b. `callFollowing` from a committed at the new party, in all four clients (N326).

**Cause.** `moved_to` is only a path. A mirror or a follow-up names the context that it is after, and a call does not.

**Fix.** Not fixed yet.

**Tests.** `link_following_reaches_a_namesake`, expected to fail.
