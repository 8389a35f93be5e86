# The evening again

2027-01-09 · runs · current

## The questions

[The last evening](2027-01-08-the-evening.md) had a p99 of over 5 s after each loss of power. One machine can't carry that load, so twelve machines of eight cores and six for the load must tell:

1. Do heirs on eight machines, and lanes that have first claim on their cores, remove those windows?
2. How few cores carry the evening?
3. Do the p99, the memory and the disks level off in half an hour?
4. Does a cluster of 800 nodes on those machines form, and fail over as fast as a small one?

## The evening at 2ec5fda2

The faults, the machines' sizes and the checker's share were as before. So the first fault again hit the world's node, and not the festival's. The floor had 75 to 95 ms, and hosts withheld up to a third of a machine's time.
Each row is one run, without a profile. Each cell is the worst p99 of 10 s, in ms.

| build | µs an event | before any fault | one lost | one frozen | two lost | longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| 48a8b275, on other machines | 26 | 778 | 5,571 | 524 | 5,308 | 14.3 s |
| 2ec5fda2, without link-time optimization | 29 | 211 | 6,554 | 754 | 8,782 | 22.6 s |

The 63 million events that were checked were right. `waits`, `bystanders` and `moves` broke, and 10,041 events were left unsent.

**Outside the faults it is better.** Eight of the first ten windows were within 130 ms, and regions were moved apart 46 times, not 175.

**After a loss it is no better,** although the eight shards now went to eight machines. The samples of both evenings show the same picture:

- A shard fails over whole, to one lane, whose work then doubles. Those lanes had no idle time, while their neighbours had 10 to 40%.
- Lanes waited for their cores for 20 to 50% of the time, behind side jobs, writers and tunnels. A full lane waited nearly as long as an idle one.
- The guest's windows then narrow. The runner's windows held 73 to 95% of the slowest events' time, and the balancer needed tens of seconds to move the excess.

So the guess that repair caused the worst window was at least incomplete: here that window came before any repair.
Two things are untried: keeping side jobs off the cores of lanes with guests, and giving each lane several small shards, so that a failure spreads by itself.

Fewer cores were not tried, since 96 do not keep the promises.

## Levelling off

Five lanes of the same shape played cdc5679d for 25 minutes on one machine, once. Bytes for an event peaked at second 930, and memory was level from second 1,020. The earlier run of 15 minutes probably ended just too soon.

In 7630cb8c, which is not merged, a traveller's `ack` also frees its results at its old address. A travel then left 87 bytes, not 156, and an event wrote 1,290 to 1,460, not 1,530 to 1,920. Memory did not fall, and no seeds were played on it.

## The second evening, with an outage of 70 s

The same machines played 2ec5fda2 again, built with thin link-time optimization. An event took 26 µs. One host withheld about 45% of its machine's time for minutes, and that node had handed seven of its shards to their heirs when the first fault came.

| | worst p99 of 10 s |
| --- | --- |
| before any fault | 582 ms |
| one lost | **over 68 s.** In two windows over 1% of the events were never sent |
| one frozen, as that backlog cleared | 4,260 ms |
| two lost | 606 ms |

The longest wait was 78 s, for bystanders too, and 756,277 events were left unsent. The 62 million that were checked were right.
All eight lost shards served again, warm, within half a second. But one survivor then led 13 shards, and one of its lanes had no idle time. The waits ended only as the festival did, 50 s after the lost node had returned.

**The cause is not established.** That lane's counters moved in jumps, so its turns probably lasted for seconds. It spent about 55% of its time on events, 25% on peers' packets and under 1% on replication, and other nodes began detours 7,900 times.
That suggests a cost which grows with the backlog, on a lane that also looks after common links. No profile was taken, and no test reproduces it.
No evening at 48a8b275 showed this, so handovers by starved lanes, the earlier detours and the runner's new patience are all suspects.

## 800 nodes

Sixteen of the machines ran 50 nodes of one lane each, at 2ec5fda2, with TLS. The cluster was ready in 17 s. 80,000 players in 800 regions then offered 8,000 events/s for 150 s, once. Every event was checked, and every check passed.

The p99 of 10 s was 22 to 89 ms, and highest in the last two windows, for a reason that was not traced. A node took 0.04 cores and about 85 MB.
Two nodes were killed, a minute apart. Their shards paused for 52 and 139 ms, and the cluster tolerated two failures again after 11 and 13 s, of which 10 s is the wait before repair.

A node had 10 events/s, where the design load gives it 1,900, and no higher load was tried. So the cost of a busy cluster of this size is unknown. So are a repair's bytes, silent machines, and 800 separate hosts.
