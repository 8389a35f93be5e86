# wire-1: a visit lapsed in silence at a node without a cluster

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A client reached a node that had not found its cluster. Its visit was confirmed there, and lapsed. A subscriber waited 11.5 s.

**Cause.** Calls and mirrors were refused at a closed gate. Subscriptions and visits were taken, and then not served.

**Fix.** Whatever a closed gate keeps out gets `unavailable` at once. A gate that closes disconnects its subscribers. A client leaves a node that puts a subscription off twice in a row. Closing the connection at each `subscribe` would have ended an operator's calls too.

**Tests.** `a_node_that_knows_no_cluster_puts_visits_and_subscriptions_off_at_once`; "a node that keeps putting a subscription off is left" in the clients' common suite; `wire_visit_at_node_without_cluster` and `wire_subscription_at_node_without_cluster` on real nodes.

**Cost.** A client that subscribes during a restore must ask again, as Loom's own do.
