# Background work uses a lane's slack

2027-01-10 · replication and disks · current

This replaces the rests of [warm heirs](warm-heirs.md), their limit of two a lane, and the fixed paces of checkpoints and snapshots.

## The problem

After a failure, checkpoints, new heirs and repair took up to a quarter of a core that a lane needed for its backlog. On a lane with time, the same rests kept a new heir cold for longer than the 13 s between two kills.

## The options

| option | result |
| --- | --- |
| Put each job off while the lane is idle for under 5%, each until its own deadline | A prototype did. It cured the single failure, but one survivor then lost 52% of its core when the deadlines came together |
| One clock for the lane, on which each step queues behind the others | Not built. A backup's step of 25 ms would leave a warming step of 4 ms a seventh of the budget |
| **Never put off what keeps pace with the log. Share one budget equally among all that gains on it** | Built. Nothing is owed later, so there is no deadline |

Side jobs are charged their thread's CPU time. Images and repair are charged by the byte, since their paces spare disks and links too. The receiver of a repair charges its own budget, and answers with a rest.
A checkpoint has a schedule that grows steeper, and writes pay only for what the slack has left undone of it.

## What it gained

The figures are from [the runs of the long period](the-long-period.md#the-runs). This rule was not built by itself. The nearest case is the small disk, where the period stays as it was, and only this rule and the heir's bulk differ.

| five lanes at 130,000 events/s, 2,100 MiB of disk | before | after |
| --- | --- | --- |
| the worst p99 of 10 s, ms | 176; 64; 23 | 57; 29; 32 |
| CPU of side jobs, for each µs of the lane's | 0.248; 0.246; 0.225 | 0.268; 0.240; 0.238 |
| memory of five nodes, GB | 4.6; 4.5; 4.4 | 4.9; 4.7; 4.8 |

So it cuts the peaks on a slow host, and costs a few ms on a quick one. Slower checkpoints leave longer tails, which is the likely cause of the memory.
With three kills 13 s apart, the longest wait fell from 1.4, 13.4 and 11.1 s to 0.30, 0.52 and 0.16. Heirs were warm in time, by this rule and by [their cheaper pages](lending-and-preloading.md) together.

## Wrong guesses

- **A rest was fixed when it began, and had no bound.** One that began on a full lane with ten jobs lasted 21 s in the simulator. The snapshot was given up every 3 s meanwhile, and never ended (seed 622). No rest now lasts over 1 s beyond its pace.
- **A receiver counted each chunk of a burst as another job,** so its rests grew with the square of the burst.
- **One part a turn seemed enough for a lane with slack.** With small parts it made checkpoints several times as long as before, and so kept more of the log alive. A disk that then shrinks has no room for the next checkpoint.
  `full_disks::bans_and_rules_are_taken_while_all_disks_are_full` met that. A turn may now take twice what was written since the last, as it used to.
  With 270 to 329 leaves in place of its 300, that script failed in 17 runs of 60 before the change, and **still does in 7**. In the run that was traced, the disks shrank to 103 KB free beside a tail of 53 KB, whose images must fit both the log and a segment.
  Followers without credit then fell behind, and were sent snapshots. That is [the known issue](../../docs/known-issues.md) of disks that fill just after a burst of writes. A cure needs a checkpoint that covers only a part of the tail.
  The figures above are from before this change.
- `guests::no_wait_passes_10_s_when_a_busy_node_is_killed` waited 10.1 s with its seed 16 on two builds of this rule, and passed after changes to the gateway and the balancer. The cause was not found.
