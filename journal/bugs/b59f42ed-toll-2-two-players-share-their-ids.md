# toll-2: two players share their ids once a prefix has gone to another issuer

2027-01-10 · retries · current

**Who found it.** The author of the fix of [lead-3](b59f42ed-lead-3-a-retry-meets-a-higher-revision.md) named it as a cost, and `docs/configuration.md` warns of it. Another model showed it on a real node. That fix brought it in: b59f42ed passes.

**How it shows.** One issuer moves from the prefix `old:` to `new:`, and another gets `old:`. The node accepts that. `new:ada` makes a call, and `old:ada` makes the same one with the same `client` and `seq`.
The second player gets the first one's result, and her own call is not applied, against P33.

**Cause.** The first issuer's records stay under `old:` for good, which is where the second's go.

**A fix for its kind.** Refuse an entry whose prefix overlaps one that the log has for another issuer, as `check_prefixes` does among the present entries. Nothing was built.

**Check.** `former_prefix_goes_to_another_issuer` failed with that fix.

**The fix.** The change that brought it in was undone.
