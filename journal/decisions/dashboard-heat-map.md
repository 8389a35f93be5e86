# A heat map for 60,000 rooms, and charts without a collector

2027-01-01 · authors and clients · current

**The map.** The usual picture of a tree with weights is a treemap. It was not built: its tiles change size and place
with the load, so a room can't be followed through a festival, and a cold room has no area at all. The map is instead a
fixed grid in name order, two levels deep, where only colour changes. It is one canvas, since 60,000 rooms get about
two pixels square each.

The first screenshot of 800 nodes showed one mistake: rooms on a dead node were red, which looked like heat. They are
now striped. Colour is logarithmic, and the few hottest cells get a ring while they are too small to see.

**The charts** ([since replaced](dashboard-for-a-sick-cluster.md)). No node knows the cluster's latency, and a collector would be one more thing to fail. The page asks each
node for its own history, the 16 busiest at most. Percentiles can't be added, so it shows the worst node's p99, and says
so. Above 16 nodes the total comes from `status`, so that curve starts when the page is opened.

**The cost to the cluster.** `tree`, `moves` and `failovers` make one node ask all others. The page asks every 2 s for a
small cluster, every 12 s for 800 nodes, and never from a hidden tab. What that costs 800 real nodes is not measured:
the large view is tested against made-up answers only.
