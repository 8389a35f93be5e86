"""The last step of the chart's installation, `helm upgrade --set-string cluster=ID`, which replaces one pod at a
time."""

import shutil
import signal
import time

import marks
from lab import check, poll, require
from support.elastic_cluster import Towns

# The chart has 120.
DRAIN_S = 25


@check
@marks.slow
@marks.open_bug("field-1")
def chart_update_that_gives_the_id_stalls(control):
    """With five nodes a drain "moves only the leads, and is quick". Five pods are founded without the id. The last is
    replaced by one that has `--cluster`, and once that is ready the next gets SIGTERM. It must not drain until its time
    is up. In the control all five have had the id before, as in any later update."""
    cluster = Towns(flags=["--drain-on-stop", str(DRAIN_S)])
    cluster.gives_id = control
    with cluster:
        cluster_id, stops = cluster.status(0)["cluster"], []
        for node in (4, 3):
            are_ready = poll(lambda: all(cluster.http(it, "/caughtupz")[0] == 200 for it in cluster.nodes), 30)
            require(are_ready, "the pods are not ready")
            time.sleep(5)  # `minReadySeconds`
            began = time.monotonic()
            cluster.processes[node].send_signal(signal.SIGTERM)
            cluster.processes.pop(node).wait(DRAIN_S + 15)
            stops.append(time.monotonic() - began)
            shutil.rmtree(cluster.folder / f"witness{node}")
            cluster.settings[node]["flags"] = ["--cluster", cluster_id]
            cluster.start(node)
        return max(stops) < DRAIN_S - 5, "the two pods took {:.1f} and {:.1f} s to stop".format(*tuple(stops))
