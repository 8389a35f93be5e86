# Wrong clocks

**Problem.** The protocol says that a wrong clock only gets calls refused while it is wrong. A review broke that on real nodes: of
three, one was down, and the leader's clock was a day ahead for 3 s. A timer fired an hour early, and one call that was dated 23 hours
ahead left the shard answering `expired` for 23 hours. A node took the median of the clocks that it heard, but with fewer than three it
trusted its own. It also trusted its own within 2 s of the median, and a timer that was *set* by a slow clock was early once the clock was right.

## Options for two readings
| option | fires early | sets early | otherwise |
| --- | --- | --- | --- |
| the lower of the two | no | yes, by the whole error | |
| the higher for setting, the lower for firing | no | no | a clock a year ahead for a second makes a timer a year late |
| refuse events while they differ | no | no | an outage for as long as one clock is wrong, and no help to a lone node |
| **keep the last agreed time, and know both ends** | no | no | one more field in a timer |

These were reasoned, not measured.

**The time is an offset from the monotonic clock,** which only a majority changes. So a jump on a running node moves nothing, even on a
lone one. A peer's reading can be late but not early, so a majority that is ahead is believed at once, and one that is behind only after 5 s.
A lone node must follow its clock in the end, as after a laptop's sleep; it does so after ten minutes.

**What can't be undone waits for the earlier end:** firing a timer, calling an id `expired`, forgetting a record.

**A timer that is set in doubt remembers both waits.** It is due by the agreed time. If by then the time has reached the point where the
other clock stood, that clock was right, and the timer waits on until its delay has passed by that one. The first design lacked this, and on paper
it made things worse: a lone node that doubts a *true* step for ten minutes would have fired all timers set meanwhile early.

**An id expires only when the time for which the shard has been led agrees,** since that answer is logged and a move spreads it. When the two
disagree the call is run, which is safe: it has no record, and lies above the logged bound. Answering `unavailable` would have stalled such a
client for a window after every outage.

Two holes turned up on the way. Lanes other than the first may hear no peer, so the first now tells them its readings. And a worker
read the clock once for all the packets of a turn, so after a slow read an event's time could lie seconds before its call was sent.

## What was run
- The simulator now checks that no timer runs early in true time. Timers planted to fire 500 ms early fail 20 of the first 20 seeds that have timers.
- New storms have one bad clock, mostly with `tolerate` 1. We guessed that their kills would cover two readings, but with the old rule put back only
  2 seeds of 300 failed: a reading lasts 10 s, and most outages are shorter. With a node down throughout in half of them, 17 of 300 did.
- With the old rule put back, both tests on real nodes fail, and two of the four scripts.
- 10,000 such storms passed before that change, and 1,200 after. At first 29 of 281 failed `flushes`, which was the check's mistake: it asked for three disks
  whenever a group had four voters, as one of three has while it replaces a member. It now asks for `tolerate` + 1, the same as before for `tolerate` 2.
- Of 3,600 fresh seeds of the other kinds, one failed, for no reason of time: a subscription ended before outputs that the deleting event itself had held back.

## Not solved
A clock that is believed, and is ahead for a whole window, still sets the logged bound ([more](../docs/guarantees.md#clocks)). Records have then really been
forgotten. Logging the *ranges* that were forgotten would spare the true present, but the list needs a bound, and we found no rule for which gap to keep that
a long idle spell can't fool.
