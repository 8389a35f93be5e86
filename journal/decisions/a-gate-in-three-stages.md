# A gate in three stages

2027-01-10 · testing and measuring · current

## The problem
CI refused two submissions in a row. One had filled the disk. In the other, one reproduction of 459 steps failed.
Reproductions ran in crowds of three on six cores, beside the simulator. Seven target folders were filled and none removed. Each step chose anew between memory and disk, and a failed one left no logs of its nodes.

## The choice
Installing, computing and timing follow one another, and no step of one stage runs beside a step of another. That one rule replaced background steps, the moving of their threads between cores, crowds and the mark `alone`.

| option | verdict |
| --- | --- |
| Six cores for each reproduction, as the crowds had together | Five at a time would take 12 minutes for 3,600 s of checks. Not run. |
| Four cores each, as the guards have | Seven at a time, with two cores spared. All passed at b59f42ed, even beside compilers, in 516 s. Chosen. |
| Side builds one after another, to bound the disk | Not needed. Side by side, and with every build kept, the checkout peaked at 17.5 GB. A whole run removes each once it has served. |
| Keep crowds for `--repeat` and the night | Kept, as `--crowd N`: each core is lent to N steps. |

## Figures
All 511 steps passed on cbba5fa2 in 1,017 s, with warm libraries and `--crowd 2`. The computing stage took 598 s of that. With cores of its own for each step, the timing stage took 883 s at b59f42ed. A whole run from a fresh clone has not been timed on a quiet machine.

## What went wrong
- Stale golden bytes were found only in the last stage, since `test-rest` has the libraries' unit tests beside those that need a real disk. They belong in the computing stage.
- Two whole runs were made beside eight other builds, at a load of 130 to 300. Their builds took 12 and 20 minutes, and slowed all else. A whole run needs the machine.
- Two changes that each compiled broke the build together, since neither was checked again after the other had been merged.

## What is left
- The doctests are compiled within `test-rest`, on that step's own cores, so one compiler still runs in the last stage.
- A control group's quota of CPU is not looked at.
- Nothing enforces that a new check has passed its repeats before it gates.
