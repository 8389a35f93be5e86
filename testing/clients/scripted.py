"""Plays a script's part of the nodes, and holds a client to its own. `README.md` describes the language."""

import asyncio
import base64
import contextlib
import functools
import itertools
import json
import logging
import math
import random
import re
import signal
import struct
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from websockets.asyncio.server import serve
from websockets.exceptions import ConnectionClosed

from .driving import HERE, MAX_WAIT, Failure, driver, expect, parse_json
from .names import NAME, name_server

# The nodes' clock is this far ahead of the machine's, so a client that uses its own is caught.
CLOCK_OFFSET = 86_400
# A client may send these when it likes, so they count only where a script waits for one.
OPTIONAL = ("auth", "guide", "sync", "unsubscribe", "withdraw", "unmirror")
# A node closes the connection at a larger frame, until it has had a token.
ANONYMOUS_FRAME_BYTES = 64 << 10
# Unless a script is about silence, a busy machine must not look like a silent node.
LONG_SILENCE_MS = 60_000
# For how long a script lets every node fail, while it waits for the client to do something.
MAX_OUTAGE = 60
NEXT_DIALLED = object()
UNAVAILABLE = {"code": "unavailable", "message": "", "retry": True}

# Connections are broken here on purpose.
logging.getLogger("websockets").setLevel(logging.CRITICAL)


@dataclass
class Script:
    title: str
    options: dict = field(default_factory=dict)
    # Each is its place, its words, and the JSON that ends it.
    steps: list = field(default_factory=list)


def scripts():
    found = []
    for file in sorted((HERE / "scripts").glob("*.txt")):
        for number, line in enumerate(file.read_text().splitlines(), 1):
            if line.startswith("== "):
                found.append(Script(f"{file.stem}: {line[3:]}"))
            elif line and not line.startswith("#"):
                words, rest = re.fullmatch(r"([^{\[]*)(.*)", line).groups()
                rest = re.sub(r'"@(\d+)"', lambda stamp: f'"{int(stamp[1]):032x}"', rest)
                if words.strip() == "options":
                    found[-1].options = json.loads(rest)
                else:
                    found[-1].steps.append((f"{file.name}:{number}", words.split(), json.loads(rest or "{}")))
    return found


def cluster_time():
    return time.time() + CLOCK_OFFSET


def token(subject, life, others=None):
    claims = json.dumps({"sub": subject, "role": "player", "exp": round(cluster_time() + life), **(others or {})})
    return f"e30.{base64.urlsafe_b64encode(claims.encode()).decode().rstrip('=')}.x"


def floats():
    """Doubles of full precision: the extremes, some of everyday size, and some with any bits."""
    draw = random.Random(1)
    anything = filter(math.isfinite, struct.unpack("<2000d", draw.randbytes(16_000)))
    extremes = [5e-324, 2.2250738585072014e-308, 1.7976931348623157e308, 1e23, 3466.246124470523]
    # A whole one may be written as an integer, with only as many digits as tell it from its neighbours.
    return extremes + [draw.uniform(-5000, 5000) for _ in range(8000)] + [it for it in anything if not 1e15 < abs(it) < 1e21]


FLOATS = floats()


class Stage:
    def __init__(self):
        self.driver = None
        self.wants_token = False
        self.clock_shift = 0
        self.revoked = set()
        self.is_down = False
        self.swallows_dials = False
        self.lag = 0
        # The address of the node that refuses every token. It is `NEXT_DIALLED` until that is known.
        self.misconfigured = None
        self.variables = {}
        # Each connection has the name that the script gave it at its first message.
        self.connections = {}
        self.sockets = []
        self.heard = []
        self.news = asyncio.Event()
        self.calls = {}
        self.mirror_ids = set()
        # What each of some connections answers to every `subscribe`.
        self.repelling = {}
        self.is_all_failing = False
        # When each request has come that a failing node has refused, and on which connection.
        self.refused = []
        # Set once the client has been stopped at its next ping.
        self.suspension = None
        # The nodes to which a balancer leads the next dials. The last takes all further ones.
        self.balanced = []
        # The nodes that refuse every request, even while the others serve.
        self.cut_off = set()
        self.node_names = {}
        self.marked_at = self.latest_arrival = 0

    def now_ms(self):
        return int((cluster_time() + self.clock_shift) * 1000)

    def refuses(self, socket, token):
        return token in self.revoked or (token and socket.local_address == self.misconfigured)

    async def check_request(self, socket, request):
        await asyncio.sleep(self.lag)
        if self.swallows_dials or request.path.startswith("/nowhere"):
            await socket.wait_closed()
        if self.is_down:
            return socket.respond(503, "")
        if self.misconfigured is NEXT_DIALLED:
            self.misconfigured = socket.local_address
        elif self.misconfigured not in (None, socket.local_address):
            await asyncio.sleep(0.3)
        if self.refuses(socket, request.headers.get("Authorization", "").removeprefix("Bearer ")):
            return socket.respond(401, "")

    async def serve(self, socket):
        self.sockets.append(socket)
        address = "%s:%d" % socket.local_address
        node = self.node_names[socket] = self.balanced[0] if self.balanced else address
        self.balanced = self.balanced[1:] or self.balanced
        hello = lambda: socket.send(json.dumps({"op": "hello", "node": node, "time": self.now_ms()}))
        presented = socket.request.headers.get("Authorization", "").removeprefix("Bearer ")
        place = {"node": node, "path": socket.request.path}
        with contextlib.suppress(ConnectionClosed):
            await hello()
            async for frame in socket:
                if self.wants_token and not presented and len(frame.encode()) > ANONYMOUS_FRAME_BYTES:
                    return
                parsed = parse_json(frame)
                for message in parsed if isinstance(parsed, list) else [parsed]:
                    if self.refuses(socket, message.get("token")):
                        error = {"code": "unauthorized", "message": "the signature is wrong", "retry": False}
                        return await socket.send(json.dumps({"op": "error", "error": error}))
                    if message["op"] == "ping":
                        await asyncio.sleep(self.lag)
                        await self.suspend_if_due()
                        await hello()
                    elif message["op"] == "subscribe" and socket in self.repelling:
                        await socket.send(json.dumps(self.repelling[socket]))
                    elif self.is_failing(node) and message["op"] in ("call", "subscribe", "mirror"):
                        await self.refuse(socket, message)
                    elif message["op"] != "auth" or presented:
                        self.heard.append((socket, time.monotonic(), {"token": presented, **place, **message}))
                        self.news.set()
                    presented = message.get("token", presented)

    def is_failing(self, node):
        return self.is_all_failing or node in self.cut_off

    async def refuse(self, socket, request):
        self.refused.append((time.monotonic(), socket))
        names = {"call": ("client", "seq"), "subscribe": ("context",), "mirror": ("id",)}[request["op"]]
        op = "reply" if request["op"] == "call" else "error"
        await socket.send(json.dumps({"op": op, **{name: request[name] for name in names}, "error": UNAVAILABLE}))

    async def await_refusals(self, are_as_wanted, complaint):
        deadline = time.monotonic() + MAX_OUTAGE
        while not are_as_wanted():
            expect(time.monotonic() < deadline, complaint)
            await asyncio.sleep(0.05)

    def has_settled(self, address, seconds, most):
        """Whether the latest refusals have all been at one node for so long, and have been few."""
        is_there = lambda refusal: "%s:%d" % refusal[1].local_address == address
        times = [at for at, _ in itertools.takewhile(is_there, reversed(self.refused))]
        return times and times[0] - times[-1] >= seconds and sum(times[0] - at < seconds for at in times) <= most

    def has_short_pauses(self, skipped, seconds):
        pairs = itertools.pairwise(self.refused[skipped:])
        return sum(one is other and end - start < seconds for (start, one), (end, other) in pairs) >= 3

    async def suspend_if_due(self):
        if self.suspension and not self.suspension.is_set():
            self.driver.process.send_signal(signal.SIGSTOP)
            self.suspension.set()
            await asyncio.sleep(0.1)

    async def step(self, words, value):
        match words:
            case [name, "<"]:
                self.match(value, await self.receive(name, value.get("op")))
            case [name, ">"]:
                await self.connections[name].send(json.dumps(self.fill(value)))
            case [name, "answers", event]:
                call = next(call for call in reversed(self.calls.values()) if call["event"] == event)
                await self.step([name, ">"], {"op": "reply", "client": call["client"], "seq": call["seq"], **value})
            case [name, "pads", mib]:
                await self.connections[name].send(" " * (int(mib) << 20) + "[]")
            case [name, "syncs"]:
                # A first update is fresh, so a client may take it for the answer, or else ask again.
                await asyncio.sleep(0.2)
                asked = [it["n"] for on, _, it in self.heard if on is self.connections[name] and it["op"] == "sync"]
                await self.step([name, ">"], {"op": "update", **value, **({"synced": asked[-1]} if asked else {})})
            case [name, "repels"]:
                self.repelling[self.connections[name]] = value
                await self.step([name, ">"], value)
            case ["suspend", ms]:
                self.suspension = asyncio.Event()
                await asyncio.wait_for(self.suspension.wait(), 60)
                await asyncio.sleep(int(ms) / 1000)
                self.driver.process.send_signal(signal.SIGCONT)
            case ["recent", variable, ms]:
                age = self.variables["$now"] - self.variables[variable]
                expect(age < int(ms), f"the date is {age} ms old")
            case [name, "drops"]:
                self.connections[name].transport.close()
            case [name, "closed"]:
                await asyncio.wait_for(self.connections[name].wait_closed(), 5)
            case [name, "freezes"]:
                self.connections[name].transport.pause_reading()
            case [name, "thaws"]:
                self.connections[name].transport.resume_reading()
            case [name, "hangs"]:
                self.connections[name].transport.pause_reading()
                self.connections[name].server.server.close()
            case [label, "="]:
                self.match(value, await self.driver.report(label))
            case [label, "shows"]:
                await self.await_view(label, value)
            case ["clock", seconds]:
                self.clock_shift += int(seconds)
                self.variables["$now"] = self.now_ms()
            case ["revoke", variable]:
                self.revoked.add(self.variables[variable])
            case ["accept", variable]:
                self.revoked.remove(self.variables[variable])
            case ["failing"]:
                self.is_all_failing = True
            case ["recovery"]:
                self.is_all_failing = False
            case ["balancer", *nodes]:
                self.balanced = self.fill(nodes)
            case ["cut", "off", *nodes]:
                self.cut_off |= {self.fill(node) for node in nodes}
            case ["strand"]:
                self.cut_off |= set(self.node_names.values())
            case ["open", most]:
                count = sum(socket.close_code is None for socket in self.sockets)
                expect(count <= int(most), f"the client has {count} connections open")
            case ["dials", most]:
                expect(len(self.sockets) <= int(most), f"the client has made {len(self.sockets)} connections")
            case ["settles", variable, ms, most]:
                has_settled = lambda: self.has_settled(self.variables[variable], int(ms) / 1000, int(most))
                await self.await_refusals(has_settled, "the client has not settled there")
            case ["jitters", skipped, ms]:
                has_short_pauses = lambda: self.has_short_pauses(int(skipped), int(ms) / 1000)
                await self.await_refusals(has_short_pauses, "no pause has been that short")
            case ["outage"]:
                self.is_down = True
            case ["tunnel", state]:
                self.swallows_dials = state == "begins"
            case ["lag", ms]:
                self.lag = int(ms) / 1000
            case [name, "misleads", event, count]:
                for number in range(int(count)):
                    via = f"{self.variables['$spare']}/nowhere{number}"
                    await self.step([name, "answers", event], {"error": UNAVAILABLE, "via": via})
                    await self.step([name, "<"], {"event": event})
            case ["within", ms]:
                elapsed = (self.latest_arrival - self.marked_at) * 1000
                expect(elapsed < int(ms), f"the message came only after {elapsed:.0f} ms")
            case ["connections", count]:
                expect(len(self.sockets) == int(count), f"the client has made {len(self.sockets)} connections")
            case ["misconfigure"]:
                self.is_down, self.misconfigured = False, NEXT_DIALLED
            case ["outlive", variable]:
                claims = json.loads(base64.urlsafe_b64decode(self.variables[variable].split(".")[1] + "=="))
                await asyncio.sleep(claims["exp"] - cluster_time())
            case ["mark"]:
                self.marked_at = time.monotonic()
            case ["elapsed", ms]:
                elapsed = (self.latest_arrival - self.marked_at) * 1000
                expect(elapsed >= int(ms), f"the message came after only {elapsed:.0f} ms")
            case ["wait", ms]:
                await asyncio.sleep(int(ms) / 1000)
            case ["quiet", ms]:
                await asyncio.sleep(int(ms) / 1000)
                self.expect_nothing_more()
            case [action, label]:
                self.driver.do(action, label, **self.fill(value))
            case _:
                raise Failure("there is no such step")

    async def receive(self, name, op):
        """The next message on a connection. A name that is new is given to one that has none yet."""
        deadline = time.monotonic() + MAX_WAIT
        while True:
            for entry in list(self.heard):
                socket, arrival, message = entry
                is_unnamed = name not in self.connections and socket not in self.connections.values()
                if not is_unnamed and socket is not self.connections.get(name):
                    continue
                self.heard.remove(entry)
                if message["op"] == op or message["op"] not in OPTIONAL:
                    self.connections[name] = socket
                    self.latest_arrival = arrival
                    return self.checked(name, message)
            self.news.clear()
            try:
                await asyncio.wait_for(self.news.wait(), deadline - time.monotonic())
            except TimeoutError:
                raise Failure(f"no message came, but for {[message for *_, message in self.heard]}") from None

    def checked(self, connection, message):
        """Checks the rules that hold in every script."""
        if message["op"] == "call":
            message.setdefault("ack", 0)
            first = self.calls.setdefault((message["client"], message["seq"]), message)
            expect(all(first[key] == message[key] for key in ("at", "to", "event", "args")), f"{first} has changed")
            expect(first["ack"] <= message["ack"] < message["seq"], f"the `ack` of {message} is wrong")
            is_timely = abs(message["at"] - self.now_ms()) < 60_000
            expect(is_timely or first is not message, "`at` is not on the cluster's clock")
        elif message["op"] == "mirror":
            use = (connection, message["id"])
            expect(1 <= message["id"] < 1 << 31 and use not in self.mirror_ids, "a mirror's id is wrong, or used again")
            self.mirror_ids.add(use)
        return message

    async def await_view(self, label, wanted):
        deadline = time.monotonic() + MAX_WAIT
        while (seen := await self.driver.ask("look", at=label))["stamp"] < wanted["stamp"]:
            expect(time.monotonic() < deadline, f"the mirror stays at {seen}")
            await asyncio.sleep(0.02)
        self.match(wanted, seen)

    def match(self, pattern, actual):
        """Compares the fields that the pattern names. `null` stands for an absent one too."""
        for key, wanted in pattern.items():
            value = actual.get(key)
            if isinstance(wanted, str) and wanted.startswith("!$"):
                is_right = value != self.variables[wanted[1:]]
            elif isinstance(wanted, str) and wanted.startswith("$"):
                is_right = value == self.variables.setdefault(wanted, value)
            else:
                is_right = value == wanted
            expect(is_right, f"`{key}` is wrong in {str(actual)[:500]}")

    def fill(self, value):
        if isinstance(value, dict):
            return {key: self.fill(member) for key, member in value.items()}
        if isinstance(value, list):
            return [self.fill(item) for item in value]
        return self.variables[value] if isinstance(value, str) and value.startswith("$") else value

    def expect_nothing_more(self):
        messages = [message for *_, message in self.heard if message["op"] not in OPTIONAL]
        expect(not messages, f"the client also sent {messages}")
        reports = {label: queue.get_nowait() for label, queue in self.driver.reports.items() if not queue.empty()}
        expect(not reports, f"the client also reported {reports}")


async def play(script, language):
    stage = Stage()
    options = {"nodes": 2, "silence_ms": LONG_SILENCE_MS, **script.options}
    settings = {"subprotocols": ["loom.json"], "ping_interval": None, "max_size": None}
    listen = functools.partial(serve, stage.serve, process_request=stage.check_request, **settings)
    servers = [await listen("127.0.0.1", 0) for _ in range(options["nodes"] + 1)]
    spare, *options["addresses"] = ("%s:%d" % server.sockets[0].getsockname() for server in servers)
    options["addresses"] = [options.get("form", "%s") % it for it in options["addresses"]]
    variables, named, folders = {}, [], contextlib.ExitStack()
    if "named" in options:
        # The name's nodes share the port of the first, which no other script can then have.
        port = servers[1].sockets[0].getsockname()[1]
        hosts = [f"127.0.0.{number + 1}" for number in range(options["named"])]
        servers += [await listen(host, port) for host in hosts[1:]]
        variables = await name_server(Path(folders.enter_context(tempfile.TemporaryDirectory())), hosts)
        options["addresses"] = [f"{NAME}:{port}"]
        named = [f"{host}:{port}" for host in hosts]
    stage.lag = options.get("lag_ms", 0) / 1000
    stage.variables = {"$spare": spare, "$huge": "x" * (1 << 20), "$large": "é" * 200_000, "$floats": FLOATS}
    stage.variables |= {"$spare_url": f"ws://{spare}/n3", "$secure_spare": f"wss://{spare}"}
    stage.variables |= {f"$host{number}": node for number, node in enumerate(named, 1)}
    if "tokens" in options:
        stage.wants_token = True
        options["tokens"] = [token(*claims) for claims in options["tokens"]]
        stage.variables |= {f"$token{number}": text for number, text in enumerate(options["tokens"], 1)}
    if "only_token" in options:
        stage.wants_token = True
        options["only_token"] = stage.variables["$token1"] = token(*options["only_token"])
    place = "the start"
    try:
        async with driver(language, options, variables) as stage.driver:
            # A program's start is no part of any promise.
            stage.match({"connected": True}, await stage.driver.report("client", wait=60))
            for place, words, value in script.steps:
                await stage.step(words, value)
            place = "the end"
            await stage.step(["quiet", 100], {})
    except Failure as failure:
        raise Failure(f"at {place}: {failure}") from None
    finally:
        for socket in stage.sockets:
            socket.transport.abort()
        for server in servers:
            server.close()
        folders.close()
