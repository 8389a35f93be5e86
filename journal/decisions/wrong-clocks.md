# Wrong clocks

2027-01-01 · authors and clients · current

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

## A clock that is believed
A lone node's clock, or a majority's, can be ahead for a whole window. Records with future dates have then really been forgotten, and one logged
bound refused every call until the true time got there. We first left that, since a list of forgotten *ranges* needs a bound, and we saw no rule for which
gap to keep. A check of the fixes against the protocol would not let it pass.

A shard now logs two small sets of times: the seconds from which it has had calls, and those of them that have expired. Tracking only what was
forgotten is not enough, because one floor stands for calls of many dates. Each set has at most 16 stretches and may only grow, so closing a gap is always
safe, and a move takes the union.

| which gap to close | what fools it |
| --- | --- |
| the oldest | 16 idle spells while the clock is wrong |
| the shortest | 16 old idle spells that were longer than the error |
| **the shortest for its age** | neither; a unit test has a hundred of the one and seventy of the other |

The first two rows were reasoned, not run. A script puts every clock a day ahead for four windows, on one node and on three, and a test does so on a real node.

We had thought the first version safe, and a review found three faults in it. A call that an `ack` had given up before it arrived was in neither set.
One client could close the gap that the present is in, by sending twenty old dates. And a restore cut the bound down to the present, as it had before,
so that a forgotten call from the future would have run again on its date. A backup now carries the stretches.

## Setting the time back at once
Seed 923369 cut the power of six nodes. The first three to start were a year ahead, an hour ahead and right, so each took the middle one. All
clocks were right a second later, but the time stayed an hour ahead for the 5 s in which late packets might have been the cause, and a timer that was set meanwhile was an hour late.

There were two faults. With an odd number of clocks, the middle one counted as *confirmed* even if no other agreed with it. And the 5 s were
waited out for gaps that no packet could explain.

| option | why not, or why |
| --- | --- |
| Set a timer by the earlier time, and correct it as for a later clock. | Packets that go from 60 s late to 30 s late would fire it early, with no clock wrong. |
| Set the time back at once for any gap over a minute. | A node that was paused for an hour reads packets that are an hour old. |
| Do so only if the node's own clock agrees with the majority. | A leader whose own clock is one of the wrong ones still waits. |
| **That, for gaps over 10 s; and at any node for a gap longer than it has run, plus a minute.** | No packet can have waited for longer. That covers every large error as a cluster starts. |

The first three rows were reasoned, not run. Two scripts in `clocks.rs` fail without the change.

## Dating a follow-up once
Each sending of a follow-up was dated afresh, so a late duplicate could be from a second of which its receiver had seen nothing. Follow-ups therefore
went by one plain bound, and after a clock had been believed for a window they waited for as long as it had been ahead: a day, or a year.

| option | why not, or why |
| --- | --- |
| The receiver names its bound, and the sender dates calls with that. | Every record made until then would be kept until then. |
| Go by the stretches, with fresh dates. | A duplicate from an unseen second could be applied again, if a clock was wrong once more when it came. |
| Date it once, for good. | One that waits for longer than a window would expire for good. |
| **Keep the date in its cell, and renew it only when the receiver has logged it as expired.** | Every date that was ever used is then expired, or is the one that it was applied with. |

These were reasoned, not run. Renewing is safe because a follow-up's record stays until its sender acknowledges it, so `expired` means that it was never
applied. The rule for calls now serves follow-ups too, and their bound is gone. The price is six bytes in each cell, and one more round trip and write for a follow-up that has waited for a window.

## Not solved
- When the true time reaches the forgotten dates, new calls with those dates are refused. Only keeping every record for ever could tell them from retries.
- While the clock is still ahead, nothing tells which gap holds the true present, and a client can close it.
