# The chart left the peer port open to every pod

2027-01-02 · security · current

**How it showed.** By reading, with [access-5](access-5-strangers-held-the-peer-port.md).

**Fix.** The chart has a `NetworkPolicy` that opens the client port to all, and the peer port to the release's nodes. `networkPolicy=false` leaves it out.

**Test.** `chart::only_nodes_may_reach_the_peer_port` reads the rendered chart, and `helm lint --strict` passes. No Kubernetes has enforced it.

**Cost.** Any other port of a node's pod, such as a sidecar's, now needs a policy of its own.
