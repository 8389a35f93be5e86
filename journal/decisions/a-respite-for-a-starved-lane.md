# A respite for a starved lane

2027-01-08 · nodes, moves and balancing · current

## The problem

Before any fault, [the evening](../runs/2027-01-08-the-evening.md) had windows with a p99 of 352 and 778 ms. I expected the lanes that serve the crowd. That was wrong: those windows came before the festival had risen, and a node that served part of the crowd at the peak had a mean of 23 to 30 ms.
Two thirds of the slow calls' time was at one node, whose host withheld up to 58% of its processors for 20 s. These are that node's means over 5 s, at a steady 125,000 events/s:

| withheld by the host | a lane runs; is kept from running; is idle | mean call, ms | load by the old measure; by the new |
| --- | --- | --- | --- |
| 13% | 0.25; 0.12; 0.64 | 17 | 0.23; 0.26 |
| 31% | 0.25; 0.21; 0.54 | 23 | 0.26; 0.34 |
| 48% | 0.26; 0.41; 0.33 | 53 | 0.38; 0.56 |
| 56% | 0.27; 0.57; 0.16 | 365 | 0.59; 0.78 |

The loads are worked out from the shares. The balancer took four fifths of the idle time for room, though the lane got only a third of the time that it asked for. So it moved nothing.

A node has a twelfth of the calls. To keep such a spell out of the p99 of 10 s, nearly all of them must be elsewhere within one or two seconds.

## The options

| | |
| --- | --- |
| Move a third of the regions away | Not built. A region costs each end some tenths of a core-second, which the source lacks, and the other two thirds stay slow |
| **Hand each shard to its warm heir** | **Chosen.** It copies nothing, and the starved node is then one follower of four |

Capacity now counts idle time only at the rate at which the lane gets its core. A lane is starved if it was kept from running for 40% of the time in five of nine samples.
It hands over if the heir's lane has 1.6 times its capacity, and less load with the shard than it has itself. So where all machines are short of time, nothing happens. At first [that was not so](../bugs/starved-lanes-trusted-starved-heirs.md) when they fell short together.
The lead returns after the longest probation, 24 s. A lane does this three times in a row and then once in two minutes, so one that is always starved comes to shed contexts.

## Figures

Five nodes of one core had 100,000 players and 40,000 events/s. Another process took 60% of one node's core for 18 s, in bursts of 40 ms on average. Each row is one checked run.

| | p99 of each 10 s, in ms | longest wait |
| --- | --- | --- |
| before | 28, 219, 426, 13, 20 | 814 |
| after | 21, 81, 21, 18, 13 | 186 |

The lead went back in the fourth window, whose longest wait was 49 ms. The new capacity was not measured by itself.

## What it costs

The heir's lane has a guest for 24 s, and the shard needs a new heir. A failure in that time finds less room, and may find no warm heir.
