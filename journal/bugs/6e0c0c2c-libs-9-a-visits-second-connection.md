# libs-9: a visit left its player with a second connection

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A player who attended and mirrored a party kept two connections for good.

**Cause.** A visit's subscription counted as a feed, and so held the first connection open. No node ever sends a visit on.

**Fix.** A visit stays on the primary connection, which follows the other feeds. So that none lapses on the way, a gateway vouches for one more second for a visit that is unsubscribed and has a shorter grace.

**Tests.** "a visit goes along with the feeds" in the clients' common suite; `libs_visit_second_connection` on real nodes.

**Cost.** None.
