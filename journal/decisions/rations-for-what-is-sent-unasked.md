# What a lane sends unasked is rationed

2027-01-10 · cluster · current

## The problem
Under Emberfall's whole load, 800 nodes fell twice and stayed down. Sixty nodes on one machine do the same after their network is squeezed for 8 s, under a load that they carried before. `testing/repro/run storm_squeeze` stages that.
Each gateway asked all five replicas of each silent shard every 100 ms, and probed for detours besides. Those lookups filled the network, so elections failed, so the search went on. That the large runs had the same cause is an inference.

The rule now is that what a lane sends unasked is bounded, and that it sends more only while answers come promptly.

## How it was measured
The 60 one-lane nodes share six cores. Each may get 400 packets a second, and 50 from second 15 to 23. Samples are 5 s apart, so a recovery reads as 2, 7, 12 or 17 s.
**The machine was busy throughout,** with a load average of 60 to 190 on 32 cores. The control, without the squeeze, was well in both of its runs: one on the old code and one on the new.

A busy machine can hide the bug. The first run of the old code shared its six cores with the control, and was well after 17 s: nodes that lack CPU send fewer packets. All later runs had the cores one after another, and the old code then stayed down, twice of twice.

## Each change's gain
Each row is one run, with switches in one build. The figures are for the whole cluster, 2 to 7 s after the squeeze.

| | well after | shards led | gossip/s | dials/s | packets lost/s |
| --- | --- | --- | --- | --- | --- |
| the old code | never | 1 | not counted | 1,315 | 16,711 |
| searches rationed, and nothing else | 17 s | 43 | 5,790 | 434 | 6,707 |
| searches, dials, TCP and gossip | 7 s | 53 | 2,857 | 508 | 3,748 |
| those four but for gossip | 12 s | 44 | 6,199 | 342 | 6,038 |
| those four but for dials | 7 s | 56 | 3,209 | 305 | 2,700 |
| those four but for TCP | 7 s | 59 | 2,488 | 296 | 2,394 |
| those four, and no dial starts afresh | 7 s | 59 | 2,968 | 105 | 2,020 |

**Searches and gossip are the two that matter here.** The ration of dials and TCP's backing off show no gain among 60 nodes, and their runs differ by less than the noise. They are kept for the rule: a node of the large runs had 344 links, and one here has 30 to 55.

With all changes as they stand, the cluster was well after 7 s in three runs of three. A node then sent 40 to 44 lookups and probes a second while nothing was led, and 50 to 56 in the first 5 s, which include its burst.

### Why recovery was slow
With searches rationed, the network stayed full for 17 s after leaders were back. Counting messages by kind showed gossip at 5,000 to 6,400 a second, against 1,600 when calm.
A full network makes replicas late, each late replica changes its shard's record, and every change is news. Among 60 nodes, news could go every 36 ms on each link. So gossip was a second loop. A link now has a burst of 16 messages of news, and then four a second.
From about 400 nodes on the old spacing was already wider than that, so **this gains nothing at 800.** There gossip's cost is in bytes and CPU, which are unchanged.

## The options

**One budget for all searches, served oldest first,** was the prototype. By reading, a hundred shards behind a partition would then hold a new failover's search up for 25 s, and a hundred dead nodes a dial to a living one for 21 s.
So a `Ration` has two lines with separate budgets. First tries go newest first, and repeats take turns.

**A prompt dial only being free** was not enough either. With a third of the nodes dead, each burst dies out after about 50 dials. A prompt link therefore earns two more dials. In the unit test, 400 living nodes among 800 are all linked within 0.3 s.

**Granting rounds once a heartbeat** would cap even prompt rounds at 320 a second. A refund now grants the next round in the same turn.

**No detours while over three nodes are silent** was in the prototype. It would end detours between two zones that have lost their link, where they are needed most. Probes now go through the replicas that answered promptly, or else through one node.

**Hastening TCP only on replicas' links** would bring back the 200 ms wait that [made audits take 14 s](slow-and-lossy-links.md). So the first wait stays at 20 ms everywhere, and only its doubling returns on the other links. That was not measured on a lossy link.

**Raft ahead of lookups within a link** matters only once a socket is full, which the small packets here never achieve. Its gain was not measured. Strict priority would starve gossip behind a snapshot, so one such packet may follow each 64 KiB.

**Never starting a dial afresh** saved most dials, but links would then return one by one after a cut. A dial now starts afresh only for the first link after a quiet second.

**The resolver is unchanged.** Each look-up belongs to a dial, so the ration bounds them too. Dialling the last good address without the 50 ms of grace would send each restarted pod's first dial to its old address.

## In the simulator
`searches.rs` has three gateways call a room on every node.

| | the old router | the new |
| --- | --- | --- |
| lookups and probes a second from one gateway while 95% of packets are lost, among 30 nodes | 677 | 11 |
| the same among 100 | 794 | 16 |
| the longest wait when one zone of three is lost, among 100 nodes and without gossip | 600 ms | 600 ms |

Among 300 nodes, with gossip, the old router's longest wait was 660 ms. The new one was not measured at that size.

An expected failure passed by chance after these changes: audits over a link that loses 15% and repeats after 200 ms. With six draws of the losses, three waited over 10 s and three 9.1 to 9.4 s. The bug is still open, and its test now takes twelve draws.

## What is left
- A gateway still sends all of a shard's open calls again for each new link or detour: 13,000 messages a second during the outage, in few packets.
- Each node makes two dials a second to test its fellows, outside the ration. That is constant, and about 7% of a calm cluster's packets here.
- A node that hears nobody greets up to eight seeds a second. That is bounded for the sender, but 800 such nodes would all greet the same seeds.
- Where a round trip takes over 100 ms, no round is free. Failovers of many shards at once then rest on gossip.
- None of this has run on separate machines.
