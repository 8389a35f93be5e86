# wire-8: subscribers were sent to a node without the cluster's id

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** TypeScript and C# got no further output and no error.

**Cause.** `via` ignores that the node's gate is closed.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_subscribers_are_sent_to_node_without_id`, expected to fail.

**Cost.** None yet.
