# Bystanders wait over 500 ms in a festival, and as a cut heals

2027-01-08 · nodes, moves and balancing · current

Two runs broke P40: `festival-kill` with a bystander at 1,139 ms, and `no-spare` with one at 506 ms. **The first is still open.**

## The festival
**The wrong guess** was that the lane sheds late. Five runs, cut to about 45 s, had a trace of each lane's time, four times a second. They show a chain, which begins at a load of only 0.55 to 0.8:

1. **A checkpoint begins.** On a node of one core its side jobs take a quarter of that core, and clients cost twice their usual time. For up to half a second the lane runs 55 to 70% of its events.
2. **The backlog narrows the windows,** and so falls on the busiest clients. One run had 1,262 ms here, before any fault.
3. **Catching up, or one slow sample, is taken for load:** 1.05 to 1.18, where the samples before had 0.55 to 0.83.
4. **The lane sheds in haste.** Copying gets half of its time, and events fell from 10,000 a sample to 3,200. That run had 561 ms, and the next catching up set off a second round.

After the kill, a guest that fits at 0.8 has no slack for any of this. Once the own shard is behind, the guest gets only its floor, and this run counts a guest's contexts as bystanders a second after they are back.

| build | µs of CPU an event, which shows the host's speed | the slowest bystander, ms |
| --- | --- | --- |
| cdc5679d | 37 | 1,188 |
| with the trace | 40 | 215 |
| side jobs at nice 5, and a guest that bears a burst of 250 ms | 40 | 561 |
| copying in proportion to the excess (0a0b5f70) | 49, 50, 44 | 1,401, 2,998, 1,262 |

**None was kept.** Calls wait for what copying takes, and for the excess until the moves end, and that sum is least where the two are equal. The last build does that, and passes the balancer's model.
But it met a slower host, on which two of its runs left the survivors little room, so it showed no gain. It also does nothing for the first three steps.
What was not tried is to spread a small checkpoint over more of its period: it takes 0.6 s of every 5 to 8.

## The cut
Eleven runs of cdc5679d did not repeat the 506 ms, so this cause is inferred. A call then took a detour once its shard had been silent for 500 ms. In two runs of the seven whose logs were read, detours went on being taken for 0.6 and 0.7 s after the cut had healed.
Each link is dialled by itself, and the kernel repeats a dial's first packet only after a second. So the links came back one by one, while the node already took calls.

Now any new link restarts the dials that have met only silence. In four runs the detours were all within 56 ms. That is too few runs to prove the fault gone.
