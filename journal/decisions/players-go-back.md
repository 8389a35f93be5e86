# Players go back when no node can serve them

2027-01-10 · clients · current

## The problem

Sixty nodes with 3,000 players, each on its own socket, stayed down for good after their network was squeezed for 8 s. A budget for the search for leaders cures that for shared
connections, but not here. A client left any node that gave it only retryable errors for 2 s, and a node disconnected every subscriber after 3 s of silence. In a general outage that
spread the players of each shard over all nodes. Under 10% of calls were then direct, and the same load needed more packets than the network had.

A node can't tell whether it is cut off or everybody is. Only the client sees that one node after another fails it.

## The design

| who | rule |
| --- | --- |
| a client | It roams as before for 7 s after its first setback. Then it goes back to the node that last served it or was last named, and stays for 6 to 12 s, with pauses of up to a second. After each stay it tries one other node. |
| a client | Its usual pause after a retryable error is between half and all of what it was. |
| a gateway | It sends a shard that has been silent for 0.8 s no repeated renewals, questions or counts. The search for the leader asks for them all. |
| a gateway | Before it disconnects the watchers that it has served, it names another replica to them. One that it has never served is put off with an error, and keeps its connection. |
| a gateway | It advises all watchers afresh once a silent shard is heard. |

## Measurements

The rig has 60 nodes in ten network namespaces, on six cores, with 1,000 events/s and `--socket-per-player`. A node may get 400 packets/s, and 50 for 8 s. The cluster is *well* in a
window of 5 s if it serves 80% of the load, with few refusals and open calls. The players are the runner's, which use the Rust client's `Roaming`; the libraries themselves were not in this rig.

**The machine was badly overloaded** (load averages of 100 to 300 on 32 cores), and the nodes got 2.3 to 4.7 cores. Runs with the same settings differ by 5 s or more. Each figure is one run.

| nodes | players | well after | direct calls, 22 s after the squeeze; 27 s after |
| --- | --- | --- | --- |
| the search's budget only | as before | stays down | 8%; 6% |
| the gateway's rules, without the search's budget or the named replica | go back | stays down, with 1 shard led | |
| all budgets, and the gateway's rules without the named replica | as before | stays down | 2%; 2% |
| all budgets and all the gateway's rules | as before | stays down | 9%; 8% |
| all budgets, and the gateway's rules without the named replica | go back after 7 s | 27 s | 80%; 77% |
| the same | go back after 3 s; after 1.5 s | 17 s; 17 s | 77%; 98% and 75%; 99% |
| all budgets and all the gateway's rules | go back after 7 s, and take hints in a client's order | 22 s, 17 s | 71%; 95% and 72%; 99% |
| the same | go back after 3 s; after 5 s | 17 s; 27 s | 88%; 99% and 72%; 93% |
| the same (**chosen**) | go back after 7 s, and follow the first outcome's `via` | 22 s, 22 s | 71%; 96% and 70%; 96% |

So the cluster came back in all nine runs that had both the budgets and the returning players, and in none of the four that lacked either. **The mark of 20 s, with 90% of calls direct by then, is missed** by one or two windows.
Most of that time the network is full of the backlog, and elections go on.

The gateway's rules alone cure nothing, and their separate gains are within the noise. Tests count them instead: a subscription sends a silent shard 3 questions where it sent 67 in 20 s.
The jitter's gain was not measured.

## Options

| option | verdict |
| --- | --- |
| Go back as soon as a second or third node has failed (1.5 or 3 s) | It was well after 17 s in three runs of three, so probably 5 s sooner. But a client that meets three cut-off nodes in a row would wait 12 to 18 s where it waits 6. That happens when a zone is cut off, and no wait may pass 10 s. With 7 s, every search that ended within 10 s is unchanged. |
| Go back early if the three nodes were all replicas of the shard, and so a majority | Not built. It might have both gains, but a client does not know which nodes are replicas. |
| Never disconnect a subscriber that has not been served | At a cut-off node it would wait for its client's 6 s, or for ever if that has no such limit. The error keeps the 3 s. Only guided connections get it, since other programs may not expect it, and have no node to keep to. |
| Keep the count of setbacks for each session | A server with thousands of sessions would always have one that roams. One count for the client is bounded. So that a stuck mirror can't keep calls at a cut-off node, the first setback of a call begins the count afresh. |
| Slow renewals down to one in 2 s | That still grows with the number of topics. Sending none does not, and the search already finds out when the shard is back. |

The price is that a client whose own node is still cut off when a long outage ends may wait for the rest of its stay, up to 12 s. A stay has since been cut to [6 to 8 s](../bugs/b59f42ed-K313-a-stay-of-twelve-seconds.md).

## Wrong guesses

- **The runner had a collapse of its own.** Short of CPU, a thread left its players' pongs unread, called their nodes silent, and dialled ever more: 10,400 sockets for 3,000 players, with greetings unread for over 4 s.
  Few calls reached the nodes at all. Real players read their own sockets, so a thread that is behind now counts no silence for them. The rows "as before" have the old runner, and so include this loop.
- Players were thought to return slowly because advice is repeated only after 30 s. By reading, the runner also dropped any advice that came while it was dialling. It now keeps it.
- The runner's shared links took an error's `via` as the room's route, and left a node at its first error. Clients do neither. A scenario that cuts a node off now shows the 2 s that a real client waits.
- A subscription that had been put off was asked for again at the same node before another had been dialled, which would have doubled its failover. The shared script caught that.
