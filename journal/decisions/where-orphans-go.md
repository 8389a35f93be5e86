# Where a lost machine's shards go

2027-01-08 · replication and disks · current

**The problem.** In [the evening](../runs/2027-01-08-the-evening.md), two machines of twelve were lost at once. The p99 was 5.3 s, and the longest wait 14 s.
The nodes' logs show that the 16 shards fell 8, 4, 3 and 1 on four machines, and that ten of them started cold.

**The wrong guess** was that those ten had lost their heirs. Only two can have. With three survivors a candidate needs every vote, so only the longest log can win.
A cut reaches a leader's followers one after another, and the last to lose it has the longest log of *all* that leader's shards. One machine won all eight of one node's, six of them cold.
That is inferred: the logs don't say why a vote was refused.

**The roofline.** Sixteen shards on ten machines are two for a machine at most, and one for a lane. At most two shards of the sixteen lose their heirs.

## The heir leads, whoever wins
| option | verdict |
| --- | --- |
| A voter sends the candidate the entries that it lacks | Not built. Entries would come from another replica than a leader, which Raft's proof does not cover |
| The leader sends no follower an entry before the heir has it | No. It adds a round trip to every commit |
| **The winner passes the lead on** | **Chosen.** It is the usual transfer, and costs a second election only where the first went wrong |

Replicas without a leader exchange statuses anyway, and those now say how warm each is. The winner starts no engine while it passes the lead on, and gives that up after 250 ms.
A follower that refuses the heir for its short log campaigns after 10 to 40 ms, where it used to leave the heir 100 to 300.
`a_cold_replica_that_wins_by_a_longer_log_passes_the_lead_to_the_heir` failed before: the heir never led.

## Both ways round the ring
All of a node's shards had the same four followers. These are counts for 800 nodes of eight lanes, without zones:

| followers | machines that inherit from one node | peers of a node | sets of five | sets of three machines whose loss costs a quorum |
| --- | --- | --- | --- | --- |
| the next four, as it was | 4 | 8 | 800 | 4,800 |
| a shuffled ring for each lane; not built | 8 | 64 | 6,400 | about 38,400 |
| **the next four for four lanes, and the previous four for the others** | 8 | 8 | 800 | 4,800 |

A node and the four before it are the same five machines as the first of them and the four after that. So the second direction is free. With zones each direction has a plan of its own, and so up to twice the sets.
Two lost machines now leave a survivor two shards at most, apart from the two without an heir. The shuffled rings would do better only where two lost machines are near each other, which is rare in a large cluster and can't be helped in a small one.

**What it costs.** A cluster with more than four lanes a node moves half of its shards' replicas once, after the upgrade.

## A cheaper cold start, which failed
Commit cc311875 has side jobs build the pages of a cold leader's inherited tail while it serves. Five nodes of two cores had 300,000 players and 90,000 events/s, and two nodes were paused. In each run one shard of the four started cold.

| three runs each, in turn | p99 of those 10 s, ms | longest wait, ms | the cold shard's tail, MB |
| --- | --- | --- | --- |
| the lane builds each page as it is needed | 385, 283, 262 | 1,047, 835, 764 | 20, 10, 12 |
| one side job builds them ahead | 446, 418, 356 | 1,387, 1,180, 1,093 | 21, 27, 23 |

It showed no gain, and was not kept. Its runs had longer tails by chance, and larger nodes were not tried. The cold shard began to serve 130 to 380 ms after the warm ones, since its followers first leave the heir its head start and then read the tail.
