# raft-2: a large entry silenced a slow link

2027-01-02 · replication · current

## How it showed
`raft_large_event`, a timer that writes 32 MiB over links of 250 Mbit/s: "not applied after 32 s, 116 new terms".

## Cause
A batch is one entry, an entry is one packet, and a link sent packets whole and in order. So no heartbeat of any shard passed it. After 525 ms the followers
elected another leader, which found the timer still due and did the same. On a node of one lane, a large call or answer silenced Raft in the same way.

## The options

| option | why not |
| --- | --- |
| longer election timeouts | a dead node would be replaced that much later |
| several entries for one batch | it changes the log's format, and checkpoints and new leaders would have to know of unfinished runs |
| heartbeats that overtake | each would get a `mismatch`, and have the entry sent again; and without that answer a lost entry goes unnoticed |
| **pieces on the link, which count as signs of life** | chosen |

## Fix
- A packet of over 512 KiB goes in pieces of 64 KiB. Each class keeps its order, and the others pass between the pieces. The kernel is let hold only 512 KiB that it has not sent.
- Every 50 ms in which pieces of replication have come, the receiver's replicas excuse the sending lane, as they do for [a long turn](engine-2-long-turns.md).
  The receiver says so to the sender, whose leaders then count that follower as answering, and don't repeat the chunks of a snapshot.
  Both stop as soon as the pieces do, so a node that dies is replaced as fast as before. No commit and no answer rests on either.
- A follower's window grew by all of a large entry once that was acknowledged, so that as many bytes of small messages could then follow at once. One message now counts for 1 MiB at most.

## Test
In `loom-node`, `peers::link`: `other_classes_pass_a_long_packet_and_its_own_does_not`, `both_ends_are_told_of_a_long_entry_while_it_gets_on`, and two for a sender that stops and
a link that is retired. In the replica's group tests, `a_long_packet_ends_no_term_and_makes_no_follower_look_lost` and `a_leader_whose_long_packet_stops_is_replaced_within_a_second`.
Only `raft_large_event` joins the two halves on real nodes. It now gives "applied after 2 s, 0 new terms", and has no new term either with 60 MiB at 1 Gbit/s, or with 8 or 60 MiB
at 100 Mbit/s. Its nodes have one lane each.

## Cost
- **Availability.** The shards that one lane leads share its links, so all of them wait while a large entry of one is being sent.
- **Speed.** Entries of over 1 MiB go to a follower one at a time. It was not measured.
- **Protocol.** Three more kinds of frame, and a node's number of lanes in its hello, all within version 7, which has not been released.

## Two sizes that nothing counted
Both were found by reading. A leader that did not serve yet kept 16,384 messages of any size, and now also stops at the lane's memory for queued calls
(`a_leader_that_does_not_serve_yet_keeps_only_so_many_bytes`). Every chunk of a snapshot carried the whole manifest, outside the window, and now only the first does. That has no test of its own.

## A second opinion
Nothing broke. `raft_large_event` also has no new term with two lanes on each node, with 2, 1, 3, 1 and 2, and with 1, 3, 2, 4 and 2. If no packet is divided, the first two tests of the link fail, and without
`handle_receiving` so does the first of the group's. The other three guard what had to stay, such as that a leader whose pieces stop is replaced within a second.

Vital packets now pass replication on a node of one lane, as they always could where that has links of its own. The pinned `Hello` gained only the number of lanes. The test of a flood now asks the link,
which has taken that choice over from the queue, what goes next. Both are as strict as before.
