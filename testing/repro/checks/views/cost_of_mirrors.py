"""What one player's mirrors may cost a node and the other players, and what they may tell him."""

import contextlib
import os
import threading
import time

import marks
from lab import Cluster, Socket, Watch, check, fill, is_ok, now_ms, open_world, require, room
from support.polled_socket import Wire

PLAYERS = 10_000
TILES = int(os.environ.get("GATEWAY_TILES", 1_000_000))


def mirror(number, context):
    return {"op": "mirror", "id": number, "context": context}


@check
@marks.timed
def gateway_snapshots_pile_up(control):
    """One player, within all his limits, asks for 64 mirrors of a crowded room on each of his 16 sockets. He reads one
    message for each, and then stops. His memory is limited to 64 MiB. In the control each socket has one mirror."""
    mirrors = 1 if control else 64
    with Cluster("emberfall", flags=["--no-balancing"]) as cluster:
        open_world(cluster)
        fill(cluster, room(0), "spawn", lambda n: {"player": f"p{n}", "gold": 1, "items": {}}, PLAYERS)
        with Watch(cluster, [(2, room(2))]) as watch, contextlib.ExitStack() as stack:
            token = cluster.token("mallory")
            sockets = [stack.enter_context(Socket(cluster, 1, token, "json", timeout=20)) for _ in range(16)]

            def read_some(client):
                begun = set()
                with contextlib.suppress(OSError):
                    while len(begun) < mirrors and not watch.is_far_gone():
                        begun |= {message.get("id") for message in client.read()}

            for client in sockets:
                client.send([mirror(number + 1, room(0)) for number in range(mirrors)])
            threads = [threading.Thread(target=read_some, args=(client,), daemon=True) for client in sockets]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join(40)
            return watch.verdict(after=3)


def paint(cluster, to, tiles):
    for first in range(0, tiles, 10_000):
        cluster.do(to, "paint", {"first": first, "count": 10_000, "colour": 1})


@contextlib.contextmanager
def halls(size=5, tolerate=2):
    with Cluster("gateway_halls", size, tolerate, flags=["--no-balancing"]) as cluster:
        for node in cluster.nodes:
            cluster.do("/", "open", {"hall": f"h{node}"})
            cluster.pin(f"/hall:h{node}", node)
        yield cluster


class Ringer:
    """Another player, who calls a hall 20 times a second on one socket, and notes the longest wait."""

    def __init__(self, cluster, node, to):
        self.longest, self.since, self.stops = 0, None, threading.Event()
        self.thread = threading.Thread(target=self._ring, args=(cluster, node, to), daemon=True)
        self.thread.start()

    def _ring(self, cluster, node, to):
        call, client = {"op": "call", "client": "bystander", "seq": 0, "to": to, "event": "rung"}, None
        while not self.stops.wait(0.05):
            call |= {"seq": call["seq"] + 1, "ack": call["seq"], "at": now_ms()}
            self.since = time.monotonic()
            while not self.stops.is_set():
                try:
                    client = client or Socket(cluster, node, cluster.token("alice"), "json", timeout=60)
                    if is_ok(client.ask(call)):
                        break
                except OSError:
                    client = None
                time.sleep(0.02)
            self.longest, self.since = self.longest_wait(), None

    def longest_wait(self):
        since = self.since
        return max(self.longest, time.monotonic() - since if since else 0)


@check
@marks.timed
def gateway_stranger_stalls_lane(control):
    """A player who has no seat at a large table asks to mirror it, one request at a time, and is refused each time. That
    must not delay others, or depose a leader. In the control he asks for a small table."""
    with halls() as cluster:
        for table in ("large", "small"):
            cluster.do("/hall:h0", "lay", {"table": table})
        paint(cluster, "/hall:h0/table:large", TILES)
        cluster.await_health()
        ringer = Ringer(cluster, 1, "/hall:h1")
        time.sleep(2)
        require(ringer.longest_wait() < 1, "players wait too long on an idle cluster; is the machine busy?")
        terms, memory, answers = cluster.terms(), cluster.peak_memory_mb(1), []
        deadline = time.monotonic() + 20
        with contextlib.suppress(OSError), Socket(cluster, 1, cluster.token("mallory"), "json", timeout=30) as client:
            while time.monotonic() < deadline:
                answer = client.ask(mirror(len(answers) + 1, "/hall:h0/table:" + ("small" if control else "large")))
                answers.append(answer["error"]["code"])
                time.sleep(0.1)
        time.sleep(1)
        wait, new_terms, growth = ringer.longest_wait(), cluster.terms() - terms, cluster.peak_memory_mb(1) - memory
        ringer.stops.set()
    figure = f"{len(answers)} requests, answered {sorted(set(answers))}: another player waited {wait:.2f} s, "
    return wait < 1 and new_terms == 0, figure + f"{new_terms} new terms, memory +{growth} MB"


@check
def gateway_stranger_learns_paths(control):
    """A player who has never had a seat, and may not subscribe, asks to mirror three tables: one that exists, one that
    never did, and one that has changed owner. Nothing may tell them apart. In the control he asks to subscribe."""
    with halls(1, 0) as cluster:
        cluster.do("/", "open", {"hall": "secret"})
        for table in ("here", "gone"):
            cluster.do("/hall:h0", "lay", {"table": table})
        cluster.do("/", "carry", {"table": "gone", "from": "/hall:h0", "to": "/hall:secret"})
        told = {}
        with Socket(cluster, 0, cluster.token("mallory"), "json") as client:
            for number, table in enumerate(["here", "never", "gone"], start=1):
                request = mirror(number, f"/hall:h0/table:{table}")
                error = client.ask(request | {"op": "subscribe"} if control else request)["error"]
                told[table] = (error["code"], error.get("moved_to"))
    return len(set(told.values())) == 1, f"he was told {told}"


@check
@marks.timed
def gateway_changes_are_charged(control):
    """A player mirrors a hall, reads all at once, and sends a ping five times a second. The server changes 200 notes of
    1,000 bytes there 20 times a second. The player has done nothing but that, so his pings must be answered at once, and he must
    not be disconnected. In the control only 20 notes change, so that each update fits one message."""
    notes, every = 20 if control else 200, 0.05
    with halls(1, 0) as cluster, Wire(cluster, 0, cluster.server) as server, Wire(cluster, 0, cluster.token("alice")) as player:
        player.send(mirror(1, "/hall:h0"))
        began, rounds, pings, longest, changes, end = time.monotonic(), 0, [], 0, 0, None
        while (now := time.monotonic()) < began + 40 and not end:
            try:
                if now >= began + rounds * every:
                    seq = rounds * notes
                    call = {"op": "call", "client": "w", "at": now_ms(), "to": "/hall:h0", "event": "write"}
                    call |= {"ack": max(0, seq - 20 * notes)}
                    server.send([call | {"seq": seq + n + 1, "args": {"note": n, "text": f"{seq:>1000}"}} for n in range(notes)])
                    rounds += 1
                    if rounds % 4 == 0:
                        pings.append(now)
                        player.send({"op": "ping"})
                server.poll()
                for message in player.poll(0.005):
                    changes += len(message.get("changes", []))
                    if message["op"] == "hello":
                        pings.pop(0)
                    elif message["op"] == "error":
                        end = message["error"]["code"]
            except OSError:
                end = "no reason"
            longest = max(longest, now - pings[0] if pings else 0)
        require(changes > 100 * notes, "hardly any changes came")
    figure = f"in {now - began:.0f} s he read {changes} changes, a ping waited {longest:.1f} s, and he was "
    return longest < 1 and not end, figure + (f"disconnected with `{end}`" if end else "not disconnected")


@check
def gateway_outdated_root(control):
    """The root's type has version 2, and no event has reached the root since. None of its visible fields has been set. A mirror of it
    must begin within 10 s. In the control an event comes first."""
    with Cluster("gateway_halls", 1, 0) as cluster, Socket(cluster, 0, cluster.server, "json") as client:
        if control:
            cluster.do("/", "open", {"hall": "a"})
        began, errors = time.monotonic(), []
        while (answer := client.ask(mirror(len(errors) + 1, "/")))["op"] == "error" and time.monotonic() < began + 12:
            errors.append(answer["error"]["message"])
    return answer["op"] == "update", f"after {time.monotonic() - began:.1f} s and the errors {errors} came `{answer['op']}`"


@check
@marks.slow
def gateway_large_view_deposes(control):
    """A server mirrors a hall whose view has under 16 MiB, at the node that leads it, and asks again after any error. It must have its
    first update within 10 s, and no leader may be deposed for it. In the control the view is a hundredth of that."""
    with halls() as cluster:
        paint(cluster, "/hall:h1", TILES // 100 if control else TILES)
        cluster.await_health()
        ringer = Ringer(cluster, 1, "/hall:h1")
        time.sleep(2)
        require(ringer.longest_wait() < 1, "players wait too long on an idle cluster; is the machine busy?")
        terms, began, first, errors = cluster.terms(), time.monotonic(), None, 0
        with Wire(cluster, 1, cluster.server) as client:
            client.send(mirror(1, "/hall:h1"))
            while time.monotonic() < began + 45:
                for message in client.poll(0.1):
                    if message["op"] == "error":
                        errors += 1
                        client.send(mirror(errors + 1, "/hall:h1"))
                    elif "stamp" in message and first is None:
                        first = time.monotonic() - began
        wait, new_terms = ringer.longest_wait(), cluster.terms() - terms
        ringer.stops.set()
    figure = f"first update after {first:.1f} s" if first else "no update"
    figure += f", {errors} errors; in 45 s there were {new_terms} new terms, and another player waited {wait:.2f} s"
    return bool(first) and first < 10 and new_terms == 0 and wait < 1, figure


@check
def gateway_first_copy_never_ends(control):
    """A flush takes 30 ms. A server mirrors a room of 40,000 players, whose view has 1.2 MB, and asks again after any error. Nothing has
    failed and no call waits, so the first update must come. The promise is 10 s, and this waits for 20. In the control the disk is quick."""

    def slow_disk(cluster, _):
        return cluster.slow_disk("fdatasync", cluster.folder / "slow", 30)

    with Cluster("emberfall", 1, 0, environment=slow_disk) as cluster:
        open_world(cluster)
        fill(cluster, room(0), "spawn", lambda n: {"player": f"p{n}", "gold": 1, "items": {}}, 40_000)
        if not control:
            (cluster.folder / "slow").touch()
        began, errors, has_update = time.monotonic(), [], False
        with Socket(cluster, 0, cluster.server, "json", timeout=30) as client:
            client.send(mirror(1, room(0)))
            while not has_update and time.monotonic() < began + 20:
                for message in client.read():
                    has_update |= "stamp" in message
                    if message["op"] == "error":
                        errors.append(message["error"]["code"])
                        client.send(mirror(len(errors) + 1, room(0)))
        took = time.monotonic() - began
    return has_update, f"after {took:.1f} s and the errors {errors} there was {'an' if has_update else 'no'} update"
