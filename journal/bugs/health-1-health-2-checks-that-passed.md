# health-1, health-2: the health checks passed at a node that was cut off, and with no machine to spare

2027-01-02 · nodes, moves and balancing · current

**How it showed.** `cluster_health_of_a_cut_off_node` and `cluster_ready_with_none_to_spare` (P106).

**Cause.** Neither check looked at other nodes once it had passed, [on purpose](../decisions/containers.md): `/readyz` was both the signal for a rolling restart and Kubernetes' readiness probe, which also steers calls.

**Fix.** `/healthz` fails when the node leads no shard, and for 3 s has heard no other node or has seen no shard with most of its nodes up. The second covers a whole zone that is cut off. It fails
at all nodes only when none can serve a call. `/livez` is unchanged, so nothing is restarted for this.

No one check can have both of `/readyz`'s old duties. With two of five nodes down, none of the other three may be restarted, and all must keep their clients. So `/readyz` now fails while `tolerates` is 0, as promised,
unless the cluster was founded with `tolerate` 0. Its old meaning is `/caughtupz`, which the chart, Compose and `dev` use. A rollout by those is blocked by nothing new.

**Tests.** `node::health`, with one node and then two cut off.

**Cost.** There is one more endpoint. A probe that steers calls by `/readyz` must be changed. While no shard has a quorum, an operator must dial a node, since a load balancer has none left.

**What remains.** A node that is cut off passes for 3 s after it has noticed, or has started. Kubernetes goes on with an update although other pods are down, and only the drain holds it up.

## A second opinion

The checks agree with P106 and the protocol. Nothing that waits for a node, in the project or its checkers, depends on `/readyz` with no machine to spare. The pods' own service publishes those that are not ready, so nodes still find each other.

One test could now fail by chance. `chart::a_cluster_is_founded_once_and_its_probes_tell_how_each_node_is` waited for `/healthz` to pass at a node without a quorum, which it does only for those 3 s. It now waits until that node says that it is cut off,
which it does only once it has passed all the check's earlier conditions. The readiness probe must fail at every look until then, and not only once.

That change was read by another model, and is as strict. It no longer asks `/healthz` to pass without a quorum, which nothing promises, and it asks more of the other two probes.
As before, only a look within those 3 s shows that readiness fails for want of catching up, and not for being cut off.
