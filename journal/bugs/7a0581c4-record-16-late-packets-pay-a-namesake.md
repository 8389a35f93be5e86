# record-16: late packets let a follow-up reach a namesake

2027-01-10 · timers, follow-ups, tasks and names · current

A model that wrote none of the code found it by reading, and then showed it on real nodes.

## How it showed
The judge of records excused every follow-up that reached a later namesake. The guarantees excuse only events that overlap, or that are closer than two clocks differ, plus 2 ms.
To give the judge that bound, the reader had to find out what dates the two steps.

In `record_late_packets_pay_a_namesake` three nodes share one clock, and the packets to one of them take 250 ms. A sending is answered. 50 ms later the receiver changes owner and gets a namesake.
The namesake got the follow-up in 11 of 11 runs. In the control only the sender's node is late, so the follow-up is held just as long. It reached its receiver in 11 of 11.

The check tolerates no failure, so that the sender's commit does not wait for the late packets too. With replicas it takes links that are slower towards the receiver's node than among the sender's replicas. That was not run.

## Cause
A succession was dated by `earliest_ms`, which is the median of the clocks that the lane hears (`Clocks::revise_by_majority`). A peer's reading is late by the time that its packet took.
So the change seems earlier by that much, and a follow-up from within that time seems to have been sent after it. A node that is starved of CPU reads its packets late too.

The follow-up must still be under way at the change. On a healthy network both times are under a millisecond.

## Options
| option | verdict |
| --- | --- |
| Date the change by the agreed time, which is the node's own if the clocks are within 2 s. | It would keep the limit, by reasoning. But at a node whose clock is 300 ms ahead, every follow-up of the next 300 ms would go to the former context or be rejected. "Create it, and then send to it" is the common pattern, and today one such clock does it no harm. Not built. |
| Add the packets' delay to the limit. | That narrows a promise, and nobody can bound the delay. |
| Measure round trips, and so bound each reading from both sides. | One late packet can't be told from one slow clock, but an earlier quick round trip can tell them apart. A lane would keep each peer's tightest recent bound in place of its latest reading. It is not enough: a node whose packets have been late from its start has no quick round trip. |
| Believe the own clock until round trips rule it out. | Built. |

## The fix
A reading bounds a peer's clock from below, and the answer to a question bounds it from above. A change of hands is dated by the node's own clock, moved only as far as most of those bounds demand (`Clocks::likeliest`).
A right clock lies within every right peer's bounds, whatever the delays are, so it is never moved. A wrong one is moved toward the truth and never past it, which is what the limit allows.
On a healthy network a clock that is 300 ms ahead dates a change late by one packet's travel, so "create it, and then send to it" still works.

A lane asks four peers, once a second until they have answered and then every 4 s, and only while most readings are over 2 ms from its clock. Asking all peers would have kept each of them heard for ever, and so linked every node to every other.
Until answers come, a step of the own clock is not believed, which [leaves a part of the bug open](../runs/2027-01-10-a-second-reading-of-the-rewrites-tests.md#the-four-fixes). Timers and ids still go by the earliest time, since they must not be early.

Three siblings had the same flaw, and now use the same date: the arrival that makes a path forget its last context, the loading of a follow-up by a restore, and, with delays of over 2 s, a deletion. With delays of over 10 s a sending's date was late too.

**Tests.** `late_packets_lead_no_letter_to_the_other_lodger` in the simulator has the delay at either node, each way, and from the node's start. It fails if the earliest time is put back. The unit tests of `clocks.rs` go up to 30 s, and to questions that are never answered.
