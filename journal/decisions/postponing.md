# Postponing instead of failing

2027-01-01 · authors and clients · current

**Problem.** One read that took 2.5 s got a good trade rejected for ten minutes, and a timer was spent without having run. The watchdog took the
read for a handler that never returns. By reading, a timer or follow-up that met an old build was lost in the same way. Both treated a failure of the node as
one of the event.

## What the watchdog counts
| option | why not |
| --- | --- |
| its own wakeups, as before | blames the handler for the disk, for swapping and for a crowded core |
| the thread's CPU time alone | never convicts a handler that is deadlocked |
| **CPU time, and time asleep, outside page loads** | needs `/proc`; elsewhere every wakeup outside a load counts |

The kernel says whether a thread sleeps by its own choice, or waits for a core or for memory. A suspicion is renewed only while the
handler's own time grows, since it holds the call up on healthy nodes. A handler that is stuck in uninterruptible I/O of its own is never convicted; its shard just fails over.
Only the slow read is tested on a real process. Starving and swapping are tested on the rule alone.

## The fingerprint
The suspicion was right. With foldhash's fixed seed, 16 bytes of arguments that end in one public constant gave `trade` at `/room:1` and `hang` at `/zone:9` the same
hash. And no collision was needed where a handler hangs for one caller only, since the caller was left out. It is now 64 bits of SHA-256, over the caller too.
A keyed hash would need a secret that all nodes share, and insecure clusters have none. No event is hashed unless a verdict is in force: the lane copies the call
to its beacon, and the watchdog hashes that. What the copy costs was not measured.

## Old builds, and methods that are gone
An old build can't tell a method that is yet to come from one that is gone for good.

| option | why not |
| --- | --- |
| reject after a time limit | a canary that runs for a day loses timers, and follow-ups lose their order |
| reject once all nodes gossip the same build | a rollback looks the same, and builds have no identity |
| leave the job parked at the receiver | parked jobs are scanned every 10 ms, and 65,536 of them stop all timers |
| **undo the run, try again ever more rarely, and show it** | a method that is dropped too soon needs one more deployment |

Nothing is stored: the timer or follow-up just stays in its cell. The pause is a quarter of the wait so far, up to 30 s. A convicted handler is treated alike,
so a timer that truly never returns restarts a node once in each retry window until it is fixed. We prefer that to losing it.

A client's event is still rejected, [for the old reason](state-outlives-code.md). At first a report was postponed only if the build had no handler for it and did not
know the rejected method either. That was a guess, and wrong when only the `#[on_rejected]` method was new: an old build made a dead letter. Now each
follow-up says whether the build that sent it had a handler, which costs two bytes in its cell.

A review then found that a client could have a queue postponed for good with only one build. A value that was too deep or could not be read back
counted as the build's failure and not the handler's, and so did arguments that their own sender could not have decoded, such as a flattened map with
a field's name for a key. The first now rejects the event. The second is found by decoding every follow-up and timer once where it is made. Doing that only
for suspect values would be cheaper, but would miss a type whose own `Deserialize` is stricter than its constructors. The cost was not measured.

The first version went on listing a timer at the shard that its context had left, for up to 33 s. A script showed each of four twice.
