# Timeouts that met slow and lossy links

2027-01-01 · events · current

Both were seen from outside, on real processes, and then staged in the simulator (`testing/sim/tests/scripts/waits.rs`).
Neither fix has been measured on a real lossy link.

**A world audit took 10 to 11.4 s with 15% packet loss at one node.** A wide read held for at most 200 ms, which is also
TCP's shortest wait before it sends a packet again. So one loss failed an attempt, and every attempt had the same odds.
Now the limit doubles from the third attempt on, up to 1.6 s, as it does for locks. A longer limit from the start would
let a paused node hold healthy rooms for longer than the 250 ms that we allow. This way it can't: between attempts, a
trial that holds nothing must get through.

**A travel took 1.1 s just as a drained node stopped.** That is the second for which an attempt that holds nothing waited
for its first answer. We take it that the answer went to the coordinator's old leader, of whose successor the
participant had not yet heard. The calls are now repeated after 200, 400 and 800 ms.

- Not sooner, because a repeat that finds the first copy answered makes a second intent, and commits of over 100 ms are
  a sign of overload.
- Taking whoever writes for a shard as its leader would avoid the loss, but lets a deposed leader that can still send
  draw everybody's calls to itself. Not tried.

## A second look, on a real lossy link
The growing hold was not enough: audits still waited 14 s. Eight nodes in network namespaces, one losing 15% of what it
sends for 50 s, under the witness; one run each.

| | longest wait | p99 | longest pause of a move |
| --- | --- | --- | --- |
| before ([run D2](../runs/2027-01-02-verification.md)) | 13.9 s | | 425 ms |
| TCP's wait does not double on thin streams | 11.6 s | 1,045 ms | 230 ms |
| the same, and wide reads remember (dropped) | 10.1 s | 1,652 ms | 39 ms |
| linear, and `rto_min 20ms` on the route (measured with the dropped change in) | 1.57 s | 173 ms | 65 ms |
| linear, and TCP's least wait is 20 ms instead of 200 | 1.25 s | 169 ms | 55 ms |

The last option (`TCP_RTO_MIN_US`) cures the cause, but needs Linux 6.15. So we traced the second row too. Every audit
climbed the same ladder: holds of 100, 200, 400 and 800 ms that failed, with a trial of 0.2 to 1.6 s between each two. We
had a shard remember how far its last wide read had climbed, and start the next there. An audit of the world then took
2.1 s instead of 3.0 on average, but twice as many events waited over a second (1,835 against 901), we think behind the
longer holds. So that was dropped, and **on an older kernel with its usual settings the bound is still broken**. Sharing one
cut among waiting reads was not built: one client's audits are never waiting at the same time.

## Bystanders behind a stale route
A few events that did not need a dead machine had waited until its shards had new leaders. We listed suspects (an eager
follower's death, a dial, locks of an answered event), and wrote a script for the one that would last that long: rooms move
at random, one node pauses briefly now and then, and then it loses power. In 56 of 150 seeds, events for *healthy* rooms
were still waiting after 350 ms.

- A silent shard's map is fetched from its copies, so that calls can pass it by; but at most once a second. A busy shard is
  often silent for 100 ms, which used that up. The map is now always fetched again in the second round of a silence.
- Only the gateway acted on that map. A call from one shard to another waited for its own timers, at 200 and 400 ms.

After both, none of 400 seeds had such an event. **Whether this is what happened on 50 machines is not known:** that run
was not repeated. A survivor that takes over a dead node's shard on a full core also delays its own shard's events.

### A map that is learnt once can be unlearnt
On seven machines, three calls for rooms on a healthy shard waited 0.55 s, until the shard of `/` had failed over; two nodes
had been cut off. We moved rooms, their region and sometimes `/` at random in the simulator, and then cut off the world's node and
one drawn at random. In 10 of 2,400 seeds a bystander waited over 300 ms, and up to 680. The traces that we read had one cause. A silent shard's
map was merged into the lane's routes, and then dropped. But a room that has moved on *with its region* has no entry in that map,
so nothing outranked an old route to the silent shard when one came back: in a redirect, or in the map of a second silent shard.
The next map was due a second later.

- *Fetching the map in every round* was not tried. It would cost 100 ms each time, and two maps that come in the same order undo each other
  in every round.
- *Keeping the map while the silence lasts* was chosen. A route that ends at a silent shard is followed through that shard's map at each
  lookup, so the order in which things were learnt no longer matters. Then none of the 2,400 seeds had such a wait.

We first took a map to be out of date if the route that led to it was newer than all its entries. A test of random moves refuted that: a
subtree that joins its owner's shard leaves no entry. Both ways of unlearning are scripts in `waits.rs`. The gateways' routes on the seven machines
were not recorded, so that this is what held up those three calls is an inference from the same symptoms.
