"""Crowds in the halls of `apps/computing_halls.rs`."""

import contextlib
import heapq
import math
import multiprocessing
import os
import threading
import time

from lab import Socket, end_with_parent, is_ok, now_ms, require

CALL_S = 0.002
PROMISED_S = 10


def crowd(cluster, node, hall, share_at, began, seconds, makes_tickets, results):
    """Keeps `hall` busy for `share_at(second)` of a core. Each call has a client of its own, which obeys `after_ms`.

    Reports when each call was due and how long it waited. One that is still open at the end counts with its wait so
    far.
    """
    end_with_parent()
    name, calls, again, lock = os.urandom(6).hex(), [], [], threading.Lock()

    def listen():
        with contextlib.suppress(OSError, ValueError):
            while True:
                for reply in connection.read():
                    if "client" not in reply or not ("ok" in reply or "error" in reply):
                        continue
                    n = int(reply["client"].rpartition("-")[2])
                    if is_ok(reply):
                        calls[n][1] = time.monotonic() - began
                    else:
                        with lock:
                            heapq.heappush(
                                again,
                                (
                                    time.monotonic()
                                    + (reply["error"].get("after_ms") or reply.get("after_ms") or 50) / 1000,
                                    n,
                                ),
                            )

    def play():
        owed, last = int(name, 16) % 100 / 100, 0
        while (now := time.monotonic() - began) < seconds:
            batch = []
            with lock:
                while again and again[0][0] <= time.monotonic():
                    batch.append(heapq.heappop(again)[1])
            while last < now:
                last += CALL_S
                owed += share_at(last)
                while owed >= 1:
                    owed -= 1
                    batch.append(len(calls))
                    calls.append([last, None, now_ms()])
            for n in batch:
                args = {"micros": int(CALL_S * 1e6), "ticket": n if makes_tickets and n % 2 else None}
                call = {
                    "op": "call",
                    "client": f"{name}-{n}",
                    "seq": 1,
                    "at": calls[n][2],
                    "to": hall,
                    "event": "work",
                    "args": args,
                }
                connection.send(call)
            time.sleep(0.005)

    connection = Socket(cluster, node, cluster.server, "json", timeout=seconds + 10)
    time.sleep(max(0, began - time.monotonic()))
    for part in (listen, play):
        threading.Thread(target=part, daemon=True).start()
    time.sleep(seconds + 0.5)
    results.send([(due, (done or seconds + 0.5) - due) for due, done, _ in calls])
    os._exit(0)


class Play:
    """A crowd for each hall of `shares`, all through the `gateways`."""

    def __init__(self, cluster, gateways, shares, seconds, makes_tickets=False):
        forking = multiprocessing.get_context("fork")
        self.began, self.crowds = time.monotonic() + 1, {}
        for n, (hall, share_at) in enumerate(shares.items()):
            ours, theirs = forking.Pipe(False)
            arguments = cluster, gateways[n % len(gateways)], hall, share_at, self.began, seconds, makes_tickets, theirs
            forking.Process(target=crowd, args=arguments, daemon=True).start()
            theirs.close()
            self.crowds[hall] = ours

    def await_second(self, second):
        time.sleep(max(0, self.began + second - time.monotonic()))

    def finish(self):
        self.waits = {hall: pipe.recv() for hall, pipe in self.crowds.items()}

    def late(self):
        return sum(wait > PROMISED_S for calls in self.waits.values() for _, wait in calls)

    def longest(self, within="/", before=math.inf):
        return max(
            wait for hall, calls in self.waits.items() if hall.startswith(within) for due, wait in calls if due < before
        )


def found(cluster, town, halls, node):
    """The town is pinned, and its halls are free to move."""
    cluster.do("/", "found", {"town": town})
    cluster.pin(f"/town:{town}", node)
    for hall in range(halls):
        cluster.do(f"/town:{town}", "open", {"hall": str(hall)})
    return [f"/town:{town}/hall:{hall}" for hall in range(halls)]


def give_cores(cluster):
    """Gives each node a core of its own, and the players the others."""
    cores = sorted(os.sched_getaffinity(0))
    require(len(cores) > len(cluster.nodes), f"it needs {len(cluster.nodes) + 1} cores")
    for node, process in cluster.processes.items():
        for thread in os.listdir(f"/proc/{process.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {cores[node]})
    os.sched_setaffinity(0, cores[len(cluster.nodes) :])
