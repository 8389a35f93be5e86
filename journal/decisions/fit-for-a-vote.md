# A node shows that it is fit before it gets a vote

2027-01-10 · cluster · current

## The problem

A node got replicas once it had been up for 3 s, and founded shards at once. Two checks on real nodes showed what that costs when ten machines join five.

| the ten | before | now |
| --- | --- | --- |
| lack the cluster's id, never pass `/healthz`, and are destroyed after 40 s | 9 of 10 rooms no longer answered | 0 of 10 |
| can dial out, and can't be dialled | `tolerates` said 2, and one loss stopped a room for over 40 s | two losses, and no room waited 10 s |

Loom took "nobody has missed it" for "it is well". And a link works both ways whoever dialled it, so a leader saw healthy followers that could not have elected one of themselves.
[The manual](../../docs/internals/cluster.md#fitness) has the design. The options below were weighed by reading, except where a figure is given.

## Options

| for | option | verdict |
| --- | --- | --- |
| finding broken links | Every node pings every other | 640,000 pairs among 800 nodes. |
| | Fellows ping each other over their links | A link outlives the firewall rule that would refuse it, and an election between lanes needs a new one. |
| | **Fellows open a new connection, in turn** | Chosen. Two handshakes a second for each node, at 25 nodes and at 400. Founding dials under ten pairs for each node. |
| keeping a bad node from a vote | Hold the learner until it has reached the voters | It copies the shard for nothing, and a new leader must know to hold it before its first turn. |
| | The learner gossips whom it has reached | Every node hears of every addition once more. |
| | **Vet the links before the learner is added,** and call it off if the node then becomes unfit | Chosen. It costs a round trip and a handshake, and Raft is unchanged. |
| a node that nobody can dial | Let each placer find out by vetting | Ten such nodes would hold a repair up for 2 s each. |
| | Any incoming connection counts | Newcomers in one closed subnet would vouch for each other, and a seed's address is not the advertised one. |
| | **A node with a replica dials the advertised address** | Chosen. |
| a node without the id | Always unfit | No cluster could be founded or restored, since the id is drawn then. |
| | Fit if its leader lacks the id too | One such leader would give a shard to ten such newcomers. |
| | Fit while fewer than five nodes have it | One lost node of five would open the door. |
| | **Unfit once any node has it** | Chosen. Replicas crowd onto the first nodes if the id comes slowly. |
| a lost replica, with only unfit nodes free | Use one, as better than none | Three long reboots in turn would move a quorum to machines that are about to be destroyed. Refused. |
| the same, with only nodes that miss one fellow | Use one | Chosen. It is durable, and `tolerates` does not count it. |
| a wrong clock | Unfit | Ten newcomers with one wrong clock are the majority, so the old nodes would be emptied. It fails no health check either. |

`tolerates` counts the largest set of healthy replicas in which all pairs can dial. A star would do for a leader, but not for an election: the one that reaches all may have the shorter log.

## Wrong guesses

- **That a node should renew its proof every few seconds.** That broke the test that an idle node talks to four peers. It now asks only while another node's record says that it can't be dialled.
- **That a founder can take whichever nodes are fit.** Nodes that start together become fit one by one, so all shards would have crowded the first five. A founder waits up to 3 s for those that are starting. This was found by reading.
- **That a founding could be given up on one look every 5 s.** Founding began 150 ms later, so that look fell just before a member's return. A member must now have been down for 2 s.
- **That a disk of 1,000 bytes is full.** The reserve is a share of the disk, so an empty one has room. Placing by bytes is another matter.

## Drains, and nodes that are away

A drain succeeded while a paused leader was adding a replica at that node. Asking every leader would make each drain wait for any shard that has none. So the node refuses new replicas, and its record lists what it has,
once every lane knows of the drain. `may_stop` goes by the same list. A first idea was to tell a learner from a left-over replica by the version of its members. A left-over replica can be added again, so the drain waits for both.

A saved directory forgot that a node was lost, so a deploy after a full stop never ended. Reading it back as lost would also have let a wiped former member vote sooner, on a declaration that may be stale. So only deploys go by it.

An old node showed a value without its new member while the new nodes were down. Counting every node that is down would let one dead old node keep a finished deploy open. So only a later build counts while its nodes are down.
