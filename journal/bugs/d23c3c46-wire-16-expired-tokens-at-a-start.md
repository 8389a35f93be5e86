# wire-16: expired tokens at a start

2027-01-10 · access · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** One node of a sound cluster restarted with its clock two hours behind. With tokens that had expired an hour ago, about 30 calls or bans over HTTP were applied at each restart, and 3 calls over WebSockets.

**Cause.** Tokens are judged by the node's own clock until it has heard another, and what they send waits until it has joined. HTTP also learns the cluster's time only at the first lane's next tick, through `Node::set_cluster_time`.

**Fix.** Not fixed yet.

**Tests.** `wire_starting_node_admits_an_expired_token`, expected to fail.

**Cost.** None yet.
