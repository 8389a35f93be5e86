# group-1: `loom lost` revived a replaced group

2027-01-09 · replication · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A left-over node and an old image started alone, and `status` advised declaring the third lost. The old group then confirmed a deposit on old state.

**Cause.** A declaration learns of later groups only from the nodes that the operator's node knows, and it knew none of them.

**No whole fix is possible.** Let A die, and let B's image be taken just then. In one run, the power then fails and C is destroyed. In the other, new nodes take over, C is retired, and B gets its image back.
A and B start with the same disks and settings in both, and are told the same true thing: C's disk is gone. The first run must serve. Only the operator can know of the second.

**Fix, of all the rest.**

- Replicas save the latest flush mark that they have heard from each fellow. A declaration collects these *sightings*, and counts a disk that they prove old as lost, for all of its shards. It is refused with `old_disk` if that is beyond the tolerance.
  This covers an image after which its node restarted, or committed a few batches, in the sight of any node that answers.
- The branch of an election that leaves voters out says so in its id. A node stops for good if an unknown node shows it a served history that passed that entry without a recovery election. It tells its linked nodes first, and bars its directory.
- `status` says how many nodes these disks know, and when not to declare. `loom lost` lists them in its question.

| option | why not |
| --- | --- |
| Each declaration must list the survivors | It alone covers every case. But no node can tell when it is needed, so every script that declares after a blackout would break, and would be mended by copying the list from `status`. |
| Refuse while a seed is silent | The seeds of old nodes are old too, and a destroyed seed is silent as well. |
| Refuse if the survivors did not stop together | A node that was down before a blackout is ordinary, and an image of that moment still passes. |
| A gossiped count of each node's starts | One boot with a wrong volume would make the right one look old. |
| A sighting makes a rebooted replica stale at once | Nearly every fork of live snapshots would have too many stale replicas. |
| The shorter or older of any two histories stops | A copy could stop its original. |

The two sides go on apart, and say so in `status`, if the real one held a recovery election before it knew of a commit beyond the old disks.

**Tests.** `a_declaration_is_refused_beside_a_disk_that_another_node_knows_to_be_old` in the simulator, `a_cluster_that_a_declaration_has_revived_stops_for_good_when_it_meets_the_real_one` on real nodes, and the check `group_lost_among_unknown_nodes`.
The model finds the bug without sightings. What is left is shown by `founders_with_an_old_image_and_a_declaration_go_on_unless_a_later_node_is_heard`, and by the model's `a_declaration_revives_a_group_that_can_do_neither`.

**Cost.** One to four bytes in each message between replicas. Up to about 30 bytes in the state that each append writes. One more flush at a replica and its leader when either restarts.
