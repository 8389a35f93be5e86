# wire-8: subscribers heard nothing at a node without its cluster's id

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `via` sent players to a leader whose node lacked the cluster's id. They got no further output, and no error.

**Cause.** That node took `subscribe`, and never answered it.

**Fix.** It answers `unavailable`, and the client goes back and avoids it for 30 s. Other nodes don't know of a node's gate, so `via` still names it.

**Tests.** `a_node_that_knows_no_cluster_puts_visits_and_subscriptions_off_at_once`; "a node that keeps putting a subscription off is left" in the clients' common suite; `wire_subscribers_are_sent_to_node_without_id` on real nodes.

**Cost.** Such a subscriber's outputs are late by a fraction of a second each time that it tries that node.
