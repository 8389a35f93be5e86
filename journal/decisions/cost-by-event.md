# Cost by event

2027-01-08 · monitoring · current

## The problem

In a trial as a studio would make it, one room had 1,850 cheap events a second, and another had 8 of about 40 ms. `loom top` counted calls, and listed the second room last. No metric named an event.
Counting was to cost under 1% of a trade.

## Options

| option | verdict |
| --- | --- |
| Rank by the balancer's samples, which have times already | Not built. They pick one call in N whatever its event. Beside 100,000 quick calls a second, the slow room would be seen once in several seconds. |
| Time every run | Not built. Two readings of the clock and a look-up by context would be paid by every call. |
| Count exactly, and let each event have its own rate of timing | Chosen. One run is timed for each 100 µs that the event takes, and at least one in 64. So every run of a slow or a rare event is timed. |

The gaps between timed runs are random, or contexts that take turns would be charged unevenly. They come from a generator of their own, so no event's seed changes.
The account belongs to the lane and not to an engine, so the end of a term loses no count.

## What it costs

Callgrind counted `run_batch` in the `events` benchmark (`one_room 1 3`: 152,003 calls), in one build with a temporary switch for the counting. That build had no link-time optimization.
The benchmark was given a clock, slowed 50 times to make up for Callgrind. A trade without counting takes about 38,600 instructions there, the benchmark's own included, with no sockets, replication or disk.

| step | instructions added to a trade |
| --- | --- |
| the first version | 503 (1.30%) |
| a plain loop over boxed names, and three functions inlined | 419 |
| a follow-up told by its key's first byte, and more inlining | 401 (1.04%) |

So it is just over 1% of the engine's part of a trade. It is less of a whole trade, which was not counted. We had guessed 150 instructions, and that the clock would be most of it.
Timing is about a quarter. The rest is finding the account by two names, and adding up. An index from the generated dispatch would save the look-up.

On three nodes with 250,000 players and 30,000 events a second, `loom top` took 9 ms.

## What remains

Time is read from the clock, so a timed run that loses its core is charged for that, times its weight. Among rooms that cost about the same, the order is mostly that noise.
