# client-1: behind a load balancer, a client stayed at a cut-off node for good

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes behind HAProxy.

**How it showed.** A node was cut off from the others. Its client dialled the balancer again, reached the same node, and never dialled a third time. In all four libraries the call had no outcome after 150 s, while four nodes served.

**The cause.** An address with two connections that answered pings was not dialled again.

**The fix.** Suspicion is kept by the name in `hello`, and an address is dialled again for as long as its nodes fail the client. [The decision](../decisions/clients-search-behind-an-address.md) has the rules and their cost.

**A sibling.** With a plain list of addresses too, a client only went round among its open connections after a long outage. If all of those stayed cut off, it never reached a serving node.

**The tests.** `balancer_calls_stay_at_a_cut_off_node`, and the scripts of `testing/clients/scripts/cuts.txt`. Nine of those ten were seen to fail first, in each of the four libraries. The other bounds the dials.
