"""P11, N6 and P67 with contexts of some tens of MB, which is well within `STATE_BYTES`."""

import os
import resource

import marks
from lab import Cluster, check, require
from support.faulty_disks import Shelf
from support.large_contexts import answer, mib

SLOT = 100_000
MEMORY_MIB = 512


@check
def store_large_overwritten(control):
    """One context holds a map of 12 MB, and its entries are overwritten in turn. Nothing else is stored, so under 5% of
    the disk is live. The control spreads the same entries over 120 contexts."""
    disk, slots = (int(os.environ.get(f"STORE_{name}", default)) for name, default in [("DISK", 256), ("SLOTS", 120)])
    with Cluster("disk_store", 3, 1, ["--disk-mib", str(disk), "--memory-mib", "1024"]) as cluster:
        cluster.do("/", "open", {"shelf": "s0"})
        shelf, writes, is_served = Shelf(cluster, 0), 0, True
        while is_served and writes * SLOT < 1.5 * (disk << 20):
            place = writes % slots
            is_served = shelf.put(place, 1, 0, SLOT, limit=20) if control else shelf.put(0, 1, place, SLOT, limit=20)
            writes += 1
        figure = (
            f"{slots * SLOT >> 20} MiB are live; after {writes} writes pages take {mib(cluster, 'pages')} of {disk} MiB"
        )
        if not is_served:
            figure += ", and a write has had no outcome for 20 s"
            figure += f"; a small write elsewhere: {answer(cluster, '/', 'open', shelf='s1')}"
    return is_served, figure


def four_cores():
    cluster = Cluster("disk_store", 1, 0, ["--disk-mib", "2048", "--memory-mib", str(MEMORY_MIB), "--no-balancing"])
    cluster.settings[0]["cores"] = 4
    return cluster


def overwrite(cluster, control):
    """Overwrites 30 MB sixty times, which does not fill the disk. The control spreads the same entries over 100
    contexts."""
    cluster.do("/", "open", {"shelf": "s0"})
    shelf = Shelf(cluster, 0)
    for write in range(6000):
        first, slot = (write % 100, 0) if control else (0, write % 100)
        require(shelf.put(first, 1, slot, 300_000, limit=20), f"write {write} was refused")
    return shelf, f"28 MiB are live, and pages take {mib(cluster, 'pages')} MiB"


@check
@marks.slow
def store_large_restart(control):
    """One context is overwritten on a node of four cores. The node is started again, and the context is read."""
    with four_cores() as cluster:
        shelf, figure = overwrite(cluster, control)
        cluster.stop_all()
        cluster.start_all()
        require(shelf.audit(limit=60) and not shelf.wrong, f"the context can't be read: {shelf.wrong}")
        peak = cluster.peak_memory_mb(0)
    return peak < 1.5 * MEMORY_MIB, f"{figure}; after a restart a read took {peak} MB, of --memory-mib {MEMORY_MIB}"


@check
@marks.slow
def store_large_crash(control):
    """The same, but the process can get only three times its `--memory-mib`. The context is read, and after another
    start deleted."""
    with four_cores() as cluster:
        (shelf, figure), codes = overwrite(cluster, control), []
        for use in (lambda: shelf.audit(limit=10), lambda: shelf.discard(0, 1, limit=10)):
            cluster.stop_all()
            cluster.start(0, lambda: resource.setrlimit(resource.RLIMIT_DATA, (3 * MEMORY_MIB << 20,) * 2))
            require(shelf.ask("writes", limit=15), "the node did not start")
            codes.append("answered" if use() else f"the node ended with {cluster.processes[0].poll()}")
    return codes == ["answered"] * 2, f"{figure}; a read: {codes[0]}; a deletion: {codes[1]}"


@check
@marks.timed
def store_large_halved(control):
    """Contexts of 12 MB fill the disks. Half of the entries of each are then emptied, which must make room. The control
    empties as many, but all those of half of the contexts."""
    slots = 120
    with Cluster("disk_store", 3, 1, ["--disk-mib", "128", "--memory-mib", "1024", "--no-balancing"]) as cluster:
        cluster.do("/", "open", {"shelf": "s0"})
        shelf, stored = Shelf(cluster, 0), 0
        while shelf.put(stored // slots, 1, stored % slots, SLOT, limit=5):
            stored += 1
        before, emptied = mib(cluster, "pages"), range(stored // 2) if control else range(0, stored, 2)
        require(
            all(shelf.put(nth // slots, 1, nth % slots, 0, limit=20) for nth in emptied), "an entry was not emptied"
        )
        added = 0
        while added < stored // 8 and shelf.put(1000 + added, 1, 0, SLOT, limit=50):
            added += 1
        figure = (
            f"pages took {before} of 128 MiB; after {stored // 2} entries were emptied, {added} could be added, and "
            f"pages take {mib(cluster, 'pages')}"
        )
    return added == stored // 8, figure
