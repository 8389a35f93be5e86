"""A mirror whose connection goes to another lane of its node."""

import itertools
import json
import time

import marks
from lab import Cluster, check, is_ok, now_ms, poll, require
from support.polled_socket import Wire

ENTRIES, STEP = 1_000_000, 100_000
LARGE = "/room:r0"


def run(cluster, to, *steps):
    return cluster.do(to, "run", {"id": "", "program": json.dumps(steps)})


class Server:
    """One connection, with calls and a mirror."""

    def __init__(self, wire):
        self.wire, self.seqs, self.heard_at, self.updates, self.snapshots = wire, itertools.count(1), None, 0, 0

    def read(self):
        messages = self.wire.poll(0.005)
        for message in messages:
            require(message["op"] != "error", f"it got {message}")
            if message["op"] == "update":
                self.heard_at = time.monotonic()
                self.updates += "stamp" in message
                self.snapshots += any(not keys for keys, *_ in message["changes"])
        return messages

    def call(self, to):
        seq = next(self.seqs)
        call = {"op": "call", "client": "server", "seq": seq, "ack": seq - 1, "at": now_ms(), "to": to, "event": "run"}
        self.wire.send(call | {"args": {"id": "", "program": '[["add",1]]'}})
        reply = poll(lambda: next((it for it in self.read() if it["op"] == "reply"), None), 10, 0)
        require(is_ok(reply), f"a call got {reply}")
        return reply


@check
@marks.slow
@marks.timed
@marks.open_bug("veil-2")
def mirror_stays_live_while_its_connection_changes_lane(control):
    """While no node fails and no call waits, a mirror that has begun reflects each change within 1 s. A server mirrors
    a room of a million entries, which changes all the time. It then calls a room of the other lane, to which the node
    hands its connection. Its mirror must never be silent for a second. In the control it calls a room of its lane."""
    cluster = Cluster("record_world", size=1, tolerate=0, flags=["--memory-mib", "8192", "--disk-mib", "4096"])
    cluster.settings[0]["cores"] = 2
    with cluster, Wire(cluster, 0, cluster.server) as wire:
        server = Server(wire)
        require(cluster.set_rule(0, {"target": "room", "place": "apart"})[0] == 200, "the rule was refused")
        run(cluster, "/", *(["create", "room", f"r{number}", []] for number in range(20)))
        for first in range(0, ENTRIES, STEP):
            run(cluster, LARGE, ["fill", first, first + STEP, 1])
        require(poll(lambda: "lane" not in server.call(LARGE), 20, 0.02), "the connection is not at the room's lane")
        rooms = (f"/room:r{number % 20}" for number in range(1000))
        other = poll(lambda: "lane" in server.call(room := next(rooms)) and room, 30)
        require(other, "all rooms are on one lane")

        wire.send({"op": "mirror", "id": 1, "context": LARGE})
        require(poll(lambda: server.read() is None or server.updates, 40, 0), "the mirror did not begin")
        silence = wait = 0
        server.heard_at = began = time.monotonic()
        while (now := time.monotonic()) < began + 10:
            run(cluster, LARGE, ["add", 1])
            wait = max(wait, time.monotonic() - now)
            reply = server.call(LARGE if control else other)
            silence = max(silence, time.monotonic() - server.heard_at)
            time.sleep(0.02)
    require("lane" not in reply, "the connection was not handed over")
    figure = f"the mirror was silent for {silence:.1f} s and had {server.snapshots} snapshots"
    return silence < 1, f"{figure}; the room's events took up to {wait:.2f} s"
