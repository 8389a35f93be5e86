"""What the `live_` checks share."""

import contextlib
import multiprocessing
import select
import ssl
import time

from lab import CommandedCluster, Socket, end_with_parent, is_ok, now_ms, poll, require
from testing.harness import websocket

HALL = "/hall:a"


class World(CommandedCluster):
    """Nodes of "live_world". Unless it is `founded`, they have only met, as a restore of a whole world wants them."""

    def __init__(self, size=1, tolerate=0, founded=True, balances=False):
        flags = ["--memory-mib", "2048", "--disk-mib", "2048", *([] if balances else ["--no-balancing"])]
        super().__init__("live_world", size, tolerate, flags)
        self.founded = founded

    def _found(self):
        if self.founded:
            super()._found()
            return self.do("/", "open", {"hall": "a"})
        self.start_all()
        require(poll(lambda: len(self.status(0).get("nodes", [])) == len(self.nodes), 30), "the nodes did not meet")

    def must(self, *arguments):
        code, said = self.command(*arguments, limit=60)
        require(code == 0, f"`loom {arguments[0]}` failed: {said}")
        return said

    def carry(self, table, origin, destination):
        self.do("/", "carry", {"table": table, "from": f"/hall:{origin}", "to": f"/hall:{destination}"})


class Mirror(Socket):
    """A socket with one mirror. `view` is its copy, and `error` what has ended it."""

    def __init__(self, cluster, token, context=None, node=0):
        super().__init__(cluster, node, token, "json", timeout=30)
        self.view, self.error, self.unfinished, self.unparsed = None, None, [], bytearray()
        self.readiness = select.poll()  # `select` can't take thousands of sockets.
        self.readiness.register(self.stream, select.POLLIN)
        if context:
            self.ask_for(context)

    def ask_for(self, context):
        self.send({"op": "mirror", "id": 1, "context": context})
        self.stream.setblocking(False)

    def _messages(self, timeout):
        self.readiness.poll(timeout * 1000)
        try:
            while data := self.stream.recv(1 << 16):
                self.unparsed += data
            self.error = self.error or "closed"
        except ssl.SSLWantReadError:
            pass
        except OSError:
            self.error = self.error or "closed"
        while len(self.unparsed) >= (length := websocket.frame_length(self.unparsed)):
            opcode, _, payload = websocket.decode_frame(self.unparsed[:length])
            del self.unparsed[:length]
            if opcode == websocket.TEXT:
                yield from websocket.json_messages(payload)

    def take(self, timeout=0):
        for message in self._messages(timeout):
            if message["op"] == "error":
                self.error = message["error"]["code"]
            self.unfinished += message.get("changes", [])
            if "stamp" in message:
                for keys, *value in self.unfinished:
                    self._apply(keys, value)
                self.unfinished = []

    def _apply(self, keys, value):
        if not keys:
            (self.view,) = value
            return
        place = self.view
        for key in keys[:-1]:
            place = place[key]
        if value:
            (place[keys[-1]],) = value
        else:
            place.pop(keys[-1], None)

    def wait(self, test=lambda view: True, limit=10):
        """For how many seconds it has waited until `test` held of the view. None if it never did."""
        began = time.monotonic()
        while self.view is None or not test(self.view):
            if self.error or time.monotonic() - began > limit:
                return None
            self.take(0.01)
        return time.monotonic() - began


class Asker:
    """Another player, who queries the hall 20 times a second through node 0. He is a process, so that no check delays
    him."""

    def __init__(self, cluster):
        forking = multiprocessing.get_context("fork")
        self.answers, self.longest, self.since = (forking.RawValue("d", 0) for _ in range(3))
        self.process = forking.Process(target=self._ask, args=(cluster,), daemon=True)

    def __enter__(self):
        self.process.start()
        require(poll(lambda: self.answers.value >= 20, 15), "a player gets no answers")
        self.longest.value = 0
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.join()

    def _ask(self, cluster):
        end_with_parent()
        call, connection = {"op": "call", "client": "asker", "seq": 0, "to": HALL, "event": "round"}, None
        while True:
            call |= {"seq": call["seq"] + 1, "ack": call["seq"], "at": now_ms()}
            self.since.value = time.monotonic()
            while True:
                try:
                    connection = connection or Socket(cluster, 0, cluster.token("asker"), "json", timeout=60)
                    if is_ok(connection.ask(call)):
                        break
                except OSError:
                    connection = None
                time.sleep(0.02)
            self.longest.value = self.longest_wait()
            self.since.value = 0
            self.answers.value += 1
            time.sleep(0.05)

    def longest_wait(self):
        since = self.since.value
        return max(self.longest.value, time.monotonic() - since if since else 0)


def drain(wire, seconds):
    """The messages that come within this time."""
    messages, deadline = [], time.monotonic() + seconds
    with contextlib.suppress(ConnectionError):
        while time.monotonic() < deadline:
            messages += wire.poll(0.01)
    return messages
