"""A festival that does not spread although other nodes are idle. The halls and their crowds are those of
`checks/load/idle_nodes.py`."""

import contextlib
import signal
import threading
import time

import marks
from lab import check, require
from support.cluster_rig import Rig
from support.computing_halls import PROMISED_S, Play, found, give_cores


@contextlib.contextmanager
def hiccups(cluster, node, length, period):
    """Keeps a node from running for `length` seconds in every `period`, as a busy host does."""
    over = threading.Event()

    def run():
        while not over.wait(period - length):
            cluster.signal(signal.SIGSTOP, node)
            time.sleep(length)
            cluster.signal(signal.SIGCONT, node)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def moves_from(cluster, node):
    text = cluster.http(node, "/metrics")[1]
    return sum(float(line.split()[-1]) for line in str(text).splitlines() if line.startswith("loom_moves_total"))


@check
@marks.timed
def surge_festival_on_a_node_with_hiccups(control):
    """A town of 20 halls takes 55% of a core, beside four idle nodes. In 15 s it rises to two cores, and meanwhile its
    node is kept from running for 350 ms of each second. The halls must spread, so that no call waits for 10 s (P57). In
    the control the node loses the same share of its time, but as 14 ms in every 40. It needs seven cores."""
    seconds = 40
    with Rig(size=5, program="computing_halls", allows_faults=True) as cluster:
        give_cores(cluster)
        home = next(node for node in (3, 4) if node != cluster.where("/"))
        halls = found(cluster, "fair", 20, home)
        others = [node for node in cluster.nodes if node != home]
        play = Play(
            cluster, others, dict.fromkeys(halls, lambda second: min(2, 0.55 + max(0, second - 8) / 10) / 20), seconds
        )
        moves = [moves_from(cluster, home)]
        play.await_second(8)
        with hiccups(cluster, home, *((0.014, 0.04) if control else (0.35, 1))):
            for second in range(8, seconds):
                play.await_second(second)
                moves.append(moves_from(cluster, home))
        play.finish()
    require(play.longest(before=7) < 1, "calls were late before the hiccups; is the machine busy?")
    when = ", ".join(
        f"{now - then:.0f} by second {second}"
        for second, (then, now) in enumerate(zip(moves, moves[1:], strict=False), 8)
        if now > then
    )
    return (
        play.longest() < PROMISED_S,
        f"a call waited {play.longest():.1f} s; {play.late()} were late; halls that left: {when or 'none'}",
    )
