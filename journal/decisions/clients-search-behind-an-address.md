# Clients search behind an address

2027-01-10 · clients · current

## The problem

A client that can reach any serving node should get there within 10 s. Clients took an address for a node, though it may be a load balancer or a name of all nodes.
So they stayed at a cut-off node for good ([client-1](../bugs/b59f42ed-client-1-a-balancer-leads-to-a-cut-off-node.md), [client-2](../bugs/b59f42ed-client-2-one-name-for-all-nodes.md)).
Nine scripts were written first. Eight failed in all four libraries, and one of those has only a plain list of addresses.

## The design

| rule | why |
| --- | --- |
| Suspicion is kept by the name in `hello`, for each address. A new connection to a suspect is suspect at once. | Otherwise each repeat costs the 2 s of patience, and a roam has room for only four. |
| For 3 s after a setback, an address with two answering connections is dialled again. The client makes one such dial in 0.5 to 1 s. | A balancer goes on choosing the node until its health checks fail. HAProxy with the sample's settings took 7.8 s. |
| A third connection replaces the one suspected longest ago, or is closed if it has reached the node of either. | Connections stay bounded, and a repeat disturbs no traffic. |
| A dial that is closed so doubles the first roam, once. | It has tried no other node, and so shows nothing about the cluster. |
| A dial for the main connection takes a name's addresses in turn. Other dials begin with the one that has worked. | A lane's connection, and a return to the base, want the same node. |
| A session whose patience has run out tells the pool so at least twice a second, and moves as soon as a sound connection is open. | A node holds a repeated call for up to 3 s. A connection that opened after 7.5 s would be used only after 10. |
| Suspicion lasts 7 s, where it lasted 5. | The first node would be tried again before the fourth. |
| A stay closes the connections that have failed, but for the main one. | They would be tried again after each stay, and no other node ever. |

## Options

These were weighed by reasoning, and not built.

| option | verdict |
| --- | --- |
| Have the balancer close the sessions of a node that it marks down | Not every balancer can, and it does nothing for a name. |
| Close even a second connection that reaches the same node | A fresh connection also cures a fault of the old one, and an existing script asks for that. |
| Put only the addresses last that have been reached | Every dead address of a name would then come first, at up to 1 s each. |
| Sort a name's addresses, and take the next | Neighbours tend to be in one zone, and to be cut off together. |
| Count stalls by the name in `hello`, for K312 | Behind a balancer of many nodes, a large message on a slow link would hardly ever get its long grace. K312 stays open. |

## A wrong guess

The balancer was thought to drop a cut-off node after 6 s. So the first version dialled every 0.75 to 1.5 s, and kept the roam of 7 s. It passed all scripts, but behind HAProxy the four libraries took 8.6, 9.0, 16.3 and 16.7 s:
the search could end, at about 9 s, before a dial had followed the balancer's change. A tenth script now has a slow balancer.

## The cost

A client that nothing serves makes one or two more handshakes a second while it roams, if all its addresses have failed it, and one after each stay. One whose calls to a dead shard wait while its others are
answered never stays, so it may dial at that pace for the whole outage. None of this was measured in a large cluster.
