# rerun-2: a poisoned player was forbidden to subscribe

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on real nodes, while it tested the fix of [K37](6e0c0c2c-K37-one-player-stopped-node-after-node.md).

**How it showed.** After two of a player's calls had hung, its new subscriptions and mirrors got `forbidden`. That is final, though the quarantine ends.

**Cause.** The player's quarantine was taken for the answer of the access rule.

**Fix.** The gateway first asks whether the caller is served at all, and answers `unavailable` if not.

**Tests.** `handlers::a_player_stops_no_more_than_two_nodes_with_different_calls`, and `rerun_poisoned_player_is_forbidden` on real nodes.

**Cost.** None.
