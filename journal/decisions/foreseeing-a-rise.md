# Foreseeing a rise by counting events

2027-01-08 · nodes, moves and balancing · current

This replaces the forecast of [Balancing by the work that calls need](balancing-by-work.md).

## The problem

A region that rises from 3,000 to 120,000 events/s in a second fills its lane after 0.45 s. The forecast needed three rising samples of 250 ms, so the first move began at 0.95 s, behind a backlog that took four more seconds.

On twelve machines whose lanes all had a load of 0.85 to 0.93, a festival's region made 22 moves in 70 s, and 84% of its events were never sent. No lane was under the ceiling of 0.8.

## What was built

- **Counts, not times.** The time for calls is concave in their number: it rose from 0.34 to 0.48 of a lane while the events rose eightfold. The forecast is now the last measured work, times the growth of the events.
- **Early samples.** A lane compares its events with the expected number at each turn, and takes a sample after 50 ms if they are a fifth more. That needs no timer. The first move of the step now begins at 0.2 s.
- **A second horizon** compares whole seconds, for a festival that takes a minute.
- **A pressed lane fills others as far as it must,** up to 0.92. It is pressed while it rises, or once it has been over 0.9 for 4 s. In the model's evening at 70%, the fullest lane needed 1.35 cores before, and needs 0.99.
- **Crumbs.** Rooms with under a thousandth of a shard's work could not move, though 600 of them share the hot room's lane. They now go if nothing larger can.
- **A load must be explained by events,** or last for 4 s. On twelve machines, lanes with mean loads of 0.45 to 0.7 made up to 200 moves a second. I take the cause to be spells in which other threads had the cores, which was not traced. In the model, spells of 3 s made 1,679 moves without the rule, and 18 with its first version.
- **No room is shed back** to the shard that shed it, unless its lane is full.
- **Among warm lanes, work only flows to a lane that has less of it.** After a loss of power, twelve machines that were all equally busy made 31,000 moves, since their capacities wavered. A region that fits whole now also moves whole, since a split one costs more.
- **An owner takes back more after a fall,** and less under a steady load.

| three runs each, with [shorter pauses](moves-in-one-commit.md) | before | after |
| --- | --- | --- |
| the step: seconds with a p99 over 100 ms | 18 (a starved host), 2, 2 | 0, 1, 1 |
| `festival-kill`: the worst second's p99 before the kill, in ms | 557, 385, 328 | 20, 124, 64 |

Those runs came before the rules on explained loads and on work flowing downhill. With those rules, and with lanes whose period had meanwhile been lengthened:

| | result |
| --- | --- |
| the step, four runs: the worst second's p99 | 108, 58 and 92 ms in the rise, passing `moves`; 508 ms, failing it. All folded within 7 s |
| six lanes at 90,000 and at 200,000 events/s, for two minutes | no move; two moves in the first 10 s |
| two million players on 24 lanes at 500,000 events/s, for 100 s from a cold start | no move, and a p99 of 23 to 30 ms. Lanes had 19,000 to 22,000 events/s |
| `hot-move`, one run | a pause of 34 ms at p99 |
| `festival-kill`, one run | **worse:** it shed only at 14 s, and the p99 reached 1,294 ms |

That last run was not traced. Its rise had slowed to under the 30% that was then asked for, and its first 25 moves took three seconds. So 20% now suffices, and a lane hurries from a load of 0.9. Only the model has run those two changes.

## What failed, in the model

- Raising the ceiling for any lane over 0.92 made 66 moves in a warm cluster with checkpoints, and 125 with the level raised too. A lane that catches up looks like that. Hence the 4 s.
- Letting a large subtree overfill its destination by its own size was worse in the evening: the fullest lane needed 1.08 cores, against 1.00.
- Three rises of 2%, 4% or 6% a second all took a wandering load for a festival. They must now also come to 20%.
- Weighing loans by the last half second's events made a stalled borrower look cool, and rooms folded under a steady load.
- A limit of the mean plus 0.08, in a cluster that is warm everywhere, left lanes so full that they shed minutes later.
- An owner that declines others' rooms while its own are away changed nothing.
