# known-10: a declaration of `lost` could outlast the node's return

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

## What remains
In each case a holder of the declaration is cut off, and all who saw the return restart.

- **Their disks have no trace of the return,** because they were rewound, or because the directory had yet to be saved. Every node then holds just what it would if the lost node had stayed away, and
  there the declaration must count. So no rule on what they hold can mend it. `a_declaration_is_not_held_against_a_return_that_all_have_forgotten` is expected to fail.
  What could is to keep a returned node from voting until a majority of the others have saved its return, and a declaration from counting until a majority have it. That changes replication, and was not tried.
- **The declarer knew the node only from its own disk.** Its mark has version 0, and is not corrected. Take two runs in which the declarer starts alone and takes the command, and the others start 5 s later
  with a newer record on their disks. In one that record is from before a blackout, and in the other from a return within those 5 s. Only wall clocks tell them apart.
  In the first run one `lost` must be enough (P104), and the drill `lost_right_after_restarts` demands it. So this can be mended only by giving that up, or by trusting that no wall clock jumps across a restart. The runs are
  `one_declaration_is_enough_at_the_first_node_to_start_after_a_blackout` and, expected to fail, `a_declaration_at_a_node_that_has_just_started_is_not_held_against_a_return_that_is_known_only_from_disks`.
- **The node returned below its last version** (by reading). The disks then have a lower version of another generation, and so does that of any node which was down during the lost node's last restart. To doubt the mark for
  that would let each such node undo a declaration by starting.

To let saved records keep their rank was considered and not built: after a blackout they would outrank live ones, and bring back old addresses.

## A fourth opinion, on the dated corrections
They held. By reading, a correction only turns *lost* into *down*, and its age can only be too young, so it makes no node count as lost. The one test that changed was expected to fail, and now demands more.
`whatever_came_before_one_declaration_is_enough_once_all_others_run` looks for a `lost` that can't take effect, after 100 random histories of restarts, wipes, partitions and declarations. It found none.

There is one more cost. If a node returned below its last version, an old mark that turns up late is corrected even where the node has since been declared lost anew. `lost` must then be said again, which
`a_declaration_that_an_older_one_has_undone_can_be_made_again` shows to work.

The drills `lost_right_after_restarts`, `an_old_declaration_is_not_held_against_a_node` and `all_reboot_and_one_stays_away` held on real processes, once each.
