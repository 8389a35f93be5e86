# `lost` is held by each voter

2027-01-08 · lost nodes · current

## The problem

A declaration of `lost` travelled by gossip and in replicas' statuses, so a node that had been cut off could bring it out long after the lost node
had returned and taken writes. Six rounds of mending, with ages, dates and saved lives, left two ways to lose a write and one in which the
command was needed twice ([the whole story](../bugs/known-10-lost-outlasts-a-return.md)). That entry proves that nothing can mend it while one
command at any node, even one that is cut off, must be enough. This design gives that promise up.

## Options

| option | verdict |
| --- | --- |
| Log the loss for good | The shard has no quorum when it is needed, and a fact in another shard does not keep the node from replicas that have not heard it. |
| Let a declaration expire | A return and a second failure fit into any time. |
| **Each voter holds it in memory, from the operator's node alone** | Chosen. It needs no clock. |

A replica drops the declaration when it has a leader, hears from the node, or restarts. It votes in a recovery election that leaves a node out only
while it holds it. A later commit had a quorum, one of whom must vote in that election, and that one has dropped it.

A declaration's message may be late. So the asked node first reads each replica's generation and last entry, and the declaration counts only while both are unchanged.

The first draft told only the members that the asked node's directory lists. After a blackout that list comes from a disk, and may lack a member or a
whole shard. So every lane of every node is asked. A leader's word that it serves was not enough either, since one that has lost its quorum serves for almost a second more.

Gossip still says *lost*, as a hint that has replicas replaced at once. A stale hint can now survive a return, so `status` names such a node among
those that a shard awaits.

## What it costs

- The call must name all lost nodes of a shard, and reach all its other replicas. Otherwise it answers 503 after four seconds.
- A replica that restarts before its shard serves must be told again. `loom lost` does that by itself, for a minute.
- A call that succeeds takes three rounds of 100 ms, and each round sends one message to every lane.

It deletes the challenge, the ages in gossip, the saved lives and versions, and the declarations in statuses.

## Tests

`a_declaration_is_not_held_against_a_return_that_all_have_forgotten` and `a_late_declaration_is_not_held_against_a_return_that_all_have_forgotten` in `crates/replica/tests/group/lineages.rs` are the third run of
that proof, and `testing/sim/tests/scripts/losses.rs` has it on whole nodes, with clocks that jump. They replace the membership's tests of ages, three of which were expected to fail.

## An attempt to break it

A model that had not written the code reviewed it, and found no way to lose a write. A new random test delivers declarations late and repeatedly, among disks that are rewound and rebooted.
That test is weak: in 120 seeds it missed the removal of either of the two main rules, which only the scripted tests catch.

Each rule was then switched off in turn. Tests failed without the voters' check, and without the occasion. None failed if a replica kept the declaration after it had heard from the node,
or after it had had a leader. The test of the first had declared a node whose last messages had only just arrived, so no replica took it, and a test in `repair.rs` had declared nodes that were running.
These tests now assert that the declaration is held, and both rules have a test that fails without them.

The drill `lost_right_after_restarts` failed once in 44 runs on a busy machine: a minute after two nodes had returned, the cluster was not whole. No write was lost. Its logs were not kept, and the cause is unknown.
