"""P13: with one slow follower, the shard goes on.

1. Three nodes have budgets of 300 MiB. A client rewrites the same 60 MB, at up to 15 MB a second.
2. One follower receives only 7 MB a second from then on. The two others are a quorum, and are as fast as before.
3. In no stretch of 10 s may the client get less than a third as many writes done as before.

The follower is outrun after each snapshot, so the leader holds all new events to an ever smaller share of its speed.
The control kills that follower instead."""

import itertools
import random
import signal
import time

import marks
from lab import Cluster, check, poll, require
from support.faulty_disks import Shelf, load

BINS, BIN_BYTES, ROUNDS, INTERVAL_S = 100, 3000, 200, 0.02
STRETCH_S, STRETCHES = 10, 8


def slow_link(cluster, node):
    shim = cluster.program.parent / "slow_intake.so"
    return {"LD_PRELOAD": shim, "SLOW_FLAG": cluster.folder / f"slow{node}", "SLOW_KB_S": "7000"}


@check
@marks.open_bug("stint-1")
@marks.slow
@marks.timed
def disk_slow_follower_holds_writes(control):
    flags = ["--disk-mib", "300", "--memory-mib", "1024", "--no-balancing"]
    with Cluster("disk_store", 3, 1, flags, slow_link) as cluster:
        cluster.do("/", "open", {"shelf": "s0"})
        shelf, places, draw, waits = Shelf(cluster, 0), itertools.count(), random.Random(1), []
        shelf.node = leader = cluster.where(shelf.path)
        follower = (leader + 1) % len(cluster.nodes)

        def write(shelf):
            place, began = next(places), time.monotonic()
            shelf.put((place if place < ROUNDS else draw.randrange(ROUNDS)) * BINS, BINS, 0, BIN_BYTES)
            waits.append(took := time.monotonic() - began)
            time.sleep(max(0, INTERVAL_S - took))

        def count_writes():
            before = shelf.writes
            time.sleep(STRETCH_S)
            return shelf.writes - before

        with load([shelf], write):
            require(poll(lambda: shelf.writes > ROUNDS + 10, 90), "the shelf was not filled")
            usual = count_writes()
            require(usual > 300, f"{usual} writes in {STRETCH_S} s would not outrun the follower; is the machine busy?")
            waits.clear()
            if control:
                cluster.stop(follower, signal.SIGKILL)
            else:
                (cluster.folder / f"slow{follower}").touch()
            counts = [count_writes() for _ in range(STRETCHES)]
        snapshots = cluster.log(leader).count("sending a snapshot")
    figure = f"{usual} writes in {STRETCH_S} s before, and then {counts}; "
    figure += f"the longest wait was {max(waits):.1f} s, and {snapshots} snapshots were begun"
    return 3 * min(counts) >= usual and not shelf.wrong, shelf.wrong or figure
