# known-10: a declaration of `lost` could outlast the node's return

## How it showed
By reading. The node that took `loom lost N` marks newer records of N as lost for 30 s, unless N answers its challenge. If N came back out of its reach, took writes and
failed again, N counted as lost though nobody had said so. With two more disks rewound, a recovery election then went ahead without those writes.

Replicas had the same fault. Each kept a declaration until it next had a leader, and passed it on, so one that had been cut off could bring it out at any later time.

## Cause
Nothing tied a declaration to the time that it was about.

## Fix
- A node's record says when it was published, by the cluster's time. One from after the declaration ends that, by whatever way it comes. A time that is yet
  to come is ignored. The challenge stays, for a node whose clock is behind.
- A replica's declarations are now just what its directory says, and are withdrawn with it. It keeps another's only with that one's latest `status`, and heeds them only
  if that one's log is as good as its own.

Binding the declaration to a generation or a lineage would not do. A node that was only cut off keeps both, and the node that takes the command may know only an
earlier generation than the one that died. Nor would a challenge by way of other nodes: to a declarer that is cut off, a life before the declaration and one
after it look the same without a clock.

## Test
`a_declaration_is_not_held_against_a_node_that_came_back_out_of_the_declarers_reach`, in `loom-cluster`; and in `crates/replica/tests/group/lineages.rs`,
`a_replica_that_was_cut_off_does_not_hold_an_old_declaration_against_a_node` and `a_declaration_that_is_withdrawn_counts_nowhere`. Each fails with its rule taken out.
There was no reproduction on real processes.

## Cost
Gossip carries 6 more bytes with each node's record. Nothing stored has changed. If a node's clock is some seconds ahead, and it dies just after it has started, `lost` may
have to be said twice. If it is far off, and the node comes back out of the declarer's reach and fails again before it has published anything by the cluster's time, the
declaration still stands for its 30 s.

## A second opinion
The black-box drills `an_old_declaration_is_not_held_against_a_node`, `lost_right_after_restarts` and `all_reboot_and_one_stays_away` passed. The case of a clock that is far off is real:
`a_declaration_is_not_held_against_a_node_that_came_back_out_of_reach_with_a_wrong_clock` shows it, and is expected to fail. No fix was tried.
