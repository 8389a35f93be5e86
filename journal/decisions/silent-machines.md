# Noticing a silent machine sooner

2027-01-08 · replication and disks · current

**The problem.** When one of six busy nodes was paused, its players waited 1.05 to 1.15 s. A new leader served after 0.52 s, and clients left the silent node after a second.
Twelve parts of the code each judged silence by a constant of their own, and the replica compared three kinds of timestamp with six multiples of its timeouts.

**The floor.** TCP repeats a lost packet after 200 ms. The watchdog needs up to 200 ms and a dial to vouch for a long turn, and 275 ms to name a handler that hangs. An election must come after all three, so a leader needs about 300 ms beyond its longest usual silence.

| option | a new leader serves after | verdict |
| --- | --- | --- |
| 500 ms, with heartbeats of 100 ms | 0.52 s | An idle leader may be silent for 200 ms, so this is that margin |
| 200 ms and 40 ms, in a prototype | 0.21 s, but clients still waited 1.08 to 1.28 s | No. It is under the floor, and an idle node would go from 0.8% of a core to about 2% (estimated) |
| A moving average of the gaps between messages | not built | No. The average is shortest just when the calls end, and the gap grows tenfold |
| **A busy leader promises its next message within 50 ms** | under 0.45 s in the simulator | **Chosen.** The margin is the same, and a busy shard sends that often anyway |

On six real nodes of one core at 15,000 events/s, with a runner that leaves a silent node after 350 ms, three pauses gave longest waits of 465, 492 and 501 ms. That is one run, and a fifth of the load of the figures above.
At 70,000 events/s on quiet cores they were 632, 860 and 849 ms, against 1.7, 4.0 and 3.8 s at a4c880fb. So the aim of 0.6 s is missed there, probably since the cold successor must also clear the backlog.

**What it costs.** A whole machine that stands still for 375 to 525 ms now loses its busy shards. Four rules narrow that. A leader is not held to its promise in the first second of its term, nor for 10 s after a stall of 175 ms,
nor by a follower that stood still itself. And the watchdog now vouches once for any long turn. A lane that hangs on its disk is therefore replaced up to 200 ms later than before.
No answer rests on a lease, since reads are committed too.

## One estimator
`Liveness`, in `units`, now serves the follower's lease, the leader's view of its followers, the replica's contacts and gossip. Vouching, long packets and the observer's own stalls are its inputs. `Silence` has the degrees on one scale.

One shared *instance* for each node was considered, and not built. A replica that can't write keeps quiet on purpose, a link may work in one direction, and one lane may be stuck while its node gossips. A node's word on one channel must not excuse its silence on another.
Attempts, moves, subscriptions, mirrors, the liveness probe and the placer wait for one particular answer. They keep their own timestamps, and take only their limits from the scale. The router still counts rounds, and links have TCP's timeout.

## The successor
It was whichever follower acknowledged first, so two orphans often went to one lane. The leader now names an *heir*: the follower with least load, or among equals the next by id. The heir is sent entries at once, and wins ties for being one of the two eager followers, so it is a third only while it is slower.
When one failed node was the other's heir, both shards can still meet. A full lane then passes the second on, without a checkpoint, where it used to wait 12 s.

The first try never passed one on. It took a lane for full only when a whole shard's windows were narrow, and a shard of one busy room narrows only that room's. `the_shards_of_two_busy_nodes_that_fail_together_go_to_different_lanes` failed on that.

## A leader that stops
[Warm heirs](warm-heirs.md) have replaced this. With a tail of 256 entries or more it now makes a checkpoint before it hands over, which ends what was left of [outside-1](../bugs/outside-1-outside-2-stalls-of-a-hot-room.md) in the simulator: `a_leader_that_stops_leaves_a_short_tail` was an expected failure, with 617 entries.
A stop may take 3 s longer for that. Loading one very large context still stops the successor's lane: `known_busy_leader_is_stopped` had a wait of 0.78 s.

## What the shift in timing showed
- When all disks filled together, a leader handed over to a follower that had not yet said that it was full. A task's result went with the term, and the task was parked at its deadline. The leader now waits three ticks.
- Calls that came after an unacknowledged refusal went to their shard one for each commit. `good_calls_behind_a_thousand_with_bad_arguments_need_only_a_few_retries` failed, with 328 replies in its first second. They now go together.

## The router
The router has since come to use `Liveness` too. It counted rounds, so that its own pauses were not held against a shard, but each refused connection began a round at once and so counted as 100 ms of silence.
Its three counts are now degrees of the one scale, and it excuses the time by which a round is late.
