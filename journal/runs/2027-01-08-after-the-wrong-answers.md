# Checks after the wrong answers were removed

2027-01-08 · runs · current

## CI

At 40fb2f1f `.ci/run` took 653 s on 32 cores, with other people's crates already built. Two steps failed: two pages were over their budgets, and the log's
renewal [raced with an overwrite](../decisions/erased-data-goes.md). The builds ended at 170 s and the tests that only compute at 418 s. Those that judge time took the rest.

## Accidents on real nodes

At 7330dc91, 28 scripted accidents were run once each, and all were survived: copies and namesakes of a cluster, files that vanish, a read-only disk, a backup
to a pipe, another rollback guard, trouble with names, a stalled log, keys and tokens, and mistakes in settings.

## The promises

A model that wrote none of the code made these runs at 7330dc91, once each, on 20 cores with the data in memory. They are the first part of the set.
Compilers were busy on the machine's other twelve cores meanwhile, which may be why `flood` could not be judged.

| run | verdict |
| --- | --- |
| `failures`, `blackbox`, `caravan`, `busy-moves` and ten drills | Held. |
| `lose-two` | Broke P40, as it did before: the bystander at p99 took 513 ms. |
| `mirrors` | Broke P55. In one of 69 moves, other rooms at one node committed nothing for 333 ms, where 300 are allowed. Two nodes were cut off at the time, and the cause is not established. |
| `flood` | Not judged, since the load was sent late. |

Three more runs followed on a nearly quiet machine. One held. `festival-kill` broke P39 (a wait of 10.9 s), P40 (4.5 s) and P57, since it never folded back.
`hot-move`, which had always held, broke P55 with 1,035 ms, and had a p99 of about 5 s from second 51. Eleven runs were not made.

No run lost, doubled or misanswered an event.

## A cold run of CI, and a node that did not exit

At 9949e687 a fresh clone took 759 s, with Debian's packages installed and the crates downloaded. `copies::another_cluster_with_the_same_names_is_refused` failed.
It demands that a node exits whose seeds are all another cluster's. A node that has found its own cluster does so only if a seed has run 3 s longer than itself,
and on a quiet machine the test got there sooner. It had passed when the seeds answered before the node's own cluster. The first remedy let those 3 s pass in the test.
A second reader, also a model, refused that: it changed a fault test's timing, and hid that the manual promised more than the code did. So the wait is gone,
and a node now exits once every one of its seeds has turned it away as a member of another running cluster.
