"""How many threads a node starts for tasks that only wait."""

import os
import time

import marks
from lab import Cluster, check, poll, require

CONCURRENCY = 256
MOST_THREADS = 3 * CONCURRENCY


@check
@marks.timed
@marks.open_bug("plug-6")
def waiting_tasks_start_ever_more_threads(control):
    """256 tasks, which is their `concurrency`, each wait 1,000 times for a millisecond. The node's threads must stay
    near that bound. It is killed once they are three times as many, to spare the machine. In the control each task
    waits once, for a second."""
    answer = {"parts": 1, "ms_for_each": 1000} if control else {"parts": 1000, "ms_for_each": 1}
    with Cluster("streamed_answers", 1, 0, ["--disk-mib", "512", "--memory-mib", "1024"]) as cluster:
        threads, most = f"/proc/{cluster.processes[0].pid}/task", 0
        cluster.do("/", "fetch_all", {"tasks": CONCURRENCY, "answer": answer})
        end = time.monotonic() + 5
        while time.monotonic() < end and most <= MOST_THREADS:
            most = max(most, len(os.listdir(threads)))
            time.sleep(0.005)
        if most <= MOST_THREADS:
            require(poll(lambda: cluster.do("/", "fetched") == CONCURRENCY, 30), "the tasks did not finish")
    return most <= MOST_THREADS, f"for {CONCURRENCY} tasks that never block, the node had {most} threads"
