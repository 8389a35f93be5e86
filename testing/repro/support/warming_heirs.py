"""Takes a leader away while the segments of all replicas are slow to read."""

import itertools
import time

from lab import Cluster, is_ok, require
from support.faulty_disks import Shelf, load

BINS = 20_000


def play(is_busy, take_away, read_ms=30, is_cached=True):
    """`take_away(cluster, node)` ends the leader. Returns whether the next call waited under 10 s, and a figure."""

    def slow_reads(cluster, _):
        shim, flag = cluster.program.parent / "slow_segments.so", cluster.folder / "slow"
        return {"LD_PRELOAD": shim, "SLOW_FLAG": flag, "SLOW_MS": str(read_ms)} | (
            {} if is_cached else {"SLOW_AGAIN": "1"}
        )

    flags = ["--memory-mib", "1024", "--pending-mib", "8", "--no-balancing"]
    with Cluster("disk_store", flags=flags, environment=slow_reads) as cluster:
        cluster.do("/", "open", {"shelf": "s0"})
        leader, shelf = cluster.where("/shelf:s0"), Shelf(cluster, 0)
        for first in range(0, BINS, 200):
            require(shelf.put(first, 200, 0, 3000, limit=30), "the shelf was not filled")
            time.sleep(0.04)
        time.sleep(4)
        # The heir's first step then has a full load of pages to build.
        require(shelf.touch(0, 4000, limit=10), "the bins were not touched")
        (cluster.folder / "slow").touch()
        places = itertools.count(0, 7919)

        def touch(shelf):
            shelf.touch(next(places) % BINS, 1)
            time.sleep(0 if is_busy else 0.05)

        with load([shelf], touch):
            time.sleep(4)
            require(cluster.where("/shelf:s0") == leader, "the leader has changed")
            rate = (shelf.writes - BINS // 200) / 4
            require(not is_busy or rate > 70, f"the client made only {rate} calls a second")
            terms = cluster.terms()
            take_away(cluster, leader)
            began = time.monotonic()
            is_served = is_ok(cluster.call("/shelf:s0", "writes", node=leader + 1, limit=25, timeout=1))
            wait, terms = time.monotonic() - began, (cluster.terms() or terms) - terms
    figure = (
        f"at {rate:.0f} calls a second and {read_ms} ms a read, a "
        f"call waited {'' if is_served else 'over '}{wait:.1f} s"
    )
    figure += f", and {terms} terms began"
    return is_served and wait < 10 and not shelf.wrong, shelf.wrong or figure
