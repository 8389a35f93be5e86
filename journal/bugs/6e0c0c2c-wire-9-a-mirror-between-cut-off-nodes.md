# wire-9: a mirror went back and forth between two cut-off nodes

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With two of five nodes cut off, a quarter of the mirrors stayed stale, with no error, for as long as the cut lasted.

**Cause.** A node gave a mirror up after 5 s, and a client avoided that node for 5 s. So the first node counted as sound again just when the second gave up. The Python and C# clients also left only at a second error.

**Fix.** A client avoids a node that has turned a feed away for 30 s, and leaves at the first `unavailable`. A node that knows the context's shard to be out of reach gives up after a second, so a client can try many in that time. Avoiding it for good was turned down, since a node that is back should serve its own contexts again.

**Tests.** "a mirror that two nodes have turned away, seconds apart, goes to a third" in the clients' common suite; `a_node_that_is_cut_off_sends_visitors_and_mirrors_away_within_the_lease`; `wire_mirror_between_two_cut_off_nodes` on real nodes.

**Cost.** Calls for such a node's contexts take one more hop for 30 s.
