# A second reading of the fixes to restores, feeds and disks

2027-01-10 · testing · current

A model that wrote none of them read the changes since 7a0581c4 to restores, full feeds, copied directories, the cluster's id, the scrub and `check-build`, and ran what it suspected.
It found two wrong answers, one resumed restore that differed from its first run, and two tests that failed. All are mended. "By reading" below means that nothing was run for that verdict.

## What broke

| what | how it showed | fix |
| --- | --- | --- |
| A subtree's lineage told only whether contexts had gone from here to there. | A sheep was restored under one farm, changed owner in its home cluster, and was restored under the other with `--yes`. Its timer paid 2 coins for 1. The only question was about differing stamps. | [Both lineages are compared.](../decisions/a-restore-assumes-the-worst.md#has-the-subtree-been-here) |
| The deploy check over 0.1.0 let a float become a `serde_json::Value`. | A stored NaN was read as `null`, and the next write kept that. The known issue said that nothing is overwritten. | It is refused, since that release did record floats. |
| A resumed second restore forgot that the subtree had been here. | It loaded the file's spools of facts, which its first run had left out. By reading, that leaves needless dead letters, and a busy spool keeps the restore `unsettled`. | The note says so. |
| Two tests of the log's conversion expected format 9. | They failed. | They expect 10. |
| Two threads of the recording rig named their backups by the record's length. | One died once with `FileExistsError`, and its run passed with fewer backups. | Each name is random. |
| A paragraph stood within a table of the operations' manual. | Two rows were no longer rows. | It follows the table. |

The first three have tests that failed before their fixes. The first test for the spools failed after its fix too: it had left a dead letter at the spool's address, which a restore in place rightly names.

## Fix by fix

| fix | verdict |
| --- | --- |
| Events wait for a full feed | Holds. No deadlock was found by reading: a refused run holds nothing, and an append records nothing. A new script has a timer wait for its callee's shard through a restart, and run once. The manual did not say that a call is rejected after half a retry window, or that its client's later calls wait behind it. Now it does. Tasks' results and reports take the timers' path, by reading. |
| A chain of timers, and `--stopped-at` | Holds, but for slow clocks: see the limits below. |
| Lineage | Broke, as above. |
| A silent note, unknown tables, the latest bans, a cursor of an unknown history | Hold, by reading. |
| The question about old nodes | Holds for layout 7. A file of layout 6 in which only some nodes had no public address gets no question. That is within the limit that a restore stops no node. |
| The mandatory id | Holds. Three secure nodes of 7a0581c4 that had only noted their id themselves were upgraded in place: they served only operators, named the remedy, and served all once it was given. The tests of the chart and of the Compose file pass. Insecure nodes and `init --save-id` are outside it, which the manual now says. |
| `--moved-from`, and copies on one machine | Hold, by reading. The chart, the Compose file and `node.toml` advertise lasting names, and `dev` always the same host. |
| `fork` of format 8 | Holds, by reading. |
| The scrub | Holds, by reading. Its reads now wait for the device on the lane's own thread, and nobody has measured that. |
| Trouble in the scratch folder | The suspicion was that a damaged log on which the library panics now fails a whole rescue. 120 logs were harmed in six ways, and each rescue ended with the same code as under 7a0581c4. |
| `check-build`, the chart's zones, `--no-vendor` | Hold, by reading. |
| The fixtures of format 9 | They are opened only as forks. The upgrade above opened such data in place, with an unfinished restore's note. |

## The changed tests

| test | verdict |
| --- | --- |
| `rescue_known_copy_takes_its_originals_place` | **Weaker:** its former case had been dropped without a test. That case can't be fixed, and is now `rescue_known_copy_under_its_originals_host`. |
| `rescue_known_wiped_nodes_are_founded_again` | The new demand is the right one, since no node can know to refuse. But it also passed if the founding failed or the node died, and its control no longer demanded the refusal. It now demands both. |
| `rescue_known_old_copy_passes_for_the_latest`, `twin_old_node_has_a_new_address` | Inverted into tests of their limits, with controls that demand what they did. |
| `rescue_known_old_nodes_out_of_reach`, `shown_subtree_backup_lacks_a_ban`, `a_subtree_is_backed_up_while_the_root_is_down` | As strict, or stricter. |
| `restore_backup_beside_a_paused_root`, `features_restore_replays_names` | They only gained a flag. |
| `a_feed_that_is_out_of_reach_takes_no_room_from_another` | Stricter. The default that it no longer covers is in `full_feeds.rs`. |
| `stored_bytes` in the tests of retry records | As strict: it excuses exactly one cell. |
| The tests of founding, of `loom new` and of the handshake | The deleted one went with its feature, and the others are as strict. |
| The tests of old data, which all pass `--moved-from` | As strict, since one test demands the refusal without it. |
| The rigs, which give the id by themselves | They hide nothing that the tests of founding don't check. |
| `rescue_left_torn_fork_of_an_earlier_release`, `restore_old_cursor_is_believed` | **Nobody has run them** since they left the expected failures. They need programs of 6e0c0c2c. Other tests cover both fixes. |
| `features_restore_in_place` | Unchanged. Its handlers compute, so it fails if they are not optimized. CI optimizes them, and there it passed in 13 s. |

This reading turned two expected failures into tests of limits, those of a lost file of format 4 and of a wrong page image.

## The arguments that something is impossible

- **An old copy in a rescue** stands. The rescue already asks the rollback guard where there is one.
- **Old nodes that go on** stands.
- **A restore on slow clocks** stands, but was stated too narrowly. It is not only about stamps: work that was due after the slow clocks' time counts as new, so its tasks run again. With clocks 21 hours behind, 3 of 24 hourly tasks were parked.
- **A file that format 4 has lost** stands, for any file but the newest, and not only the oldest.
- **A wrong page image** is no known wrong answer, and stands as a limit of replication.
- **A narrower type over 0.1.0** was called no wrong answer, and that fell. The float is fixed. The rest is impossible, since the changed program and the unchanged one have the same record. Keys that would collide fail the event, as a probe showed, and leave the value whole.
- **A copy under its original's host** stands. Three ways to tell it were weighed:

| sign | why not |
| --- | --- |
| The machine's id | It would stop a volume that is attached to a replacement machine, which needs no operator today. Images of machines share it, and containers lack it. |
| The boot's id | It differs after every reboot. The rollback guard is that sign already. |
| A file's inode and time of birth | They expose a copy of the files, but no snapshot of the volume, which is the usual copy. |

Each would also miss the same old disk on the same machine after a reboot. So the copy is an old disk: one among three nodes loses nothing, and a lone node serves the copy's state.

## Left open

`record_piecemeal` and `features_soak_in_place` passed once each after these fixes. The first, with seed 20458, met a follow-up that came to a later namesake of its receiver, which its judge excuses as record-3.
The guarantees allow that only if the two events overlap, or are within the clocks' difference. The judge checks neither, so nobody knows whether this one was within that limit.
