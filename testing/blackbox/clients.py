"""Clients that keep every rule of the protocol, and use every freedom that it gives them."""

import asyncio
import random
import time

from .wire import BROKEN, Socket, http

WINDOW = 32  # Events that one client has open at most.
PATIENCE = 1.0  # How long a client bears retryable errors before it tries another node.
REMEMBERED = 5_000  # Answered calls that a process keeps, to send them again.


class Client:
    """Numbers its events, and records each when its outcome is known."""

    def __init__(self, name, recorder, acks, answered, lie=0):
        """`lie` is added to each `at`, in seconds."""
        self.name, self.recorder, self.acks, self.answered = name, recorder, acks, answered
        self.seq, self.open, self.backing_off, self.lie = 0, {}, False, lie

    def begin(self, to, event, args, skew_ms):
        self.seq += 1
        at = int((time.time() + self.lie) * 1000 + skew_ms)
        call = {"client": self.name, "seq": self.seq, "at": at, "to": to, "event": event, "args": args}
        self.open[self.seq] = {"call": call, "acks": self.acks, "copies": [], "errors": [], "dials": []}
        return self.open[self.seq]

    def copy(self, event, node):
        event["copies"].append([round(time.time() - 5e-7, 6), node])
        ack = next(iter(self.open)) - 1
        return {"op": "call", **event["call"], **({"ack": ack} if self.acks and ack else {})}

    def failed_to_dial(self, node, began):
        for event in self.open.values():
            event["dials"].append([began, node, time.time()])

    def hear(self, reply, node):
        """Takes a reply, and says whether it asks for a retry."""
        seq, now = reply["seq"], round(time.time() + 5e-7, 6)
        outcome = {key: reply[key] for key in ("stamp", "ok", "rejected", "error", "status") if key in reply}
        event, retry = self.open.get(seq), reply.get("error", {}).get("retry")
        if event is None:
            if not retry:
                self.recorder.note("again", client=self.name, seq=seq, at=now, node=node, reply=outcome)
            return False
        if retry:
            event["errors"].append([now, node, reply["error"]["code"], reply.get("status")])
            event["last_error"] = reply["error"].get("message")
            return True
        del self.open[seq]
        self.recorder.note("event", **event, done=now, node=node, reply=outcome)
        if len(self.answered) < REMEMBERED:
            self.answered.append(event["call"])
        else:
            # Low places are seldom overwritten, so some calls come back after the retry window.
            self.answered[int(random.random() ** 0.25 * REMEMBERED)] = event["call"]
        return False

    def give_up(self):
        for event in self.open.values():
            self.recorder.note("event", **event, done=None, node=None, reply=None)


class Link:
    """One WebSocket at a time for several clients. A restless link changes node with calls in flight."""

    def __init__(self, nodes, recorder, clients, restless):
        self.nodes, self.recorder, self.restless = nodes, recorder, restless
        self.clients = {client.name: client for client in clients}
        self.socket, self.unanswered = None, {}

    async def run(self):
        while True:
            node, began = random.choice(list(self.nodes)), time.time()
            try:
                self.socket = await Socket.open(self.nodes[node])
            except BROKEN:
                for client in self.clients.values():
                    client.failed_to_dial(node, began)
                await asyncio.sleep(0.02)
                continue
            self.opened = time.time()
            if self.restless:
                asyncio.get_running_loop().call_later(random.uniform(0.2, 5), self.socket.close)
            for client in self.clients.values():
                self._resend(client)
            try:
                while True:
                    for message in await self.socket.receive():
                        self._hear(message)
            except BROKEN:
                self._lose()
            finally:
                for key in list(self.unanswered):
                    self._end_silence(key)
                self.socket.close()
                self.socket = None

    def _lose(self):
        """The connection has ended. Here that is routine; a drill may object."""

    def submit(self, client, part, count):
        if self.socket and not client.backing_off and len(client.open) + count <= WINDOW:
            self._send(client, [client.begin(*next(part), self.socket.skew_ms) for _ in range(count)])

    def _send(self, client, events):
        calls = [client.copy(event, self.socket.node) for event in events]
        keys, sent = [(client.name, call["seq"]) for call in calls], time.time()
        for key in keys:
            self.unanswered.setdefault(key, sent)
        self.socket.send(calls if len(calls) > 1 else calls[0])
        # A node may leave a connection unread that has passed its window, and its 5 s run from when it reads a call.
        if len(self.unanswered) > self.socket.window:
            self.socket.when_read(lambda: self._begin_silence(keys, sent))

    def _begin_silence(self, keys, sent):
        for key in keys:
            if self.unanswered.get(key) == sent:
                self.unanswered[key] = self.socket.heard

    def _resend(self, client):
        client.backing_off = False
        if self.socket and client.open:
            self._send(client, list(client.open.values()))

    def _end_silence(self, key):
        since = self.unanswered.pop(key, None)
        if since and self.socket.heard - since > 2:
            self.recorder.note("silence", event=key, node=self.socket.node, since=since, until=self.socket.heard)

    def _hear(self, reply):
        client = self.clients[reply["client"]]
        self._end_silence((client.name, reply["seq"]))
        if not client.hear(reply, self.socket.node):
            return
        if time.time() - max(self.opened, client.open[reply["seq"]]["copies"][0][0]) > PATIENCE:
            raise ConnectionError("this node keeps refusing")
        if not client.backing_off:
            client.backing_off = True
            delay = max(reply["error"].get("after_ms") or 0, 50) / 1000
            asyncio.get_running_loop().call_later(delay, self._resend, client)


class Caller:
    """One event at a time over HTTP, each copy at a node drawn anew."""

    def __init__(self, nodes, client):
        self.nodes, self.client = nodes, client

    async def call(self, to, event, args):
        opened = None
        while True:
            node, began = random.choice(list(self.nodes)), time.time()
            try:
                # HTTP has no pings, so this is how it leaves a silent node. It also reads the node's clock.
                _, _, skew_ms = await http(self.nodes[node], "/healthz")
                opened = opened or self.client.begin(to, event, args, skew_ms)
                status, reply, _ = await http(self.nodes[node], "/v1/call", self.client.copy(opened, node), 1.5)
                if not self.client.hear({"seq": self.client.seq, **reply, "status": status}, node):
                    return reply
            except BROKEN:
                self.client.failed_to_dial(node, began)
            await asyncio.sleep(0.05)


async def repeat_answered(addresses, recorder, answered):
    """Sends answered calls again, anywhere and at any time."""
    while True:
        await asyncio.sleep(0.05)
        try:
            socket = await Socket.open(random.choice(addresses))
        except BROKEN:
            continue
        asyncio.get_running_loop().call_later(1, socket.close)
        for call in random.sample(answered, min(len(answered), 20)):
            socket.send({"op": "call", **call})
        try:
            while True:
                for reply in await socket.receive():
                    if not reply.get("error", {}).get("retry"):
                        recorder.note(
                            "again",
                            client=reply["client"],
                            seq=reply["seq"],
                            at=time.time(),
                            node=socket.node,
                            reply=reply,
                        )
        except BROKEN:
            socket.close()


async def subscribe(name, rooms, addresses, recorder, restless):
    """Reads every room's outputs from the first, and resumes at another node when it must or fancies."""
    following = dict.fromkeys(rooms, 1)
    while True:
        try:
            socket = await Socket.open(random.choice(addresses))
        except BROKEN:
            await asyncio.sleep(0.02)
            continue
        if restless:
            asyncio.get_running_loop().call_later(random.uniform(1, 8), socket.close)
        where = {"subscriber": name, "node": socket.node, "opened": round(time.time(), 3)}
        socket.send([{"op": "subscribe", "context": room, "from": n} for room, n in following.items()])
        try:
            while True:
                for message in await socket.receive():
                    recorder.note("stream", **where, at=round(time.time(), 3), message=message)
                    if message["op"] == "error":
                        raise ConnectionError("the subscription was refused")
                    if message["op"] != "subscribed":
                        following[message["context"]] = message["n"] + 1 if "n" in message else message["next"]
        except BROKEN:
            socket.close()
        await asyncio.sleep(random.uniform(0, 3) if restless else 0.02)
