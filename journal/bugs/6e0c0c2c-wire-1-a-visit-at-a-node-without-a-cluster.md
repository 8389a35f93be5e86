# wire-1: a visit lapsed at a node without a cluster

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The client stayed at that node, and was never told.

**Cause.** The gateway confirms the visit's subscription at once, and does not serve it while its gate is closed.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_visit_at_node_without_cluster`, `wire_subscription_at_node_without_cluster`, expected to fail.

**Cost.** None yet.
