# known-10: a declaration of `lost` could outlast the node's return

2027-01-02 · salvage and lost nodes · replaced by [each voter holding it](../decisions/lost-is-held-by-each-voter.md)

## How it showed
By reading. The node that took `loom lost N` marks newer records of N as lost for 30 s, unless N answers its challenge. If N came back out of its reach, took writes and
failed again, N counted as lost though nobody had said so. With two more disks rewound, a recovery election then went ahead without those writes.

Replicas had the same fault. Each kept a declaration until it next had a leader, and passed it on, so one that had been cut off could bring it out at any later time.

## Cause
Nothing tied a declaration to the time that it was about.

## Fix
- Gossip carries each node's record with its age. Every holder adds the time for which it has held the record, by its own monotonic clock. A record that is younger than the declaration ends that, by whatever
  way it comes. Records that were written for an earlier generation of their receiver are dropped, and told again. Only the time on the wire is left out, so a record can seem too young, which at worst makes the operator say it again, and never too old.
- A replica's declarations are now just what its directory says, and are withdrawn with it. It keeps another's only with that one's latest `status`, and heeds them only
  if that one's log is as good as its own.

Binding the declaration to a generation or a lineage would not do. A node that was only cut off keeps both, and the node that takes the command may know only an
earlier generation than the one that died. Nor would a challenge by way of other nodes: to a declarer that is cut off, a life before the declaration and one
after it look the same without a measure of time.

The first fix stamped each record with the cluster's time. A node whose clock was far off, and that failed again before it had published anything by the true time, then still counted as lost.
Ages need no two clocks to agree. To believe every age failed `a_late_record_of_a_dead_machine_does_not_undo_its_being_declared_lost`, and so did a try in which only
the declarer doubted what came straight from the node.

## Test
`a_declaration_is_not_held_against_a_node_that_came_back_out_of_the_declarers_reach`, in `loom-cluster`; and in `crates/replica/tests/group/lineages.rs`,
`a_replica_that_was_cut_off_does_not_hold_an_old_declaration_against_a_node` and `a_declaration_that_is_withdrawn_counts_nowhere`. Each fails with its rule taken out.
There was no reproduction on real processes.

## Cost
Gossip carries up to 6 more bytes with each node's record, and up to 11 with each message, in version 7 of the peers' protocol. Nothing stored has changed. `lost` has to be said twice if the node's last record was held up
between two running nodes from before its death until after the declaration.

## A second opinion
The black-box drills `an_old_declaration_is_not_held_against_a_node`, `lost_right_after_restarts` and `all_reboot_and_one_stays_away` passed. That was with the first fix, whose case of a wrong clock the reader
showed to be real. `a_node_with_a_wrong_clock_is_not_taken_for_lost_after_it_has_returned`, among the simulator's scripts, has it now.

A later reader attacked the ages. That script is as strict as the test that it replaced, whose steps also live on without the clock. Two other ways were found:

- **A record could spread without its age.** A node that had just restarted took the records that were meant for its earlier generation, but not their ages, and passed them on so. The declarer then
  marked a node that had returned. Such records are now dropped; their sender tells all again once it hears from the new generation. See
  `a_declaration_is_not_held_against_a_node_whose_return_is_told_by_one_that_has_just_restarted`.
- **A node that was cut off kept the mark for any length of time,** and it outranked the saved records of all who had seen the return and been restarted since. A node now remembers the versions that it had saved, and
  answers an earlier record that says *lost* with that version and *down*. See `a_declaration_is_not_held_against_a_node_whose_return_is_known_only_from_disks`. No format has changed. The cost is that `lost` may have to be said
  again, if a node that knew a later record than any other starts over 30 s after the declaration.

## A third opinion, on the saved versions
They held. A correction only ever turns *lost* into *down*, so at worst `lost` must be said again. A node that is wiped during a blackout starts below the versions that all disks have, and can still be declared lost:
see `a_node_that_was_wiped_in_a_blackout_can_be_declared_lost`. The drills `lost_right_after_restarts`, `an_old_declaration_is_not_held_against_a_node` and `all_reboot_and_one_stays_away` held on real processes, once each.

## While the declaration is upheld
For its 30 s the declarer marked the corrected record again, since that had the age of the old one. But one thing is known of a saved record: it was published before its holder started.
The correction now has that age. If the holder started before the declaration, so did that life of the node, and the declarer marks it. Otherwise it may be a return, and the declaration ends.
The test is `nor_is_one_that_is_still_upheld`.

A node that meets only restarted nodes can return below its last version, as when it was wiped. The old mark then outranked the records of its new life, at any time. A node that has a younger record of another
generation now answers the mark with that record, one version higher, and *down*. The test is `a_declaration_is_not_held_against_a_node_that_returned_below_its_last_version`. Both tests fail without the fix.

No format has changed. The cost is that `lost` must be said again if no running node knew the lost one's last version, and one that has it on its disk starts after the declaration, or just before it, by as much as gossip takes.
`one_declaration_is_enough_if_those_who_knew_better_had_started_before_it` has the other side.

## A fourth opinion, on the dated corrections
They held. By reading, a correction only turns *lost* into *down*, and its age can only be too young, so it makes no node count as lost. The one test that changed was expected to fail, and now demands more.
`whatever_came_before_one_declaration_is_enough_once_all_others_run` looks for a `lost` that can't take effect, after 100 random histories of restarts, wipes, partitions and declarations. It found none.

There is one more cost. If a node returned below its last version, an old mark that turns up late is corrected even where the node has since been declared lost anew. `lost` must then be said again, which
`a_declaration_that_an_older_one_has_undone_can_be_made_again` shows to work.

The drills `lost_right_after_restarts`, `an_old_declaration_is_not_held_against_a_node` and `all_reboot_and_one_stays_away` held on real processes, once each.

## Returns that are known only from disks
Three ways were left, in each of which a holder of the declaration is cut off and all who saw the return restart. Work on them showed a fourth.

| way | fix | test |
| --- | --- | --- |
| The declarer knew the node only from its own disk, so its mark had version 0, and no date. | Such a mark has the date of the declaration. Each node saves, for every other, the last generation and when it last thought that to be running, by its own wall clock. A mark that is older is corrected. | `a_declaration_at_a_node_that_has_just_started_is_not_held_against_a_return_that_is_known_only_from_disks`, which was expected to fail |
| The node returned below its last version, so the disks had a lower one. | The same date tells that from the record of a node which had merely missed a restart. | `nor_against_one_below_its_last_version_that_is_known_only_from_disks` |
| The directory had yet to be saved, which took up to 16 s with 800 nodes. | It is saved at once when a node with which this one shares a shard has a new generation. | `nor_against_one_that_came_just_after_the_others_had_saved` |
| A real node's monotonic clock starts at zero, so a record that passed through one that had just started became no older than that start. The tests' nodes had shared one clock. | A `Date` can be negative. | `an_old_declaration_does_not_grow_young_in_a_node_that_has_just_started` |

Each test was seen to fail with its rule taken out. No two nodes' wall clocks are compared: a node only takes the difference of its own, from one start to the next. That is asked last, where versions tell nothing.
A saved date is never later than the start, so a clock that has gone back can't keep a node from being declared lost (`a_wall_clock_that_has_gone_back_does_not_keep_a_node_from_being_declared_lost`).

The first try saved when the record had been *published*. A mark gains the time that it spends on the wire, so it then seemed later than a return which had followed it within milliseconds. To allow a margin would have
had the declarer give up in a blackout that followed a restart closely, so the date is now the end of the node's known life, and not its beginning.

**Cost.** The saved directory has up to 26 more bytes for each node, after what earlier builds read, so its format keeps its number. A node saves it once more whenever one of its fellows restarts.
`lost` must be said again if a node that starts after the command has a wall clock which has gone back since its last start.

## What remains, and why it can't be mended
In both cases a holder of the declaration is cut off, and all who saw the return restart. Two of their disks must also be lost, with the returned node away, before a write is.

- **Their wall clocks have jumped ahead** by more than the time from the declaration to the return's end, and the declarer knew the node only from its disk, or that returned below its last version.
  Every node then holds just what it would after a long blackout, in which one `lost` must be enough (P104). See `a_declaration_is_not_held_against_a_return_after_which_the_wall_clocks_have_jumped`, which is expected to fail.
- **Their disks have no trace of the return,** because they were rewound. See `a_declaration_is_not_held_against_a_return_that_all_have_forgotten`, which is expected to fail.

A change to replication was weighed for both: a returned node would not count until a majority of the others had saved its return. It can't work. Take five replicas A, B, C, D and N, and three runs.

1. A and D are dead, and N is killed and started again. B, C and N must commit, since any two machines may be lost.
2. A and D are cut off, N is gone for good, and the operator tells A so. B and C reboot, and the cut heals. The shard must serve, since `lost` is needed once, and is taken at any node.
3. As the second, but N returns after the command, and goes again, and B and C are rewound to before that.

Until they are rewound, B, C and N can't tell the third run from the first, so they commit. Afterwards nobody can tell it from the second, so the shard serves, without those commits.
Any fix gives up one of those two promises. In the third run the declaration was false, since N came back with its disk.

## A fifth opinion, on the saved lives
They had caused one new bug, and left two more ways than the section above names. Each test failed before its fix.

| fault | fix | test |
| --- | --- | --- |
| **New: `lost` was needed twice, with every clock right.** A node that hears nobody accuses nobody. Asked to stop while it was cut off, it saved that the lost one was running just then, and at its next start it undid the declaration. | A life is dated no later than the last gossip from any other node. | `one_declaration_is_enough_though_a_node_that_was_cut_off_is_restarted_after_it` |
| The node returned below its last version. A third node then brought the earlier life's record, which said only *down*. That displaced the return, in memory and on disk, and the old mark was believed. It took no rewound disk and no wrong clock. | A life that an earlier one displaces is remembered, and the later of the two is saved. | `a_return_is_not_forgotten_when_the_record_of_an_earlier_life_displaces_it` |
| A node that had only been paused or cut off returns in the same generation, so its return still waited for the next save. | The directory is saved at once when a fellow has come up. | `nor_is_one_from_a_pause_that_ended_just_after_the_others_had_saved` |

**Cost.** One more save whenever a node with which this one shares a shard refutes a report that it is down. Such a report takes 2 s of silence or a refused connection, and other nodes' troubles still wait for the interval.
Nothing that is stored or sent has changed its form. `lost` can still be needed twice if the node that was cut off had company, and stopped before it had missed the lost one.

The argument above holds for rewound disks. Its three runs say nothing of clocks. For those it is enough that B and C, whose clocks have jumped, hold just what they would if N had returned and gone *before* the command.
`one_declaration_is_enough_at_the_first_node_to_start_after_a_blackout` demands that the mark stand then. So neither can be mended. The test that was expected to fail demands more than it did, and no other became looser.

## A sixth opinion, on those mends
By reading, they hold. Only gossip from another node of the same cluster counts as heard, and it is noted before its records are merged, so a return is never dated before the news of it.
A fellow that keeps going down and coming up costs one save each time. No test was run for this.
