# Clients' records, checked after the last fixes

2027-01-10 · runs · current

A model that wrote none of the code ran release programs of e50d84f8, with data in memory. It had eight shared cores, and the machine's load was about 200 on 32. These are all its runs.

## The records

`record_all.py` played each profile once, four at a time, with the seed 91301. That made 820,848 events in 32 runs. Only `calm` and `one_fault` judge waits.

| profile | events | verdict |
| --- | --- | --- |
| `rescue` | 5,473 | held |
| `fork` | 6,393 | held |
| `rescue_small` | 7,356 | held |
| `namesakes` | 10,773 | held |
| `piecemeal` | 32,130 | held |
| `churn` | 23,250 | held |
| `disks` | 30,565 | held |
| `three` | 27,037 | held |
| `deploy` | 28,963 | held |
| `moving` | 12,723 | held |
| `cores` | 24,182 | held |
| `crashes` | 30,715 | held |
| `power` | 18,834 | held |
| `cuts` | 36,446 | held |
| `small` | 32,377 | held |
| `dates` | 9,759 | held |
| `clocks` | 29,358 | held |
| `brief` | 29,162 | held |
| `too_many` | 16,765 | held |
| `alone` | 29,119 | held |
| `sessions` | 46,425 | held |
| `refusals` | 24,440 | held |
| `moving_small` | 14,702 | held |
| `jitter` | 22,330 | held |
| `power_alone` | 17,122 | held |
| `slow` | 33,123 | held |
| `tight` | 23,131 | held |
| `hot` | 28,210 | held |
| `large` | 21,729 | held |
| `flood` | 43,003 | held |
| `one_fault` | 53,687 | held |
| `calm` | 51,566 | held |

The checker had cases for 125 promises: B1, N1, N2, N7, N9, N10, N11, N13, N14, N15, N16, N18, N21, N25, N26, N27, N29, N32, N33, N34, N35, N36, N37, N39, N40, N43, N44, N45, N46, N47, N49, N50, N51, N93, N95, N98, N123, N126, N128, N129, N130, N131, N134, N137, N142, N151, N167, N168, P1, P2, P3, P4, P5, P6, P13, P16, P17, P18, P19, P20, P21, P22, P23, P25, P28, P29, P30, P31, P32, P33, P35, P36, P37, P38, P47, P52, P62, P70, P71, P72, P73, P74, P76, P77, P78, P79, P80, P81, P82, P83, P84, P85, P87, P88, P89, P90, P91, P92, P93, P95, P96, P98, P99, P100, P102, P105, P107, P109, P118, P130, P132, P138, P140, P144, P145, P149, P150, P151, P152, P153, P154, P155, P156, P158, P162.

## The late changes

| change | run | verdict |
| --- | --- | --- |
| 962967d3 | A deleted receiver's dead letter is retried at a namesake. | held |
| | The namesake comes after 250 s, with a window of 2 s. | held, also with a restart after it or before it |
| | The namesake comes at once, and then the world is restored. | held |
| | The owner is deleted and restored in place, and then the namesake comes. | held |
| | The world is restored, and then the namesake comes. | broken in both runs: [seal-1](../bugs/e50d84f8-seal-1-a-restored-letter-pays-a-namesake.md) |
| | The namesake comes after 250 s, and then the world is restored. | broken in its one run: seal-1 |
| | The window is lengthened after 250 s, and then the namesake comes. | broken in both runs: [seal-2](../bugs/e50d84f8-seal-2-a-longer-window-pays-a-namesake.md) |
| dc5e8241 | A refused build starts on a small directory of 0.1.0, on a real file system with 17 amounts of free space from 0 to 2,100 KiB. | held: none was converted |
| | `deploy_refused_after_release` | held |
| 7bcc65ff | `twin_empty_leader_opens_a_torn_fork` | held |
| 6090962f | `twin_paused_old_node_behind_a_url`, `twin_closed_fork_passes_healthz` | held |
| e50d84f8 | `latch_call_outlives_its_key` | held |
| 95ddd691 | It was read. No run aimed at two limits in one call. | not judged |

The first restore, its control, the restore with an early namesake and the full file system were also run on d23c3c46. The letter paid the namesake there too, and with 4 to 8 KiB free the directory was converted.
The same four were run by mistake on programs whose build had not ended. Those runs gave the results of d23c3c46, and don't count. Four runs of 270 s on those programs were stopped unfinished.

## Leads

- A dead letter that found an empty address may reach the second context to come there, once the first has been forgotten.
- A restored follow-up that is still pending skips the test for a forgotten receiver.
- If opening the copy of a log fails for want of room, `spool_log` takes that for damage, and the build is not judged. The small log did not show it.
