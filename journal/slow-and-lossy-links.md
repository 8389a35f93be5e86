# Timeouts that met slow and lossy links

Both were seen from outside, on real processes, and then staged in the simulator (`crates/sim/tests/scripts/waits.rs`).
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
