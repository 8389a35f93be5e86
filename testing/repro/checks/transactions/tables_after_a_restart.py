"""Shared tables at a shard that starts again after a revision has taken effect. With `apps/record_world.rs`."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lab
import marks
from lab import check, poll, require
from support.record_world import FLAGS, run

READERS = 8


def with_slow_disk(cluster, node):
    return cluster.slow_disk("fdatasync", cluster.folder / f"slow{node}", 200)


@check
@marks.open_bug("ledger-3")
def ledger_restarted_shard_reads_a_replaced_table(control):
    """N118, P19. A room's shard is down while the root publishes revision 2, and while that takes effect elsewhere.
    3 s after another room has read revision 2, events are sent to the first, and its node is started. They must read
    revision 2, or wait for it. In the control the node goes down only after it has had that revision.
    The root's slow disk only makes the catching up take 200 ms."""
    with lab.Cluster("record_world", 2, 0, FLAGS, with_slow_disk) as cluster:
        run(cluster, "/", ["create", "room", "near", []], ["create", "room", "far", []], ["publish", 1])
        root = cluster.where("/")
        far = 1 - root
        cluster.pin("/room:far", far)

        def read(room):
            return lab.outcome(cluster.call(f"/room:{room}", "run", {"id": "", "program": '[["table"]]'}, node=root))

        def await_revision(room, number):
            require(poll(lambda: read(room) == f"~t[{number},{number},{number}]", 15), f"{room} lacks {number}")

        await_revision("far", 1)
        await_revision("near", 1)
        if not control:
            cluster.stop(far, signal.SIGKILL)
        run(cluster, "/", ["publish", 2])
        await_revision("near", 2)
        if control:
            await_revision("far", 2)
            cluster.stop(far, signal.SIGKILL)
        time.sleep(3)
        (cluster.folder / f"slow{root}").touch()
        with ThreadPoolExecutor(READERS) as pool:
            answers = pool.map(read, ["far"] * READERS)
            cluster.start(far)
            answers = list(answers)
    stale = answers.count("~t[1,1,1]")
    return answers == ["~t[2,2,2]"] * READERS, f"{stale} of {READERS} events committed on revision 1: {set(answers)}"
