# engine-2: a long turn cost a lane its shard, and the next leader repeated the turn

2027-01-02 · events · current

This page also has the design that [engine-1](engine-1-large-pages-after-a-failover.md), [engine-3](engine-3-slow-callees.md),
[features-6](features-6-follow-ups-that-never-end.md) and [features-10](features-10-many-timers.md) share.

## How it showed
An event that took between about 1 and 2 s never ended. `engine_slow_handler` (1.3 s) had "no outcome after 30.0 s, 19 new terms". From a timer it went on with
no client (`engine_slow_timer`), and so did a loop that was due to be rejected at `EVENT_STEPS` (`engine_passed_limit`).

## Cause
A lane runs Raft and handlers on one thread, and sends no heartbeat within a turn. After 525 ms its successor was elected. When the handler returned, its term was
over and its batch was dropped. The next leader ran the same call.

## The design
Three rules, of which each covers what the others can't.

1. **A lane that is alive and working keeps its lead, for a bounded time.** A handler can't be cut into slices, so this is the only cure for a slow one. It is also
   the net beneath Loom's own work.
2. **Loom's own work is done in slices,** since everybody else on the lane waits for a long turn even if no election follows.
3. **A repeat does not redo finished work,** and a deadline allows for work that is known to take long.

| option for the first rule | why not |
| --- | --- |
| longer election timeouts | a dead node would be replaced that much later |
| Raft on a thread of its own | it would send heartbeats for a lane that is stuck for good, and a batch would cross threads twice |
| renew the watchdog's *suspicion* of a handler | it sees only handlers, and not loads, `Engine::open`, or the commit of a large event |
| **the watchdog vouches for any long turn in which the thread works** | chosen |

## Fix
Each lane shows the watchdog when its turn began. From 100 ms on, and then every 100 ms, the watchdog tells the other replicas of that lane's shards that it is busy.
It does so only if the thread has used the processor since the last time, or sleeps in a handler, which counts against that handler's limit. It uses new connections, since the links belong
to lanes. It stops 30 s after the handler limit. A follower then trusts its leader for another timeout, and a leader excuses that follower's silence.
A leader whose own tick is late does not hold that time against its followers, whom it has asked nothing.

A lane that waits for its disk or gets no core is not vouched for, and a process that is dead or paused has no watchdog. No commit and no answer rests on a lease,
so a wrong or late word can only put an election off.

## Test
- `long_turns::an_event_that_takes_longer_than_an_election_runs_once` and `a_leader_that_dies_in_a_long_turn_is_replaced_within_a_second`, in the simulator,
  where handlers can now take time. Both fail if the word of the watchdog is ignored.
- `elections::a_long_turn_of_the_leader_or_of_most_followers_ends_no_term` and its two neighbours, and the watchdog's own tests of when it vouches.
- `handlers::a_handler_that_takes_longer_than_an_election_commits_once`, on real processes.

Afterwards `engine_slow_handler` gave its result "after 1.3 s, 0 new terms", `engine_slow_timer` fired once, and `engine_passed_limit` got `handler_failed` after 1.2 s.

## An attempt that failed
The first version told the nodes to which there was a link for a lane's replication. It passed the simulator, and changed nothing on real nodes ("19 new terms"): a node of one lane
has no such links. Each lane now publishes the members of its shards.

## Cost
- **Availability.** A handler that never returns used to lose its lane's shard after 0.5 s. Until its limit it can't be told from a slow one, so the shard's other contexts now wait
  for those 2 s, and then fail over. Events that share a lane with a slow one wait for it, as they always did.
- **Speed.** Two atomic stores for each turn. While a turn is long, ten short connections a second to each of the other replicas' nodes.
- **Protocol.** The handshake has a new purpose, and its version is 7.

## A second opinion
The three reproductions passed. On nodes of 1 to 4 lanes, 13 events of 1.7 s on nine shards caused no new term. A change of owner of 100,000 contexts across shards took 2.5 s, and one of 30 MB
took 3.5 and 8.2 s with 560 to 620 MB at one node, all with no new term.

| a call's wait, in seconds, when its leader | f884216 | now |
| --- | --- | --- |
| is killed, idle or in a long handler | 0.02 to 0.08 | 0.04 to 0.07 |
| is paused | 0.52, 0.54 | 0.55, 0.56 |
| is paused 0.3 s into a long handler | 0.22, 0.23 | 0.50, 0.53 |
| has reads that hang for 20 s | 1.12 | 1.20 |

The third row differs because the timeout now counts from the pause, and no longer from the start of the handler. Nothing broke.
