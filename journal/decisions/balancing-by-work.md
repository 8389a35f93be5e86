# Balancing by the work that calls need

2027-01-08 · nodes, moves and balancing · current

This replaces the measure and the thresholds of [Balancing without a planner](balancing.md) and [Shedding in time](shedding-in-time.md).

## The problem

The balancer went by a lane's use of its core, and had some fifty constants to tell load from stalls and batches. It moved nothing while a failed node's heir was full in a warm cluster, and yet made 644 moves in a minute of `hot-move`.
A full cache stopped all moves. These are the ledger's shares of one lane, among six nodes of one core on a busy machine, as the load rose:

| events/s | events and clients | peers, replication, control, waiting for the core | idle | calls + 0.8 × idle |
| --- | --- | --- | --- | --- |
| 3,900 | 0.24 | 0.38 | 0.38 | 0.54 |
| 11,100 | 0.30 | 0.34 | 0.36 | 0.59 |
| 17,800 | 0.39 | 0.35 | 0.27 | 0.61 |
| 28,200 | 0.47 | 0.31 | 0.21 | 0.64 |
| 43,600, and full | 0.65 | 0.34 | 0 | 0.65 |

A lane at a tenth of its capacity uses 62% of its core. But what does not go to calls hardly changes, so the last column gives the capacity long before the lane is full.

The best that any balancer can do is no move under a steady load, and relief one sample and one move after a step, or about 0.4 s.

## The options

| | result | |
| --- | --- | --- |
| CPU, with rules for stalls and surges | the problem above | deleted |
| Work against a fixed 72%, with an owner taking back whatever fits | a prototype; it made up to 1,174 moves a minute on 24 lanes | no |
| Capacity learnt only from full spells | not built: on a quiet lane the only full spells are stalls | no |
| Capacity as the median of the last column, over 6 s | needs no full spell, and is exact in one | **chosen** |

## What each part is for

The figures are from the model in `crates/cluster/tests/cluster/model.rs`, whose costs are fitted to the table.

- **Arrears.** What a stall puts off is booked, and doing it later is not load. Booking only the shortfall from the usual work left 136 moves in 90 s in a cool cluster with checkpoints. Half as much again left none there, but 302 where a stall met a load that had just begun. Booking the capacity that was lost, and learning the usual work faster upwards, mended both.
- **All or nothing folds.** An owner that takes back whatever fits is refilled at every dip. Waiting until all its loans fit ended cluster-12, the round trips under a wandering load.
- **The cost of an event at the time of shedding** is in the shard's record. By the table, five borrowers with 4,000 events/s each add up to 1.2 cores for what their owner would do in 0.4.
- **Timed calls** replace counted ones. About 3,000 a second are timed at any load, where one in eight was counted. A time is capped at 16 times its event's median, since a call that lost the core stands for many others.
- **Prompt reports.** A change of 0.08 is told at once, from an allowance. A step to 2.7 lanes' worth had no backlog after 3 s on six lanes, which it nearly fills, 1.25 s on 24, and 1 s on 3,200.
- **Memory is no reason** for or against a move. A cache that misses costs time, and the measure sees time.

## Wrong guesses

- Setting a world up looked like a festival, and cost 79 moves and as many back. That counted as a relapse, so the real festival's fold waited 24 s. A shard that is being filled no longer sheds in its first minute, and a nearly idle owner overlooks relapses.
- An owner took the cost of copying for load, and began its wait again after every few rooms: about six rooms a second came back.
- Rooms that came back quickly looked like a surge. The owner shed them again, noted 42 µs an event in place of 17, and never took them back. A fold now brings arrears.
- Forecasting from rises of 0.012 cores a sample, in place of 0.04, took noise for surges at a steady 70%.
- A restarted borrower folded to the root shard, its only guess at the owner. It now waits 10 s for its lane to learn routes. If the lane learns none, the context still returns in two moves.

## On real nodes

Three runs each, with three scenarios side by side on 32 slow cores, which the festivals overloaded. This was before the fold was sped up, and with twice the patience.

| | before | after |
| --- | --- | --- |
| `hot-move`: automatic moves in 62 s | 822, 740, 338 | 178, 0, 0 |
| `hot-move`: the reported pause at p99, in ms | 74, 64, 36 | 44, 24, 64 |
| `hot-move`: µs of CPU an event | 164, 158, 160 | 114, 114, 120 |
| a step to 120,000 events/s: rooms folded within 15 s of its end | 6, 5, 15 | 175, 173, 149 |
| the same: the worst p99, in s | 12, 15, 10 | unanswered, 15, 17 |
| the same: the pause of shedding at p99, in ms; runs that fail `moves` | 90, 84, 82; none | 169, 164, 227; all |
| `festival-kill`: the worst p99, in s | 13.9, 8.5, 9.4 | 6.1, 3.4, 7.3 |
| `festival-kill`: p99 in the first 10 s of the rise, in ms | 23, 15, 12 | 590, 475, 598 |

The last row is why the patience was halved. The runs after also have the change for guests.

With every cache full at 24 MiB, a festival of 70,000 events/s now spread to six nodes in 125 moves, and then kept still. Its worst p99 was 287 ms, where an earlier run had no move and 16 s. That was one run of a test build on a busy machine, and it failed `moves`.

## Why the runner's `moves` check fails

It blames a move for any event elsewhere that is 200 ms late during it. In the run that was read, those events waited for a full lane, in the second in which that lane began to shed. So any move that meets an overload fails the check, and a balancer that always has a move running meets every spike. The check is unchanged.

## Left

- The measure is concave: a lane at a quarter of its capacity has a load of 0.5. So sums of work are too high, and `spare_machines` is cautious.
- A lane that works off a backlog of unknown size looks overloaded, and sheds too much. The surplus folds back.
- [slow-1](../bugs/slow-1-a-hot-room-on-a-slow-machine.md) and [promises-6](../bugs/promises-6-moves-on-slow-disks.md) are open.
