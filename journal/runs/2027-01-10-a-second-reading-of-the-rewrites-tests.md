# A second reading of the rewrites' tests, and of four fixes

2027-01-10 · testing · current

A model that wrote none of the changes read every existing test, judge and promise that changed between e482a883 and 677b7731, and those of the scattered failover. It then tried to break four fixes of wrong answers.
It found one wrong answer, of which a part is still open. All verdicts are by reading, unless a run is named. Nobody else has read its own two changes.

## Method
The authors' lists were not relied on. A script compared the crates' test functions by name and text, and the rest was read as a diff.
Another compared the reproductions before and after their marks replaced the lists. No check is gone, and none has left CI. The shared code of the reproductions was not compared across that move.

## Loosened
| test | what changed | what became of it |
| --- | --- | --- |
| `bans_and_rules_are_taken_while_all_disks_are_full` | Its set-up rested for 1 s after it had failed. | ccb54d91 changed the system, and the test is as it was. |
| The searches for erased data | Nothing, but an entry that is packed by its shapes leaves out each byte that the last like item had. So a marker in the log can be missed. | The simulator now unpacks entries first, and its scripts pass. The searches of real files, in `erasure.rs` of the command's tests and in `erasure_markers.py`, can still miss one in the log, though not in a segment. |
| `storm_squeeze` | Its demand of under 50 lookups a second failed, and is now `storm_searches`. | The limit and the load are the same. It is an open bug, storm-1, and so no longer fails a run. |
| The new script of relief for disks | Its rooms were made smaller after it had failed, and its final audit is expected to fail. | Both faults are known issues now. The smaller rooms test relief, but not a room that is too large for its disk's entries. |

The scattered failover is only a patch. These must be mended before it lands:

- `the_shards_of_two_busy_nodes_that_fail_together_go_to_different_lanes` allows three engines for two. That admits the very fault that it named: a lane takes calls for a shard, and then passes it on.
- The test of a preferred leader's backoff has a lane at half load. A crowded lane hands a guest to that leader at once, since `best_offer` does not look at the backoff.
- `a_lane_that_gets_a_third_of_its_time…` demands a capacity above 0.5 at its end, where it demanded that the lane no longer counts as starved.
- Its own script of a rolling restart had its limit raised from 1,000 to 1,500 ms after waits of up to 1,060 ms, whose cause is not known.

## Rightly gone with its mechanism
| test | what stands in for it |
| --- | --- |
| `the_heirs_of_one_lane_share_its_time_for_warming_up` | The tests of `slack.rs`. The limit on heirs is gone. |
| `a_batch_of_each_size_comes_back_and_a_shortened_one_is_refused` | The tests of `payload/writes.rs` and of shapes, and the fuzz target `batches`. |
| The two tests that admit adjacent versions of the peer protocol | Two that admit only this one. |
| In the patch: the respite's 24 s, and `a_guest_is_at_home_once_the_lane_has_had_room_for_long` | The lead comes back once its home is well. |

## As strict, or stricter
- **Stricter:** P91 and its judge, which no longer excuse late packets; the promise about visits; the runner's judge of outputs; the gateway's test of disorder; the thousand seeds, which demand four more cases.
- **Moved to `upgrade`:** the old timer, task and letters, and the salvaged shard. That lacks one of its five cases, a second salvage that was finished. Its other cases cover both sides of the rule.
- **Old cells pass through the conversion,** with the same assertions: `restores.rs`, `forwarding.rs`, `restored_letters.rs`, `names.rs` and one test of retry records.
- **Only names, arguments or pinned bytes changed:** the engine's other unit tests, the gateway's windows, the pages' model, the log's `purge`, the command's dates and the gossiped records.
- **`lineages.rs`** waits for a later last index in place of more entries, which a trim can't undo. A copied world inherits its audit, and so is checked against more.
- **The simulator** skips retired shards when it asks whether a node has caught up. It announces a link only if there was one before, as a node announces only losses.
- **The check of wire-8** has a new set-up and the same verdict. It has not been seen to fail without that fix.
- **The runner** draws seats in groups, from the same distribution. No scenario changed. The benchmark of the whole world has 32,000 MiB of disk a node for 8,400, so its figures don't compare with earlier ones on equal terms.

## The four fixes
**Clocks (decff5e9): broken, and partly mended.** A node asked for its peers' clocks only if its own seemed ahead. One that was behind had no bounds when it was set right, and did not believe the step until answers came.
Meanwhile it dated changes of hands by the late readings, as before the fix, although every clock was right.

The unit tests' model of a node gave these numbers of revisions, of 100 ms each, whose date was 250 ms early. Packets to the node take 250 ms. No follow-up was sent in these runs.

| the clock had been behind by | questions take | before | now |
| --- | --- | ---: | ---: |
| 300 or 5,000 ms | no time | 3 | 0 |
| 300 ms | 250 ms | 5 | 0 |
| 250 ms, just the delay | no time | not run | 3 |
| 5,000 ms | for ever | 100 | 100 |

A node now asks whenever its clock differs from the readings. The last two rows stay open. There the node sees just what one sees whose right clock jumps ahead, and that one must not believe its step.
Asking at all times would close the third row, for about one question a second from each lane. Believing every step would close both within the promise, but would misdirect "create it, and then send to it" for a round trip after a wrong step.
By reading, the flaw also returns if three of the four peers that are asked have clocks that are behind, though most of the cluster's are right.

**Visits (fd4b412b): not broken.** No reader of a timer's date takes 1970 for lateness, a date of zero is kept apart from the senders' entries, and a restore marks every visit. A visit that the earlier release began under a wrong clock keeps its date.

**7a0581c4's data (8f5fc1e9): not broken in any run.** Restored follow-ups to the root, to names and to feeds are still delivered, and an old dead letter goes only where an operator says.
One gap remains by reading. That release also saved a directory that it had not finished learning. A node that was stopped for good in that moment of joining a torn fork may have saved only whole shards, and would open the fork.

**The runner (0f8b62f6): not broken, with one gap beside it.** A subscriber counts as cut off only if its thread has given up a call. So a travelling player's new subscription that is never confirmed owes nothing, and fails no run in which all calls were answered.

## A script that failed
All scripts ran on 71f563b7 with the two changes above, and 597 passed. `disks_that_are_full_give_a_backup_at_any_moment` lost its snapshot 20, twice alike. It skews no clock.
It passes on 677b7731 with the same changes, as do the scripts of namesakes and erasure. The cause was not found. ccb54d91 lies between the two and shortens checkpoints, so a backup's cut on full disks may still be lost at some moments.
