"""Cuts the power again and again under load."""

import collections
import os
import random
import time

from lab import poll, require
from seeds import seed_of_run
from support.faulty_disks import (
    DIE,
    DIE_AFTER,
    OPEN,
    RENAME,
    SYNC,
    TRUNCATE,
    UNLINK,
    WRITE,
    FaultyCluster,
    complaint,
    load,
)

SMALL = ["--disk-mib", "128", "--pending-mib", "1", "--memory-mib", "256"]
SECONDS = float(os.environ.get("DISK_SECONDS", 70))
# Where a node is when its power goes: the calls, a part of the path, and how many such calls may pass first.
PLACES = [
    ([WRITE, SYNC], ".raftlog", 200),
    ([OPEN, TRUNCATE, RENAME], ".raftlog", 6),
    ([WRITE, SYNC, OPEN], ".rewrite", 6),
    ([UNLINK], "/log/", 3),
    ([WRITE, SYNC], ".seg", 20),
    ([WRITE, SYNC, RENAME], "manifest", 8),
    ([SYNC], "/pages", 12),
    ([UNLINK], "/pages/", 6),
]


def cut(cluster, nodes, draw, has_power):
    """Each node stops at such a place, or after a moment. Half of the time all aim at the same."""
    common = draw.choice([None, draw.choice(PLACES)])
    for node in nodes:
        calls, path, passing = common or draw.choice(PLACES)
        cluster.rule(node, calls, path, draw.choice([DIE, DIE_AFTER]), skip=draw.randrange(passing))
    poll(lambda: not any(map(cluster.is_running, nodes)), 0.5, step=0.005)
    cluster.kill(nodes, None if has_power else draw)


def survive(control, size, tolerate, cores=1, lies=False, seconds=SECONDS, flags=SMALL):
    draw, seen, cuts = random.Random(seed_of_run()), collections.Counter(), 0
    with FaultyCluster(*flags, size=size, tolerate=tolerate, cores=cores) as cluster:
        shelves = cluster.open_shelves(2 * size + 2)
        cluster.lies = lies
        cluster.kill(cluster.nodes)
        cluster.start_all()
        with load(shelves):
            deadline, fault = time.monotonic() + seconds, complaint(cluster, shelves)
            while not fault and time.monotonic() < deadline:
                if tolerate and draw.random() < 0.4:
                    # These fall behind, so that the next cut may meet a snapshot.
                    away = draw.sample(cluster.nodes, draw.randint(1, tolerate))
                    cut(cluster, away, draw, has_power=control or draw.random() < 0.5)
                    time.sleep(draw.uniform(1, 3))
                    for node in away:
                        cluster.start(node)
                    time.sleep(draw.uniform(0, 0.5))
                else:
                    time.sleep(draw.uniform(0.2, 2))
                if draw.random() < 0.3:
                    # A restart that relies on what it can read, and then loses power during or soon after its start.
                    cut(cluster, cluster.nodes, draw, has_power=True)
                    cluster.start_all()
                    time.sleep(draw.uniform(0, 0.3))
                cut(cluster, cluster.nodes, draw, has_power=control)
                cuts += 1
                for path in cluster.folder.glob("n*/**/*.*"):
                    seen[path.suffix] = max(seen[path.suffix], int(path.stem) if path.stem.isdigit() else 0)
                cluster.start_all()
                fault = complaint(cluster, shelves)
                fault = fault or next(iter(cluster.lines("damaged") + cluster.lines("panicked")), None)
        snapshots = len(cluster.lines("sending a snapshot"))
    figure = f"{cuts} cuts, {sum(shelf.writes for shelf in shelves)} writes, "
    figure += f"{seen['.raftlog']} log files, {snapshots} snapshots"
    require(fault or seen[".raftlog"] > 26, f"the load was too light to recycle log files: {figure}")
    return fault, figure
