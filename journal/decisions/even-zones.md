# Even replicas in zones

2027-01-08 · nodes, moves and balancing · current

**The problem.** A missing label counted as a zone, and so did a zone of any size: one unlabelled node beside two zones got a replica of every shard. And a shard passes over the nodes of a zone that has its share, so whoever followed a run of one zone on the ring got many.

**The options.** A ring for each zone, with picks by rank, would be perfectly even. It was not built, since one new node shifts all ranks in its zone, which would move a replica in about a third of all shards (estimated).
Consistent hashing with bounded loads keeps changes local: a shard also passes over nodes that have 1.4 times their even share. Among 800 nodes in three zones, a new node then moves 6.5 replicas on average, where the least possible is 4.

| most replicas on one of 800 nodes; the mean is 5 | before, in a model | now, in the unit tests | may a zone be lost now? |
| --- | --- | --- | --- |
| three even zones | 20 | 7 | yes |
| 45%, 45% and 10% | 33 | 14, and `status` says why | yes |
| two, and a third of 8 nodes | 164 | 140, and `status` says why | yes |
| two, and a node without a label | 800 | 5 | no, and `status` names the node |

**A small zone.** Counting a zone only from a fifth of the nodes would have broken P7 for a cluster of 4, 3 and 1 nodes, which the drill `a_zone_is_lost` has. Passing over a third zone with under a twentieth of the nodes was built, and gave 7 in the third row.
A second reading took that out again. It broke P7 too, and a cluster that could lose a zone before the upgrade would have moved its replicas until it could not. So a labelled zone of any size counts.
