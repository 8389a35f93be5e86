# The loops that were left after the search had its ration

2027-01-10 · cluster · current

## The problem
[With its rations](rations-for-what-is-sent-unasked.md), a cluster came back after a squeeze, but slowly. In `storm_squeeze`'s settings it took 15 s when sampled every 2 s, and 23 s with a socket for each player.
[On 800 nodes](../runs/2027-01-10-800-nodes-after-the-cures.md), peers that were only slow caused 21,102 detours and up to 64,000 lookups a second.

## A simulator that can collapse
Each simulated machine now has a `Capacity`: packets a second with a queue of 50, and a lane's time for each packet. The `storms` scripts put 30 nodes behind a load balancer, and leave the busiest a quarter of its packets and half of its time.
They are deterministic, and take about 10 s each. The ration of searches and the cures below were taken out with temporary switches, and gossip kept its ration for each link. Four of the six scripts then failed.

| | without the cures | with them |
| --- | --- | --- |
| packets a second for each node: when calm; at half of that capacity; while each node is alone | 196; 535; 762 | 186; 186; 65 |
| well after a full restart under the players | not within 15 s | 7.1 s |
| well after four squeezes of packets, for 8 to 30 s | not reached | 4.3 to 5.5 s |
| well after a squeeze of lanes' time | 9.3 s | 8.3 s |
| the longest wait when a zone of three is lost | 1.18 s | 1.06 s, and 1.12 s among 300 nodes |

**My first model dropped what found no room.** Its last calls then waited for the gateway's timeout, and a restart took 10.9 s. Real links are TCP, which repeats, and loses packets only when it breaks. The model now does that. It has no dials.
Two more things changed while the scripts were written. An outage may cost as many packets as the *busiest* calm node gets, since a bound at the mean was met exactly. And the calm is judged 4 s after lanes begin to take time, since waits of 580 ms came first.

## What each change gains
The simulator's figures have one switch off at a time. Real runs were on a machine with a load average of 50 to 200, and differ from run to run by more than most of these gains.

| change | why | gain |
| --- | --- | --- |
| A leaderless replica asks for statuses every 700 ms after the first second. It asks for votes only while a majority answers, and ever more seldom. | A leaderless shard sent four times the messages of an idle one. | 187 to 65 packets a second while all are alone. On real nodes, Raft's messages in the outage fell from 10,000 a second to 3,000. |
| A lane with many false alarms asks one replica after 200 ms, and all after 300. | A slow answer brought ten more messages, which were prompt and so free. | 250 lookups for 50 slow calls became fewer than 50. Without it the scripts' cluster did not carry its load. |
| Replicas that have answered are asked again only after 500 ms, and repeats have a burst of 8. | They tell of a new leader unasked. | 4.1 to 3.7 s after a partition |
| A search's rounds after 0.8 s are never free. A burst of misdirected packets gets one answer. | Both peak just after a squeeze. | The first showed none. The second took lookups and probes from 61 to 53 a second. |
| Gossip's news has a budget for the whole node. | Each visit had a burst of its own. | None in the simulator. On real nodes the peak fell from 4,900 messages a second to 2,900, with all other changes on. |
| Up to 16 watchers get their plan at once, and a subscription's question is repeated ever more seldom. | Scattered watchers filled the network, so their counts were never complete. | The plan alone showed none: 17 s with it and 14 s without, one run each. With both it was 11 s. The rarer questions were then taken out again, since they sent a subscriber of a lost leader elsewhere a second later than its test allows. The figures below still include them. |
| A node of a large cluster greets one seed in 10 ms for each node, and an isolated one dials no fellow. | 800 isolated nodes would greet their seeds 2,400 times a second. | At most 110 greetings a second among 200 nodes. No run had 800. |
| A detour is taken 100 ms after its echo, and calls are sent again only if a link or a detour may have lost them. | A slow leader answers on both ways at once. | A script shows no detour and no copy. It was not measured on real nodes. |
| A turn reads packets for 10 ms. | See [`backlog.rs`](../../crates/node/src/worker/backlog.rs). | Only unit tests show it. The simulator's turns have no such slice. |

On real nodes the default storm was well after 7 s in each of seven runs, on six builds that had most of these changes. `status`, `where` and `/metrics` answered every time in the three runs that asked.

## Options that lost
- **Waiting 100 ms after the echo, and nothing else,** made a call across a dead link take 550 ms, where 500 are promised. The probe now leaves at 350 ms exactly, not at the next look.
- **A wary lane that asks nobody for 300 ms** would have doubled the cost of a stale route. So it asks one replica for the map.
- **Making false alarms pay from the ration** would delay the next real search by up to 750 ms. It was not built.
- **No free rounds while long searches queue** took lookups from 61 to 58 a second, which is noise. It was dropped.
- **A 200 from `where` with a guess** would mislead a program that waits for a failover. The guess is `last_known` in the 503.
- **Fewer routine dials of fellows.** They are constant, and 16 of a node's 4,000 packets a second at full size, by estimate. Fewer would leave `tolerates` wrong for longer.

## What is left
- **Lookups and probes miss their mark of 50 a second.** A node sends about 25 while the squeeze lasts, and over 100 in the 2 s after it, when the links deliver what they have held. The check's window has both, and gave 53. That is storm-1. Its demand has left `storm_squeeze` unchanged, for `storm_searches`, which is expected to fail.
- Gossip doubled during the second run of 800 nodes. By reading, news of load alone goes every 150 ms, and other news every 480 ms at that size. So a cluster that calms down sends more messages, up to 27 a second from each node.
- Players with a socket each still roam for 7 s in a general outage. Their first calls after it are all passed on.
