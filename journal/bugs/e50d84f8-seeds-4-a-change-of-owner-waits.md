# seeds-4: a change of owner waits over 10 s

2027-01-10 · engine · current

**Who found it.** CI, at e50d84f8. Seed 7000051136 had passed at 9a52d042, and was then kept as an expected failure with no cause found.

**How it showed.** The check `waits` failed: a `drive` across shards was sent at 7.47 s, and had no outcome at 17.63 s. Its shards have 4 KiB for their tails. The operator asks for a move every 46 ms, and four nodes are killed or lose power.

**Cause.** The trace at 7a0581c4, filtered to the one call, shows its home `/camp:0` moving over twenty times in those 10 s. A job can't move, so each move aborted the attempt, and the event started over at the target.
There it had forgotten its timeouts. Its callees' shards were slow, so it needed a first attempt, a dry run and at least one longer attempt, or about half a second. The home was seldom left alone for that long, except while its own shard had no room.
Moves already waited for an event that was within a sequence of calls, but not for one that was in its first round or in a dry run.

**Wrong guesses.** The slow checkpoints were blamed ([raft-9](raft-9-events-wait-for-a-slow-page-store.md)). They only make the event slow enough. Undoing f1d19032 made the seed pass, but nothing in the trace points to that commit, so it seems only to have redrawn the run.

**Fix.** A move waits, for up to 3 s, for each event that is older than the move which brought its home here. The event's priority and the route's epoch are both times of the shards' clock, so this needs no new state and no new message.
A subtree's first move waits for nothing new, so the balancer's first relief is as quick as before.

| option | verdict |
| --- | --- |
| Carry the count of timeouts to the new home. | The event would still be aborted by every move, and the gateway's request would need a field. Not built. |
| Have a move wait for every old event. | Under overload or beside a failed shard most events are old, and that is when moves are urgent. Not built. |
| **Wait only for events that have been moved before.** | See below. |

The seed's plan was run with 24 other draws, with the fix switched off and on. The rows give each run's longest wait.

| | without | with |
| --- | --- | --- |
| over 8 s | 7 | 3 |
| over 10 s | 5 | 1 |
| the median | 6.3 s | 6.0 s |

**Tests.** `an_event_with_a_slow_callee_ends_though_its_home_is_moved_again_and_again` starves through 67 moves without the fix. Another script checks the bound of 3 s. The seed is back among the seven with small tails.

**What remains.** In the one run that still failed, the home moved only once. Its shard made no progress with the event for 3.5 s, while followers with 1 KB of credit took a checkpoint's images, and later its leader lost power. That is what remains of raft-9.
So a change that redraws the seven seeds can still fail one of them.

**Cost.** A subtree that has just moved can be up to 3 s late for its next move, if one of the events that came with it waits for a shard that is down.
