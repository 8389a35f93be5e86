"""P11: a full disk refuses events that add data, and still serves reads and deletions."""

import base64
import os

import marks
from lab import Cluster, check, is_ok, require
from support.faulty_disks import Shelf
from support.large_contexts import answer, mib

BUDGET_MIB = 64
READS = 800


@check
@marks.slow
def store_full_reads(control):
    """One client adds small contexts until that is refused, and then tries again now and then. Another only reads, and
    acknowledges each reply. Nothing else uses the disks. In the control the first client stops at three eighths of the
    budget."""
    with Cluster(
        "disk_store", 3, 1, ["--disk-mib", str(BUDGET_MIB), "--memory-mib", "512", "--no-balancing"]
    ) as cluster:
        for name in ("s0", "s1"):
            cluster.do("/", "open", {"shelf": name})
        writer, reader, added, reads = Shelf(cluster, 0), Shelf(cluster, 1), 0, 0
        require(reader.put(0, 2000, 0, 1, limit=20), "the reader's data was refused")

        def add():
            nonlocal added
            while not (control and added * 30_000 > BUDGET_MIB << 19) and writer.put(added, 2, 0, 30_000, limit=0.5):
                added += 2

        is_served = True
        while is_served and reads < READS:
            add()
            for _ in range(20):
                is_served = is_served and reader.ask("audit", limit=20) is not None
                reads += is_served
        require(control or "disk is full" in cluster.log(0), "the disks did not fill")
        figure = (
            f"pages take {mib(cluster, 'pages')} and the log {mib(cluster, 'log')} of {BUDGET_MIB} MiB; {reads} reads "
            f"were answered"
        )
        if not is_served:
            figure += f", and then none for 20 s: {answer(cluster, reader.path, 'writes')}"
    return is_served, figure


def noise(length):
    return base64.b64encode(os.urandom(length)).decode()


def fill_up(cluster):
    """Adds persons until the disks stay full."""
    first = 0
    for length, limit in [(150_000, 1), *[(45_000, 1), (6000, 2)] * 8]:
        while cluster.call("/town:a", "crowd", {"first": first, "count": 1, "text": noise(length)}, limit=limit):
            first += 1
        first += 2
        if length == 6000 and "too full" in str(
            answer(cluster, "/town:a", "crowd", first=first - 1, count=1, text="x" * 100)
        ):
            return
    require(False, "the disks did not stay full")


def full_cluster():
    return Cluster("store_erasure", 3, 1, ["--disk-mib", "48", "--memory-mib", "512", "--no-balancing"])


@check
def store_full_findable(control):
    """On full disks, a small context of a findable kind is deleted, and one of a unique kind. The control's are of a
    plain kind."""
    with full_cluster() as cluster:
        cluster.do("/", "found", {"town": "a"})
        cluster.do("/town:a", *(("bear", {"person": "ada"}) if control else ("enrol", {"member": "ada"})))
        cluster.do(
            *(
                ("/town:a", "bear", {"person": "bob"})
                if control
                else ("/", "sign_up", {"town": "/town:a", "name": "bob"})
            )
        )
        fill_up(cluster)
        answers = [answer(cluster, "/town:a", "bury", name=name) for name in ("ada", "bob")]
    return answers == [True, True], f"the deletions were answered with {answers}"


@check
def store_full_owner(control):
    """A town on another node than the root's fills the disks. It also has one member, which is of a findable kind. The
    root then deletes the town. The control's town has no member."""
    with full_cluster() as cluster:
        cluster.do("/", "found", {"town": "a"})
        cluster.pin("/town:a", (cluster.where("/") + 1) % 3)
        if not control:
            cluster.do("/town:a", "enrol", {"member": "ada"})
        fill_up(cluster)
        figure = f"the town takes {mib(cluster, 'pages')} of 48 MiB; its deletion"
        is_deleted = is_ok(cluster.call("/", "raze", {"town": "a"}, limit=30))
        figure += (
            " was answered" if is_deleted else f" had no outcome for 30 s: {answer(cluster, '/', 'raze', town='a')}"
        )
    return is_deleted, figure
