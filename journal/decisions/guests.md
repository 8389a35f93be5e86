# A lane's own shards come first

2027-01-08 · nodes, moves and balancing · current

This mends [promises-2](../bugs/promises-2-promises-8-a-full-lane-in-a-warm-cluster.md), with the balancer's part left to its own entry.

**The problem.** `lose-two` and `festival-kill` broke P40 in nearly every check. A trace of each lane, four times a second, showed why. Each shard got 1 ms of each turn, so a failed node's shard, the *guest*, took half of its successor's time.
In one run 2,400 to 3,700 calls of the lane's own shard waited. Its allowance fell under one call, which narrowed the connections, and all clients then stood in one line.

**The roofline.** Four of six nodes are asked for 105% of what they sustain, so about 3% of the run's events must be given up under perfect balance, and about 12% with no moves. The survivors' own work fitted before, so none of that need fall on it.

## Options
These are single runs of `lose-two`, by a prototype on efc0df5e.

| option | result |
| --- | --- |
| Plain priority | Bystanders' p99 262 ms, but one event waited 16.3 s. A client that must repeat several calls waited the guest's queue out for each |
| Priority, with calls aged by their `at` | Held, at 178 ms, with 12% given up. A false `at` would pass the queue (P64) |
| Fixed weights of 4 to 1 | Broken three times at 116% of the load: own shards got 29,000 of their 33,000 events/s |
| A floor of 0.25 ms a turn, in place of 0.5 | A wait reached 18.8 s, beyond the scenario's load |
| Four shards a lane | Held, at 298 ms, for 9 to 19% more CPU in steady state |

## What was built
- **The floor is a sixteenth of the lane's time, and not a part of each turn.** A turn always ran one call, so the prototype's guest with a slow handler would still have taken half of the lane. Now it pays for that call by resting.
  The guest also yields while the own shards leave timers or follow-ups, and while calls wait in the sockets.
- **A guest narrows no shared connection.** The flag travels with its allowances. The prototype read it from gossip, which takes 8 s among 800 nodes. It also forgot a connection's other sources at each review, so one review without their replies narrowed the connection after all.
- **A call ages by what its gateway has seen:** a call that was open there, and comes again, keeps up to 2 s of its age. A call that was only refused behind a gap gains nothing, so a client can't buy age by sending ahead.
  A client that changes its node starts afresh, which `at` would have covered.
- **Declines.** A call that has timed out in the queue pauses for 0.5 s at most. Unsent calls behind one in doubt are declined, so that they can be given up.
- **Three rules for every shard.** Wide windows narrow only at a queue of 250 ms, unless the shard is a guest or waits for its log. A flooded unit still narrows at 50 ms, which the prototype had lost.
  A cold shard declines nothing on a forecast until its queue has stood for 1 s. A lane explains at most 4,000 calls a second, but only while it starves a guest, so that any other stall is still explained whole.
- **A guest is at home** once no shard of its lane has held clients back for 30 s.

## Figures
In the simulator (`scripts/guests.rs`), five lanes are equally busy with slow handlers, nothing moves, and one node is killed:

| own work | the slowest bystander | the failed branch's longest wait | its events that committed, of those that fit |
| --- | --- | --- | --- |
| 70% | 70 ms | 2.8 s | 502 of 514 |
| 90% | 90 ms | 8.4 s | 126 of 133 |

The simulator charges nothing for reading or declining a call, so the real edge is lower.

On 32 quiet cores, one run each. The new build also had the new balancer, heirs and a cheaper path for calls, so these are not the gains of this change alone.

| | a4c880fb | new |
| --- | --- | --- |
| `lose-two`, at scales of 2.30 and 2.42: bystanders' p99; given up; longest wait | given up; 10.0%; 3.1 s | **held:** 92 ms; 1.0%; 2.3 s |
| `festival-kill`: the slowest bystander; longest wait | 2,818 ms; 8.7 s | **still broken:** 532 ms, against a limit of 500; 0.6 s |

That one slow bystander was not traced.
