"""Stopped nodes are started while they can't get threads, or with one bit of the log flipped.
A start that goes wrong must not destroy data."""

import os
import resource
import signal
import time

import marks
from lab import Cluster, check, fill, is_ok, outcome, poll, require

OFTEN_CHECKPOINT = ["--pending-mib", "1"]


def store_slots(cluster):
    cluster.do("/", "open", {"zone": "z"})
    cluster.do("/", "payroll", {"zone": "z", "people": 10})
    fill(cluster, "/zone:z", "add_slot", lambda n: {"name": f"s{n}"}, 50_000)
    time.sleep(2)
    cluster.stop_all()


@check
@marks.needs_root
def start_without_threads(control):
    """Each node is started with room for 1 to 6 threads, and then all without a limit. The control has ample room."""
    require(os.geteuid() == 0, "it needs root, to run the nodes as a user who has no other threads")
    with Cluster("probe", flags=OFTEN_CHECKPOINT, user=2_000_000 + os.getpid()) as cluster:
        store_slots(cluster)
        failed_starts = 0
        for node in cluster.nodes:
            for threads in [1000] if control else range(1, 7):
                cluster.start(node, lambda: resource.setrlimit(resource.RLIMIT_NPROC, (threads, threads)))
                poll(lambda: not cluster.is_running(node), 1.5, step=0.02)
                failed_starts += not cluster.status(node)
                cluster.stop(node, signal.SIGKILL)
        require(control or failed_starts, "the limit on threads had no effect")

        cluster.start_all()
        reply = cluster.call("/zone:z", "paid", limit=15)
        statuses = [cluster.status(node) for node in cluster.nodes]
        require(any(statuses), "no node answers, although the limit is lifted")
        unfounded = sum(status.get("founded") is False for status in statuses)
    figure = f"after {failed_starts} failed starts, a committed 55 reads: {outcome(reply)}; {unfounded} nodes unfounded"
    return outcome(reply) == 55, figure


def stored_bytes(folder):
    """Wherever they are under `folder`, so that files which were set aside count as kept."""
    return sum(file.stat().st_size for file in folder.rglob("*") if file.is_file())


@check
def start_with_damaged_log(control):
    """The only copy has a bit flipped in an old log file's header. It need not serve, but must keep its files."""
    with Cluster("probe", size=1, tolerate=0, flags=OFTEN_CHECKPOINT) as cluster:

        def log_files():
            return sorted(cluster.data(0).rglob("*.raftlog"))

        def write_more():
            cluster.do("/", "post", {"extra": os.urandom(300_000).hex()})
            return len(log_files()) > 1

        require(poll(write_more, 30, step=0), "the log did not begin a second file")
        store_slots(cluster)
        logs = log_files()
        require(len(logs) > 1, "the old log file is gone")
        before = stored_bytes(cluster.data(0))
        if not control:
            content = bytearray(logs[0].read_bytes())
            content[33] ^= 1
            logs[0].write_bytes(content)
        for _ in range(2):
            cluster.start(0)
            serves = is_ok(cluster.call("/zone:z", "paid", limit=3))
            cluster.stop(0)
        after = stored_bytes(cluster.data(0))
    figure = f"{after // 1000} of {before // 1000} KB are left, and it {'serves' if serves else 'does not serve'}"
    return serves or after >= 0.9 * before, figure
