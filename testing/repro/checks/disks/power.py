"""P3: power is cut again and again under load, with budgets so small that checkpoints, trimming, cleaning, the recycling and rewriting
of log files, and snapshots are all under way. After each cut every acknowledged event must be there, exactly once, the cluster must
serve without an operator, and no node may have taken its files for damaged. The control kills the processes, but keeps the power on.
DISK_SECONDS makes the runs longer."""

from types import SimpleNamespace

import marks
from lab import check, outcome, require
from support.faulty_disks import (
    PAGE,
    FaultyCluster,
)
from support.power_cuts import survive


@check
@marks.guard
def disk_power_five(control):
    fault, figure = survive(control, 5, 2)
    return not fault, f"{figure}; {fault or 'nothing was lost'}"


@check
@marks.guard
def disk_power_one(control):
    """With one copy, no other node can make up for a mistake."""
    fault, figure = survive(control, 1, 0)
    return not fault, f"{figure}; {fault or 'nothing was lost'}"


@check
@marks.guard
def disk_power_can_fail(control):
    """Checks the checks above: they must notice if flushes do nothing. The control's flushes work."""
    fault, figure = survive(False, 5, 2, lies=not control, seconds=15)
    return bool(fault) != control, f"{figure}; {'noticed: ' + fault if fault else 'nothing was lost'}"


@check
def disk_power_and_a_bad_page(control):
    """P9: the only copy commits 200 writes and loses power, and one page of its log from the middle of those is then found zeroed. It
    may refuse to serve, but must not answer as if the later writes had never been made. The control has no such page."""
    with FaultyCluster(size=1, tolerate=0) as cluster:
        [shelf] = cluster.open_shelves(1)
        require(all(shelf.put(n, 1, 0, 1000, limit=10) for n in range(200)), "a write was not answered")
        cluster.kill([0], SimpleNamespace(choice=lambda _: "nothing", randint=lambda *_: 0))
        with open(max((cluster.data(0) / "log").glob("*.raftlog")), "r+b") as file:
            file.seek(32 * PAGE)
            file.write(b"" if control else bytes(PAGE))
        cluster.start(0)
        answer = outcome(shelf.ask("writes", limit=10))
        set_aside = any(cluster.data(0).glob("set-aside/*"))
    return answer == 200 or set_aside and not control, f"200 committed writes read: {answer}; anything set aside: {set_aside}"
