# shrink-3: five machines were advised to shrink

2027-01-10 · nodes, moves and balancing · current

**Who found it.** A model that played an autoscaler.

**How it showed.** Five idle machines, of which one was smaller, got `could_shrink`. After the drain the cluster tolerated one loss, and said `needs_more`. It gave the same advice while a zone was down.

**The cause.** The least size was counted in cores, as the replicas times the smallest node. Nothing asked whether enough machines would be left.

**The fix.** A shrink is advised only if the cluster tolerates all that it was founded to, and if without any one node each replica has a machine, and a zone that may be lost now still may be.

**The cost.** A cluster with one zone of a single machine, which its tolerance of zones needs, is never advised to shrink. The advice names no node, so it must hold for that one too.

**The tests.** `five_machines_are_not_advised_to_shrink` on real nodes, which failed at b59f42ed, and `no_node_is_spared_whose_machine_or_zone_a_replica_needs`.
