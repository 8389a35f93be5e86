# record-16: late packets let a follow-up reach a namesake

2027-01-10 · timers, follow-ups, tasks and names · current

It is open. A model that wrote none of the code found it by reading, and then showed it on real nodes.

## How it showed
The judge of records excused every follow-up that reached a later namesake. The guarantees excuse only events that overlap, or that are closer than two clocks differ, plus 2 ms.
To give the judge that bound, the reader had to find out what dates the two steps.

In `record_late_packets_pay_a_namesake` three nodes share one clock, and the packets to one of them take 250 ms. A sending is answered. 50 ms later the receiver changes owner and gets a namesake.
The namesake got the follow-up in 11 of 11 runs. In the control only the sender's node is late, so the follow-up is held just as long. It reached its receiver in 11 of 11.

The check tolerates no failure, so that the sender's commit does not wait for the late packets too. With replicas it takes links that are slower towards the receiver's node than among the sender's replicas. That was not run.

## Cause
A succession is dated by `earliest_ms`, which is the median of the clocks that the lane hears (`Clocks::revise_by_majority`). A peer's reading is late by the time that its packet took.
So the change seems earlier by that much, and a follow-up from within that time seems to have been sent after it. A node that is starved of CPU reads its packets late too.

The follow-up must still be under way at the change. On a healthy network both times are under a millisecond.

## Options
| option | verdict |
| --- | --- |
| Date the change by the agreed time, which is the node's own if the clocks are within 2 s. | It would keep the limit, by reasoning. But at a node whose clock is 300 ms ahead, every follow-up of the next 300 ms would go to the former context or be rejected. "Create it, and then send to it" is the common pattern, and today one such clock does it no harm. Not built. |
| Add the packets' delay to the limit. | That narrows a promise, and nobody can bound the delay. |
| Measure round trips, and so bound each reading from both sides. | One late packet can't be told from one slow clock, but an earlier quick round trip can tell them apart. A lane would keep each peer's tightest recent bound in place of its latest reading. This is the one to build. |
