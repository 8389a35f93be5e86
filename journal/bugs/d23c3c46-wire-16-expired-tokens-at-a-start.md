# wire-16: expired tokens at a start

2027-01-10 · access · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** One node of a sound cluster restarted with its clock two hours behind. With tokens that had expired an hour ago, about 30 calls or bans over HTTP were applied at each restart, and 3 calls over WebSockets.

**Cause.** Tokens are judged by the node's own clock until it has heard another, and what they send waits until it has joined. HTTP also learns the cluster's time only at the first lane's next tick, through `Node::set_cluster_time`.

**Fix.** A member of a cluster judges no token until it has compared its clock with another's, or has waited 2 s for that. An HTTP request waits, and an `auth` gets `unavailable`. Until then the first lane tells the node its time at every turn.

**Tests.** `wire_starting_node_admits_an_expired_token`.

**Cost.** A node that restarts and hears nobody answers its first request with a token after 2 s, even `status`.
