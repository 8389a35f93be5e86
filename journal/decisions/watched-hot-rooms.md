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

## With checked crowds

Each figure is one run, with five nodes of one core, TLS and 20,000 events/s. The machines were busy, and runs of one build differed by a factor of two to four. Mirrors had a server's token, and so saw all gold and items too.

| p99 in ms, after each change in turn | mirrored: replies; updates | subscribed, with 22 moves and a kill: replies; outputs |
| --- | --- | --- |
| at first, when mirroring players also subscribed | only 11,000 events/s | 844; 885 |
| a view is not published during a round, and the leading lane keeps none of the crowd | 180; 1,311 | |
| keys are compared by their first bytes, feeds give way to waiting calls, and a write counts as 16 KiB | 106; 307 | 170; 3,408 |

On another machine, all of these together took mirrors alone from 10,700 events/s and 7.8 s to all events, with 96 and 860 ms. Subscribers without faults had 42 and 118 ms there, and 21 and 63 ms in the best run elsewhere.
With moves and a kill that machine showed no gain: 573 ms before, and 664 after. Its outputs went from 1.0 s to 3.9.

- Mirrors that were served across several publications had many different stamps, and each stamp needed its own differences.
- It was a wrong guess that an allowance which grows with the turn leaves events half of the time. Events get a slice of 0.5 ms, however long the turn is.
- Visits of 256 KiB were to let a lagging crowd catch up. With the other changes they gained only 5% on one lane.

**One lane alone** answers 12,000 events/s at a p99 of 27 ms, but makes only 6.6 of the 8.1 million deliveries a second, and 3.7 million in JSON. With mirrors it has 55 ms, and updates take 1.6 s.
The bare server needed 0.81 to 0.91 of the same core for its sockets alone, at 91 to 115 ms. The earlier run that made all deliveries was not repeated.

**Small rooms are bound by writes.** With 100 nodes and 2,475 players of the Rust client, all hold one socket at their rooms' node. That node takes 0.58 cores for subscribers, where the bare server takes 0.27.
For mirrors it took 0.90, and takes 0.64 with a period that grows with the lane's busy mirrors. Idle mirrors leave it at 0.06. The whole cluster took about 0.85 more than when idle, but the idle cost varied by 0.2.
Subscribers did not get that period: by arithmetic, 100 ms would save only a fifth of their writes.
