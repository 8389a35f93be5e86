# Containers: readiness, founding and draining

2027-01-01 · nodes and the cluster · current

**The problem.** A first user found a systemd unit, and no image, chart or word on Kubernetes. A chart is mostly YAML, but
it leans on the product in four places, and Loom had a fitting answer in none of them.

**Probes.** There was only `/healthz`, which fails until the cluster is founded. As a liveness probe it would restart nodes that
wait for `init`. As a readiness probe it says too little: the test restarts a node while three others are paused, and `/healthz`
passes although none of its replicas can have caught up. Kubernetes uses readiness for three things: routing, the pace of an update,
and the disruption budget.

| ready means | consequence |
| --- | --- |
| it serves | An update goes on while the last node's replicas do not count yet. |
| the cluster tolerates 2 | The loss of one machine makes all five pods unready, and the service has no endpoints. |
| its own replicas are healthy now | Health dips under overload, so pods would leave the service just when it is busiest. |
| **they have been, once, since it started** | Chosen. It paces an update, and afterwards depends on no other node. |

The price is that a node which starts while any shard has no leader stays unready until that is mended.

**Founding.** A flag by which nodes found a cluster once five have met needs no job and no token. But it stays in the pods'
template for ever, so a cluster that lost all its volumes would come back empty and healthy. A Helm hook runs once, but under
`--wait` it would wait for pods that wait for it. So there is a plain job, rendered on install only. It is safe to repeat, because nodes
already refused a second founding.

The job showed a gap. With a public certificate, the client port showed only that one, which names no pod and which `ca.pem`
does not vouch for. Skipping the check would send an operator's token to whoever answers. Nodes now show their own certificate
to whoever asks for its name.

**Draining.** The usual `preStop` hook needs a second program in the image and an operator's token in every pod, and neither Compose
nor systemd would share it. So the node drains itself on SIGTERM. When all five are stopped at once, each would wait out its
whole limit for another to take its work, so a node gives up when it sees no other that is up. With more than five nodes a drain
copies replicas away, and they come back after the restart. That is slower than a bare handover, and keeps two losses tolerated throughout;
its cost with real amounts of data was not measured.

**Testing.** There was no container engine and no Kubernetes. Tests that repeat the chart's commands by hand would drift from it, and
`helm` takes minutes to build. So the rendered chart is committed, with a digest of its source, and the tests run the containers
that it describes as processes. The nine tests of the chart, Compose and `dev` take 16 s together. What they can't show is in
[the README](../../deploy/README.md#what-was-run-and-what-was-not).
