# Watched hot rooms

2027-01-08 · feeds · current

**The problem.** A room of 2,000 players, each with a socket and a subscription, collapsed. The lane made, encoded and checksummed a message for each pair of output and
subscriber, with no bound on a turn. Each connection could hold 256 KiB before it counted as congested, which for 2,000 is the lane's whole bound.

**The roofline.** At 12,000 events/s the room emits 4,000 outputs/s of about 100 bytes, so its subscribers get 800 MB/s. Each write costs the kernel about 10 µs
beside its bytes. A write to each subscriber every 50 ms is 40,000 writes/s. The kernel alone thus takes most of a core.

**Measured** with five nodes, one core for the room's node, and a load program in C, on a machine that was busy with builds. Each row is one run of 5 or 6 s at 12,000 events/s.

| | replies/s | p99 of replies | deliveries/s | the node's memory |
| --- | --- | --- | --- | --- |
| before, nobody watching | 11,900 | 23 ms | | 53 MB |
| before, all subscribed | 640 | 5.4 s | 430,000 | 1,253 MB |
| shared frames, and 768 KiB for feeds in each turn | 11,900 | 45 ms | 2.6 million, 3 s late | 57 MB |
| the same with mirrors, whose snapshots were not shared | 3,700 | 3.4 s | | 198 MB |

Sharing and pacing were not measured apart.

**Two wrong guesses** show in the last two rows.
- A fixed allowance for each turn was to give feeds about a third of a busy lane. But turns grow with their events, so feeds got less while the lane still had time. The allowance now grows with the turn.
- Snapshots were thought too rare to share. Picking 2,000 of them took over 10 s, and the view's history holds about a second at that rate. So every mirror needed another snapshot at its next turn.
  A snapshot is now the difference from nothing, and is split and shared like any other.

With the growing allowance, the same room answered 12,000 events/s at a p99 of 25 ms, and made all 8.1 million deliveries/s within 170 ms of their calls at p99. A bare server that writes every 50 ms took 132 and 120 ms.

A third wrong guess was that differences are cheap once they are shared. With 2,000 mirrors of servers spread over five nodes, and 20,000 events/s offered, 4,000 were answered. Sharing the servers' updates and charging
differences to the allowance made that 14,400. Putting off the next publication in proportion to that work made it 19,100, at a p99 of 370 ms.

**Options that were not taken.**
- *Writing a shared frame without a copy.* Copying took 4% of the profile and the writes 31%. Send buffers are now pooled, which also leaves an idle socket without one.
- *One frame for all mirrors.* An update names its mirror, and has private changes. So only the encoded public changes are shared.
- *Relays that subscribe for others.* They would need their own leases, retention and failover. A multicast that names its receivers needs none, since gateways already repair a lost feed.
  The price is that the shard still hears from each lane once a second, and that the lanes behind a dead relay lag by about a second until it counts as down.

An answer from the shard can overtake relayed outputs. A lane that believed it would ask for those, get another such answer, and never stop. So it ignores an answer's count while outputs flow.

**Where watchers go.** A field on `subscribed` could not tell a spectator that its room has moved, and older clients need not ignore a new kind of message. So a client asks with `guide`, and gets `via` messages.
Clients could have followed the `via` of replies with their feeds, but that would draw a whole crowd back to its room. The leading lane counts the audience for over a second before it plans,
since a new leader would otherwise take the first count for the whole crowd.

At first the hosts were as few as could carry the crowd, by the latest counts. `a_crowd_spreads_over_a_few_nodes_and_stays_when_its_room_moves` then failed: it allowed 1 to 299 of 900 watchers to move
after their room. By reading, watchers who have just moved can be in no count, so a plan drops a host that the next one needs again. Now the crowd's size sinks only slowly, and a node with 64 of it stays a host. Nobody moves.
