# redirects-1: after some moves, the redirects for a path went round in a circle

2027-01-02 · nodes, moves and balancing · current

**How it showed.** A longer run of the random test of shards' maps found a path that no redirect led to. It takes nested subtrees that have each moved several times. It was not seen on real nodes.

**Cause.** A shard that does not own a path named either its longest entry for that path or its newest. The longest can be long out of date, and the newest can be for an owner further up, whose shard sends the call
straight back. The entry that leads on then lies between the two, and was never named.

**Fix.** A redirect names, by chance, any entry that is newer than all beneath it (`Map::redirect`).

**Tests.** `a_redirect_may_name_an_entry_between_the_longest_and_the_newest`, and the random test that found it, `redirects_lead_to_the_owner_however_late_entries_are_absorbed`.

**Cost.** With three such entries or more, a call may take a few more hops.
