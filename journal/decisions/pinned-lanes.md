# Each lane is held to its processor

2027-01-08 · scheduling · current

## The problem

Twelve machines of eight cores played the whole peak. Each node's eight lanes ran for 3.4 cores' time, and waited to run for 3.8 more, while the machine was 15 to 23% idle.
Waiting for a core was the largest cause of slow calls. These machines' kernel gathers threads on few processors, and Loom had left the choice to it.

## What was tried

The threads of 3f082dfc were pinned from outside. Each row is one run of 30 s; the first gives only the 20 s before its festival. The figures are the worst of four load machines.
The hosts withheld up to 44% of a machine's time, and which host did so changed from run to run. So only the first two columns are firm.

| | lanes' wait, in cores a node | p50, ms | p99 of each 10 s, ms |
| --- | --- | --- | --- |
| not pinned | 3.1 to 4.0 | 70 to 118 | 1,081; 4,096 |
| pinned | 2.1 to 2.5 | 45 to 72 | 303; 246; 934 |
| not pinned, no balancing | | 48 to 49 | 2,327; 2,392; 1,294 |
| pinned, no balancing | | 37 to 45 | 520; 696; 1,737 |
| the same, with side jobs and the page writer at a niceness of 10 | | 40 to 44 | 217; 958; 5,243 |
| six pinned lanes, which leave two cores to the rest, no balancing | 1.1 to 1.7 | 43 to 45 | 1,278; 2,359; 1,524 |

## The choice

A node pins its lanes if it has one for every processor that it may use. With fewer it can't know which processors its neighbours want, and two nodes would both take the first ones.
Lower priorities and spare cores showed no gain, and were not built. The rest of the wait is for the log's writer, the side jobs and the machines' tunnels, which use the same cores.

The threads of tasks are started by a lane, and would have inherited its one processor, so they undo that.
`affinity::lanes_are_pinned_only_if_each_has_a_processor_and_tasks_never_are` failed with the earlier node.

The runner gives each node its own processors if `--server-cpus` names exactly one for each lane, so that such a run resembles separate machines.
