# group-4: a wiped former member voted for its old group

2027-01-09 · replication · current

**Who found it.** A model that read the argument for one history, in search of where it rests on gossip.

**How it showed.** In the simulator, a drained node was wiped, caught up, and restarted beside a left-over node and an old image. The three elected a leader.

**Cause.** The published commit stood in for a tombstone only while the directory did not list the node as a voter. A saved record yields to any live one of its term, so the left-over node's stale gossip switched the rule off. Reading found two more gaps:

- A node that had caught up might not save what it had learnt for seconds, and goes by the saved part after a restart.
- Data formats before 9 have no tombstones, and their saved histories end at the start of a term.

**Fix.** An empty replica always heeds the published commit, which only ever grows. The directory is saved as soon as it is settled. An empty replica that the directory does not list has no part in a recovery election while the missing nodes could be a quorum.
So late gossip costs time, and a wiped node that has heard nothing still counts as lost. Having every empty replica wait for the whole cluster was rejected: a shard with one wiped disk would wait for machines that it has never used.

**Tests.** `a_wiped_former_member_refuses_its_old_group_whatever_a_left_over_node_gossips` in the simulator, and a unit test of the wait in `control/hearsay.rs`. The earlier save has no test.

**Cost.** One more save when a node joins. After a blackout, a voter that was both wiped and too new for any saved directory waits for the missing nodes, or for `loom lost`.
