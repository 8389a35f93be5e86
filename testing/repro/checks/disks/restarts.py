"""Restarts with nothing wrong with any disk."""

import signal
import time

import marks
from lab import check, outcome, poll, require
from support.faulty_disks import FaultyCluster, load


@check
@marks.slow
def disk_restart_idle_shard(control):
    """Four shelves get a single write. One more, on another shard, is busy for longer than a checkpoint takes to fall due, so the
    nodes' logs are purged before and after. Then all nodes are stopped in good order, and started. In the control no shelf is idle."""
    with FaultyCluster("--disk-mib", "256", "--pending-mib", "4", journal=False) as cluster:
        busy, *quiet = cluster.open_shelves(5)
        with load([busy], lambda shelf: (shelf.put(0, 1, 0, 50_000), time.sleep(0.01))):
            for second in range(80):
                if control or second == 0:
                    require(all(shelf.touch(0, 1, limit=10) for shelf in quiet), "a write was not answered")
                time.sleep(1)
        for process in cluster.processes.values():
            process.send_signal(signal.SIGTERM)
        cluster.stop_all()
        cluster.start_all()
        served = sum(outcome(shelf.ask("writes", limit=15 if shelf is quiet[0] else 3)) == shelf.writes for shelf in quiet)
        stale = len(cluster.lines("recovery_status=Stale"))
        figure = f"{served} of 4 shelves are served, {stale} of 25 replicas came back stale ({cluster.advice()})"
    return served == 4, figure


@check
@marks.slow
def disk_restart_leaks_log(control):
    """One node with default settings writes fast, and is killed twice, each time just after its log has shrunk. Then it writes
    slowly, and its log must come back to the 768 MiB of P68, with some slack. The control stops it in good order. It needs 3 GB of disk."""
    with FaultyCluster(size=1, tolerate=0, journal=False) as cluster:
        shelves = cluster.open_shelves(3)

        def has_shrunk():
            sizes.append(cluster.mib(0, "log"))
            return sizes[-1] < max(sizes) - 64

        with load(shelves, lambda shelf: shelf.put(0, 1, 0, 1_000_000)):
            for _ in range(2):
                sizes = []
                poll(has_shrunk, 25, step=0.02)
                cluster.stop(0, signal.SIGTERM if control else signal.SIGKILL)
                cluster.start(0)
                time.sleep(2)
        with load(shelves[:1], lambda shelf: (shelf.put(0, 1, 0, 1_000_000), time.sleep(0.03))):
            time.sleep(30)
        written, size = sum(shelf.writes for shelf in shelves), cluster.mib(0, "log")
    require(written > 2000, f"only {written} MB were written; is the machine busy?")
    return size < 1100, f"after {written} MB of writes, of which 3 MB are live, the log takes {size} MiB"
