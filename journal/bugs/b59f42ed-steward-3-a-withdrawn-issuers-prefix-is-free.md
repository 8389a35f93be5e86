# The players of a withdrawn issuer can be impersonated

2027-01-10 · security · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** One issuer has the prefix `steam-`, and another the empty one. The operator takes the first out of `issuers.toml`. A token of the second with the `sub` `steam-ada`,
which was refused until then, withdraws the 500 coins of the first one's `ada`. It takes a login service whose users can choose their `sub`.

**Promise.** P142: equal subjects of two issuers are two players.

**Cause.** `Issuer::grant` and `check_prefixes` look only at the entries that this node lists now, though the root shard records every issuer.
By reading, the same goes for a node that has yet to get a new entry, for a restore into a cluster that lacks one, and for a new issuer that is given a former one's prefix.

**A fix for its kind.** Hold subjects and prefixes against the cluster's record, and let only a higher `revision` hand a prefix on.

**Check.** `withdrawn_issuers_players_stay_apart`. The bug is open.
