# quorum-1: the old disk of a node that was taken back voted

2027-01-09 · replication · current

## How it showed
A model found it on real nodes. A node changed machines, was replaced, was taken back, and returned to its first machine. A confirmed deposit was lost everywhere.

## Cause
A group drops the lineage of a node that it removes. A replica that is taken back while still trusted does not rejoin, so no lineage was logged again, and any counted.

## Fix
A leader logs the lineage of every member that has none, and a learner becomes a voter only once it holds that entry. Keeping lineages for ever was rejected: it would not mend groups that have forgotten one already. See [the design](../decisions/one-history.md).

## Test
`the_old_machine_of_a_node_that_was_replaced_and_taken_back_does_not_vote` in `crates/replica/tests/group/former_members.rs`, which failed first, and the check `quorum_readded_node_old_machine`.

## Cost
One more entry and up to one heartbeat when a node is taken back.
