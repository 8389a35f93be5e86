"""P11: a full disk refuses writes, loses nothing, and recovers by itself."""

import time

import marks
from lab import check, outcome, require
from support.faulty_disks import FaultyCluster

BUDGET_MIB = 128


def taken(cluster):
    return f"pages take {cluster.mib(0, 'pages')} and the log {cluster.mib(0, 'log')} of {BUDGET_MIB} MiB"


def store(shelf, most_mib):
    """Adds bins of 3 KB until that much is stored, or no write is answered for 10 s."""
    while len(shelf.bins) * 3000 < most_mib << 20 and shelf.put(len(shelf.bins), 100, 0, 3000, limit=10):
        pass


@check
@marks.slow
def disk_full_of_pages(control):
    """A shelf is filled until writes are refused. It must still be possible to read, and to delete. The control stops at an eighth."""
    with FaultyCluster("--disk-mib", str(BUDGET_MIB), journal=False) as cluster:
        shelf, other = cluster.open_shelves(2)
        store(shelf, BUDGET_MIB // 8 if control else 4 * BUDGET_MIB)  # Pages are compressed.
        require(control or len(shelf.bins) * 3000 < 4 * BUDGET_MIB << 20, f"the disk did not fill: {taken(cluster)}")
        read = outcome(cluster.call(other.path, "writes", limit=10))
        deleted = outcome(cluster.call(shelf.path, "discard", {"first": 0, "bins": 1000}, limit=20))
        figure = f"{taken(cluster)}; a read at another shard: {read}; a deletion: {deleted}"
    return isinstance(read, int) and isinstance(deleted, int), figure


@check
@marks.slow
def disk_full_checkpoint(control):
    """The live data is 20% of the budget, and stays so. For 20 s, each context in turn has a counter raised. The control has 4%."""
    with FaultyCluster("--disk-mib", str(BUDGET_MIB), journal=False) as cluster:
        [shelf] = cluster.open_shelves(1)
        mib = BUDGET_MIB * (4 if control else 20) // 100
        store(shelf, mib)
        require(len(shelf.bins) * 3000 >= mib << 20, "the data was refused")
        time.sleep(2)
        before, rounds = taken(cluster), 0
        deadline, is_served = time.monotonic() + 20, True
        while is_served and time.monotonic() < deadline:
            is_served = all(shelf.touch(first, 100, limit=30) for first in range(0, len(shelf.bins), 100))
            rounds += is_served
        figure = f"before, {before}; after {rounds} rounds, {taken(cluster)}, and it {'serves' if is_served else 'has not served for 30 s'}"
    return is_served, figure


@check
def disk_full_of_dead_log(control):
    """One value of 6 MB, which is under 5% of the budget, is replaced 40 times. The control writes as much in pieces of 200 KB."""
    with FaultyCluster("--disk-mib", str(BUDGET_MIB), size=1, tolerate=0, journal=False) as cluster:
        [shelf] = cluster.open_shelves(1)
        pieces = 30 if control else 1
        is_served = all(shelf.put(0, 1, n % pieces, 6_000_000 // pieces, limit=20) for n in range(40 * pieces))
        figure = f"after {shelf.writes} writes {taken(cluster)}, and it {'serves' if is_served else 'has not served for 20 s'}"
    return is_served, figure
