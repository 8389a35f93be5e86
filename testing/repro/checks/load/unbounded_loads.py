"""Loads that no bound or window holds back."""

import contextlib
import itertools
import math
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import Cluster, Socket, check, is_ok, now_ms, outcome, poll, require
from support.cluster_rig import Rig

SHOP = "/shop:a"


@contextlib.contextmanager
def shop(*flags):
    with Cluster("heavy_loads", size=1, tolerate=0, flags=flags) as cluster:
        cluster.do("/", "open", {"shop": "a"})
        yield cluster


def call(client, seq, event, args, **more):
    return {"op": "call", "client": client, "seq": seq, "at": now_ms(), "to": SHOP, "event": event, "args": args, **more}


@check
@marks.timed
def known_records_of_many_subjects(control):
    """Players who never acknowledge, each within its bound of 1 MiB, must not together fill the disk and so stop the server's writes
    (P119). In the control they are all one subject."""
    with shop("--disk-mib", "64", "--player-records-mib", "1") as cluster:
        deadline, answered = time.monotonic() + 40, 0
        for player in range(100):
            token = cluster.token("player" if control else f"player{player}")
            for _ in range(8):
                answered += cluster.http(0, "/v1/call", call(os.urandom(8).hex(), 1, "browse", {}), token, timeout=2)[0] == 200
            message = call(f"writer{player}", 1, "note", {"key": player})
            if not poll(lambda: is_ok(cluster.http(0, "/v1/call", message, cluster.server)[1]), 3):
                if not is_ok(reply := cluster.http(0, "/v1/call", message, cluster.server)[1]):
                    said = reply.get("error", {}).get("message", reply)
                    return False, f"after {answered} results of 100 KiB that nobody acknowledged, the server's write got: {said}"
            require(time.monotonic() < deadline, f"only {answered} calls were answered in time")
        return True, f"the server can write after {answered} results of 100 KiB that nobody acknowledged"


def flood(cluster, has_ended, open_calls):
    """Keeps so many calls of 10 ms open on one socket, each from a client of its own. One that is declined is sent again at once."""
    names = (f"{os.urandom(4).hex()}-{n}" for n in itertools.count())
    calls = {}

    def fresh():
        name = next(names)
        return calls.setdefault(name, call(name, 1, "serve", {"ms": 10}))

    with contextlib.suppress(OSError), Socket(cluster, 0, cluster.server, "json", timeout=30) as connection:
        connection.send([fresh() for _ in range(open_calls)])
        while not has_ended.is_set():
            replies = [reply for reply in connection.read() if reply.get("client") in calls]
            if replies:
                connection.send([fresh() if is_ok(reply) else calls[reply["client"]] for reply in replies])


def ask(connection, message):
    """The reply to a call, past whatever else the node says."""
    connection.send(message)
    while True:
        for reply in connection.read():
            if reply.get("client") == message["client"]:
                return reply


@check
@marks.timed
def known_flood_starves_http(control):
    """One context has 8 s of work open at all times. Of 16 callers over HTTP, who pause as they are asked to, some must get their turn
    within twice that (P63, P64). In the control each keeps a socket."""
    has_ended = threading.Event()

    def is_served(caller):
        deadline, message = time.monotonic() + 16, call(f"patient{caller}", 1, "serve", {"ms": 0})
        with Socket(cluster, 0, cluster.server, "json", timeout=16) as connection:
            while time.monotonic() < deadline:
                reply = ask(connection, message) if control else cluster.http(0, "/v1/call", message, cluster.server)[1]
                if is_ok(reply):
                    return True
                time.sleep(reply.get("error", {}).get("after_ms", 0) / 1000)
        return False

    with shop() as cluster, ThreadPoolExecutor(16) as pool:
        for _ in range(4):
            threading.Thread(target=flood, args=(cluster, has_ended, 200), daemon=True).start()
        time.sleep(5)
        served = sum(pool.map(is_served, range(16)))
        has_ended.set()
        return served > 0, f"{served} of 16 callers were served within 16 s"


@check
@marks.timed
def known_follow_ups_keep_clients_out(control):
    """A context gets 100 s of work in follow-ups. A client's call there must still be served within 10 s (P63). In the control it gets 1 s."""
    with shop() as cluster:
        cluster.do("/", "rush", {"shop": SHOP, "senders": 10 if control else 1000, "count": 2, "ms": 50})
        time.sleep(2)
        began = time.monotonic()
        reply = cluster.call(SHOP, "serve", {"ms": 0}, limit=10)
        return is_ok(reply), f"the client got {'ok' if is_ok(reply) else outcome(reply)} after {time.monotonic() - began:.1f} s"


def play(cluster, node, to, until, waits):
    """Sends 35 calls of 20 ms a second through one node. `waits` gets when each was sent and when it committed, if it did."""
    name = os.urandom(8).hex()

    def listen(connection):
        with contextlib.suppress(OSError, ValueError):
            while True:
                for reply in filter(is_ok, connection.read()):
                    waits[reply["client"]][1] = time.monotonic()

    with contextlib.suppress(OSError), Socket(cluster, node, cluster.server, "json") as connection:
        threading.Thread(target=listen, args=(connection,), daemon=True).start()
        began = time.monotonic()
        for n in range(int(35 * (until - began))):
            time.sleep(max(0, began + n / 35 - time.monotonic()))
            waits[f"{name}-{n}"] = [time.monotonic(), None]
            connection.send(call(f"{name}-{n}", 1, "serve", {"ms": 20}, to=to))
        time.sleep(1)


@check
@marks.timed
def known_two_busy_nodes_are_lost(control):
    """Each of five nodes has a shop that keeps its lane 70% busy, and two are killed. Of the calls to the three other shops, 99% must
    commit within a second (P40). In the control none is killed."""
    with Rig(program="heavy_loads", allows_faults=True) as cluster:  # Without TLS, two threads can share a socket.
        for node in cluster.nodes:
            cluster.do("/", "open", {"shop": str(node)})
            cluster.pin(f"/shop:{node}", node)
        waits, until = [{} for _ in cluster.nodes], time.monotonic() + 12
        players = [threading.Thread(target=play, args=(cluster, n % 3, f"/shop:{n}", until, waits[n])) for n in cluster.nodes]
        for player in players:
            player.start()
        time.sleep(4)
        killed = time.monotonic()
        for node in [] if control else [3, 4]:
            cluster.stop(node, signal.SIGKILL)
        for player in players:
            player.join()
    calls = [(sent, (done or math.inf) - sent > 1) for shop in waits[:3] for sent, done in shop.values()]
    require(not any(is_late for sent, is_late in calls if sent < killed - 1), "calls were late before the kill; is the machine busy?")
    after = [is_late for sent, is_late in calls if sent > killed]
    return sum(after) <= len(after) / 100, f"{sum(after)} of {len(after)} calls to the survivors' own shops did not commit within 1 s"
