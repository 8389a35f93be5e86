# A node that is cut off must send its clients away

2027-01-01 · nodes and the cluster · current

**The problem.** In `failures.toml`, a `cut` of the hot room's node stalled its clients for 2.4 to 2.7 s (and once for
12 s), though the shard had a new leader after 0.55 s. The node still answers pings, so no client leaves by itself.

**The causes**, from reading the router against those figures:

1. When a shard is silent, the gateway asks its copies who leads. The node's own leader kept answering "I do" until it
   resigned, 0.8 s on, and each answer reset the clock. The 1.2 s of allowed silence came on top.
2. Those 1.2 s were counted for each call. A client that came later, or came back, waited them out again.

**Options.**

- *A shorter allowed silence.* Not tried: it would also refuse every call during an ordinary election, when no other node
  can do better, and each refusal makes a client send all its open calls again.
- *"No packet from anybody" as the sign.* It misses two nodes that are cut off together.
- *Count the copies that answer* (chosen). After four rounds of asking with at most half of the copies heard, no leader
  can be among those that this node reaches. Calls are then refused at the next scan, with a `via`. A leader on the same
  node ends a silence only if most copies answer too. Rounds are counted instead of time, so that a node that was paused
  does not blame the others.

| the hot room's node, at 39,000 events/s | longest wait before | after |
| --- | --- | --- |
| cut off for 8 s | 2,720 ms | 921 ms |
| paused for 6 s | not measured | 1,539 ms, of which a second is the client's own patience |

Ten nodes on one machine with a load average of 62 to 142, at raised priority, data in memory.

**Not explained.** One earlier run had 7,500 walks stall for 2 s while a node that hosted only `/` was paused. Two runs of
that step, one with the same flags on the same disk, gave bystanders a longest wait of 25 and 28 ms. The earlier run had
no priority on a machine at load 100, and 800 moves. Reading found one way for such a stall: a stale route through a
silent shard is mended by its copies' map, and a redirect just before could put off asking for that by a second. The two
now have separate timers. Whether that was the cause is not known.
