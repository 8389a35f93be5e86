# A second reading of checkpoints in instalments

2027-01-10 · runs · current

A model that wrote none of it read the fixes of heir-1 to heir-5, H110 and field-10, and tried to break them. It found no lost data, and one regression: [stint-1](../bugs/b59f42ed-stint-1-a-slow-follower-holds-the-writes.md).

## What was tried
Three real nodes ran `store_model`, which checks every cell against a digest in another page, amid clears and deletions. They were killed whenever a new segment appeared. When a disk had a new interim manifest, one of these followed:
a loss of power, a kill of a leader or of all, a wiped disk, a move with a kill, a backup, or a rescue. Slow links or slow writes to segments made the checkpoints last.

Seven runs met 96 interim manifests, and judged 59,000 steps. No answer was wrong, and no node panicked or reported damage. Three wiped followers were seen with an interim manifest as their first, and were killed again at once.
At least 14 backups and rescues were restored into a new cluster, and passed the audit.

The run with 300 MiB and events of many megabytes ended early, since one client's event was refused as too large for the disks for 100 s amid the kills. That is probably the documented bound on an event, but no control was run.
One backup did not end within 30 s on a crowded machine. Forks, erasure on the disks, five nodes, and the fixes of heir-2, heir-3, H110 and field-10 were not run.

## The tests that changed
| test | verdict |
| --- | --- |
| `bans_and_rules_are_taken_while_all_disks_are_full` | Stricter. Its 35 cases include the old one. |
| `disks_that_shrink_below_what_new_data_needs_serve_reads_and_deletions` | As strict. Both old cases must now pass, and the expected failure is a harder one. |
| `a_snapshot_ends_under_endless_writes_though_the_disk_can_keep_no_log_for_it`, new and then changed | Stricter: 2 s, where it had 5. Its follower is fast, so it can't show stint-1. |
| `an_heir_that_takes_over_does_not_end_its_step_of_warming_up`, new and then changed | It now runs all side jobs and allows two reads, where it ran one and allowed none. A step would read a hundred pages, so it still tells them apart. |
| The orchard of `SHORT_TERM_SEEDS`, whose backups were given stretches of 32 KiB for 2 | It hides no bug. See below. |

With stretches of 2 KiB, two of the first 300 seeds failed: 6800000172 and 6800000286. Both say that a healed cluster loses every snapshot, and neither that a backup is wrong.
In the first one's trace, four tries in a row lose their cut after 2 s, while the shard keeps making checkpoints. Both pass with 2 KiB once `erase_within` is 32 times as long, and nothing else differs.
The simulator of b59f42ed fails in the same way on seed 9000000064 with `--backups`, so instalments are not the cause. It is the documented limit that a cut lasts for a 32nd of `--erase-within`.

So the test asked for what is not promised. Its checks are unchanged, but its backups now take fewer requests, and so meet fewer faults. A longer `erase_within` would have kept those, at the cost of fewer renewals.
