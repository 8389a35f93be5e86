"""Snapshot reads and long calls across shards must end, and must let moves end."""

import contextlib
import os
import threading
import time

import marks
from lab import Cluster, Socket, check, is_ok, now_ms, outcome, poll, require


@contextlib.contextmanager
def world(flags=(), together=False):
    """Three nodes. The zones `a` and `b` are on the two that don't have the root, unless all are `together`."""
    with Cluster("core_audits", size=3, tolerate=1, flags=["--no-balancing", *flags]) as cluster:
        root = cluster.where("/")
        for step, zone in enumerate("ab", 1):
            cluster.do("/", "open", {"zone": zone})
            require(
                poll(
                    lambda zone=zone, step=step: move(cluster, zone, root if together else (root + step) % 3) == 200, 30
                ),
                "a zone did not move",
            )
        yield cluster


def move(cluster, zone, node):
    return cluster.http(0, "/v1/move", {"context": f"/zone:{zone}", "node": f"n{node}"}, timeout=30)[0]


@contextlib.contextmanager
def clients(cluster, calls, pause):
    """One client for each of `calls`, which sends it again a `pause` after each reply. Gives the list of good
    replies."""
    stop, done = threading.Event(), []

    def repeat(to, event, args):
        call = {"op": "call", "client": os.urandom(8).hex(), "seq": 0, "to": to, "event": event, "args": args}
        with contextlib.suppress(OSError), Socket(cluster, 0, cluster.server, "json", timeout=15) as socket:
            while not stop.wait(pause):
                call |= {"seq": call["seq"] + 1, "ack": call["seq"], "at": now_ms()}
                while not is_ok(socket.ask(call)) and not stop.wait(0.05):
                    pass
                done.append(event)

    threads = [threading.Thread(target=repeat, args=call, daemon=True) for call in calls]
    [each.start() for each in threads]
    try:
        require(not calls or poll(lambda: len(done) >= 5 * len(calls), 20), "the clients get no replies")
        yield done
    finally:
        stop.set()
        [each.join() for each in threads]


@check
@marks.timed
def core_audit_starves(control):
    """On nodes of 512 MiB, two zones of 70 MB each get 100 small writes a second. The root reads one number from each
    with `at_once`, 30 times over, and each read takes 10 ms. That must end within 10 s. In the control nobody
    writes."""
    with world(["--memory-mib", "512"]) as cluster:
        for zone in "ab":
            for first in range(0, 70_000, 1000):
                cluster.do(f"/zone:{zone}", "load", {"from": first, "count": 1000, "bytes": 1000})
        with clients(cluster, [] if control else [(f"/zone:{zone}", "earn", {}) for zone in "ab"], 0.01) as writes:
            began = time.monotonic()
            answer, took = (
                outcome(cluster.call("/", "audit", {"rounds": 30, "ms": 10}, limit=20)),
                time.monotonic() - began,
            )
    return answer == 60 and took < 10, f"the audit had {answer} after {took:.1f} s, beside {len(writes)} writes"


@check
@marks.timed
def core_reads_block_move(control):
    """Eight clients audit the world without a pause, each in 10 to 45 quick rounds. An operator moves a tiny zone, and
    repeats that for 20 s. In the control, one client audits ten times a second."""
    with world() as cluster:
        calls, goal = [("/", "audit", {"rounds": 10 + 5 * n, "ms": 0}) for n in range(8)], cluster.where("/")
        with clients(cluster, calls[:1] if control else calls, 0.1 if control else 0) as audits:
            began, codes = time.monotonic(), []
            poll(lambda: codes.append(move(cluster, "a", goal)) or codes[-1] == 200, 20)
            took, moved = time.monotonic() - began, cluster.where("/zone:a") == goal
    return moved and took < 10, f"`move` answered {codes} in {took:.1f} s, beside {len(audits)} audits"


@check
@marks.timed
def core_long_result_runs_again(control):
    """On nodes of 1 GiB, the root calls a method that takes 0.9 s and returns 40 MB. `CALL_BYTES` is 128 MiB. The event
    must end within 10 s. In the control the zone is on the root's node."""
    with world(["--memory-mib", "1024"], together=control) as cluster:
        began, size = time.monotonic(), 40_000_000
        answer = outcome(cluster.call("/", "fetch", {"zone": "a", "ms": 900, "bytes": size}, limit=20))
        took, runs = time.monotonic() - began, sum(cluster.log(node).count("reporting") for node in cluster.nodes)
    return answer == size and took < 10, f"{answer} after {took:.1f} s, and the callee ran {runs} times"


@check
@marks.timed
def core_slow_callees_collide(control, count=4, ms=800):
    """Four clients each send one event to the root, which calls a method of one zone. That takes 0.8 s and adds to a
    value. All must end within 10 s. In the control the zone is on the root's node."""
    with world(together=control) as cluster:
        answers, began = [], time.monotonic()

        def send(n):
            answers.append(is_ok(cluster.call("/", "employ", {"zone": "a", "ms": ms + n}, limit=30, timeout=15)))

        threads = [threading.Thread(target=send, args=(n,)) for n in range(count)]
        [each.start() for each in threads]
        [each.join() for each in threads]
        took, runs = time.monotonic() - began, sum(cluster.log(node).count("working") for node in cluster.nodes)
    return all(
        answers
    ) and took < 10, f"{sum(answers)} of {count} events ended in {took:.1f} s, and the callee ran {runs} times"
