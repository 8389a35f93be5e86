# time-7: a checkpoint took half of a busy lane's core

2027-01-09 · nodes, moves and balancing · current

This is one cause of [K73, K74 and K76](6e0c0c2c-K73-K74-K76-a-busy-evening.md), which are still open.

## How it showed
A model traced each lane in `scenarios/busy-evening.toml`. Where a lane without a guest began to hold clients back, it was nearly always waiting for its core for 30 to 50% of the time. Such spells lasted 2 to 3 s, and came about every 10 s.

## Cause
A checkpoint's side job was the lane's equal to the scheduler. Side jobs need only about a tenth of a core, but took it as a half, and a lane that needed more than the other half fell behind.

## Fix
The side jobs of checkpoints and backups run at a niceness of 10 while their lane uses over a quarter of its core. They have threads of their own, so that loading a page and taking a shard over keep their priority.
A checkpoint becomes an equal again at a third of the tail that would stop events, and when disks are short of room.

## Test
`a_checkpoint_gives_way_to_a_busy_lane_until_it_falls_behind` and `only_a_side_job_that_gives_way_has_a_lower_priority_than_its_lane`. They use the new interface, and so were not run on the old code.

## What it gains by itself
Each pair ran at the same time on one machine, at a scale of 1.4. In the first, the host withheld ten times as much as in the second.

| pair | without: longest wait; slowest bystander; unsent | with |
| --- | --- | --- |
| 1 | 39 s; 11.9 s; 86,685 | 28 s; 11.8 s; 348 |
| 2 | 14.5 s; 13.6 s; 0 | 8.6 s; 0.7 s; 252 |
| 3 | 7.4 s; 1.8 s; 0 | 4.1 s; 1.1 s; 0 |

`waits` held once without it and twice with it, and `bystanders` never. `moves` held twice without it and **never with it**, which was not explained.

These single runs were at a scale of 1.5, while compilers used the machine's other cores. The bystanders are those of the two regions that were checked.

| | µs an event | longest wait | slowest bystander | broke |
| --- | --- | --- | --- | --- |
| d0189acb | 27.7 | 10.6 s | 5.5 s | `waits`, `bystanders` |
| d0189acb | 24.2 | 8.9 s | 1.6 s | `bystanders` |
| all side jobs at 10, set from outside | 24.7 | 5.8 s | 0.4 s | nothing |
| the page writers too | 24.2 | 6.5 s | 0.9 s | `bystanders`, `moves` |
| the fix, by mistake without the backup | 24.8 | 3.6 s | 0.6 s | `bystanders`, `moves` |

### `lose-two` at 232,000 events/s (H32)
The judge played both builds in turn on a quiet machine, and passed all six runs. The fix shows no gain here, and the median of the longest wait is higher with it.

| | without | with |
| --- | --- | --- |
| the longest wait, s | 2.6, 3.8, 2.8 | 2.0, 4.5, 4.1 |
| the others' p99 during the fault, ms | 239, 262, 249 | 164, 205, 325 |
| given up, in thousands | 592, 609, 679 | 437, 569, 765 |
| automatic moves' reported p99, ms, which is not judged | 88, 406, 62 | 429, 72, 94 |

In every run, some window of 10 s had given-up events at the bystanders' p99.

### Other runs with the fix
These had nine cores, and lacked the stricter report of pauses. `festival-kill` held six times of six, with slowest bystanders of 274, 155, 208, 106, 171 and 151 ms.
`failures`, `flapping`, `bystanders`, `handover`, `hot-move`, `convoy`, `festival` and `one-cell` each held once. `flood` could not be judged, since the judge lagged. So `lose-two` and `busy-moves` held only at too low a scale, 1.4.

## Cost
Each lane has four more threads, which mostly sleep. A busy lane's checkpoints and backups last longer, so a new leader may find a longer tail. They also give way to other programs. Only Linux gives each thread a priority.
