"""The load of `tally_soak`, all in the binary encoding, and its record."""

import asyncio
import collections
import contextlib
import itertools
import random
from time import time as now

import lab
from support import binary_protocol as wire

HALLS = [f"/hall:h{n}" for n in range(5)]
NAMES = ["a", "b", "c", "d"]


def deed(name, sort, a=0, b=0, c=0, to=""):
    return {"id": name, "sort": sort, "a": a, "b": b, "c": c, "to": to}


def encoded(call, ack=0):
    return lab.binary_call(
        call["client"], call["seq"], call["to"], call["event"], wire.pack(call["args"]), ack, call["at"]
    )


def any_path():
    return random.choice(HALLS) + random.choice(["", *(f"/pawn:{name}" for name in NAMES)])


class Clients:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.record = cluster, options, collections.defaultdict(list)
        self.is_playing = self.is_watching = True
        self.numbers = itertools.count(1)

    def any_deed(self):
        size, keys = random.choice(self.options["goods"])
        weights = {"touch": 3, "fill": 6, "cut": 2, "weigh": 1, "clear": 0.02, "timer": 1, "beat": 0.1, "hush": 0.1}
        weights |= {"task": 2, "send": 4, "fail": 0.5} | self.options.get("deeds", {})
        sort, name = random.choices(list(weights), list(weights.values()))[0], f"e{next(self.numbers)}"
        if sort in ("timer", "beat"):
            return deed(name, sort, random.choice([300, 900, 4000]) if sort == "beat" else random.choice([0, 50, 4000]))
        if sort == "task":
            return deed(name, sort, random.choice([0, 20, 300]), 0, size, "luck")
        if sort == "send":
            return deed(name, sort, int(random.random() < 0.1), 0, random.choice([0, size]), any_path())
        return deed(name, sort, size * 100_000 + random.randrange(keys), random.randint(1, keys // 20 + 1), size)

    def any_call(self):
        weights = {"act": 30, "both": 8, "travel": 3, "spawn": 0.4, "banish": 0.3, "everyone": 1, "census": 0.5}
        weights |= {"count": 2, "publish": 0.1} | self.options.get("calls", {})
        event, (one, other) = random.choices(list(weights), list(weights.values()))[0], random.sample(HALLS, 2)
        named = {"id": f"e{next(self.numbers)}", "name": random.choice(NAMES)}
        to, args = {
            "act": lambda: (any_path(), {"deed": self.any_deed()}),
            "both": lambda: ("/", {"from": one, "to": other, "deeds": [self.any_deed(), self.any_deed()]}),
            "travel": lambda: ("/", named | {"from": one, "to": random.choice(HALLS)}),
            "everyone": lambda: (one, {"deed": deed(named["id"], "touch")}),
            "census": lambda: (random.choice(["/", one]), {}),
            "count": lambda: (any_path(), {}),
            "publish": lambda: ("/", {"revision": next(self.numbers)}),
        }.get(event, lambda: (one, named))()
        return {"to": to, "event": event, "args": args}

    async def connected(self, serve):
        """Runs `serve` on one connection after another, until it returns true."""
        while self.is_watching:
            with contextlib.suppress(*wire.LOST):
                async with wire.Link(self.cluster, self.cluster.any_node()) as link:
                    if await serve(link):
                        return
            await asyncio.sleep(0.03)

    def new_call(self, client, seq, what):
        self.record["calls"].append(what | {"client": client, "seq": seq, "at": lab.now_ms(), "sent": now()})
        return self.record["calls"][-1]

    async def settle(self, link, calls, ack=0):
        """Sends those of the calls that have no outcome, again and again."""
        while waiting := {call["seq"]: call for call in calls if "reply" not in call}:
            link.send(b"".join(encoded(call, ack) for call in waiting.values()))
            began = now()
            while waiting:
                if now() - began > 8:
                    self.record["unanswered"].append((began, link.node, next(iter(waiting.values()))))
                    raise TimeoutError
                for reply in await link.read():
                    call = waiting.pop(reply.get("seq"), None)
                    if call and not reply.get("error", {}).get("retry"):
                        call |= {"reply": reply, "answered": now()}
            if any("reply" not in call for call in calls):
                await asyncio.sleep(0.03)
                if random.random() < 0.3:
                    raise EOFError

    async def play(self, client, acks):
        batch, seqs = [], itertools.count(1)

        async def serve(link):
            while True:
                await self.settle(link, batch, acks and batch and batch[0]["seq"] - 1)
                if not self.is_playing:
                    return True
                await asyncio.sleep(random.uniform(0, self.options["rest"]))
                batch[:] = [
                    self.new_call(client, next(seqs), self.any_call()) for _ in range(random.choice([1, 4, 12]))
                ]

        await self.connected(serve)

    async def once(self, call):
        async def serve(link):
            await self.settle(link, [call])
            return True

        await self.connected(serve)
        return call.get("reply", {})

    async def repeat(self):
        while self.is_playing:
            await asyncio.sleep(0.05)
            call = random.choice(self.record["calls"][-random.choice([100, 100_000]) :])
            if "reply" in call and call["event"] != "count":
                reply = await self.once({key: value for key, value in call.items() if key != "reply"})
                self.record["repeats"].append((call, reply, now()))

    async def visit(self):
        while self.is_playing:
            what = {"to": any_path(), "event": "loom.attend", "args": {}}
            reply = await self.once(self.new_call(f"v{next(self.numbers)}", 1, what))
            await asyncio.sleep(0.2)
            if "ok" in reply and random.random() < 0.5:
                what |= {"event": "loom.leave", "args": reply["ok"]}
                await self.once(self.new_call(f"v{next(self.numbers)}", 1, what))

    async def subscribe(self, path):
        log, place = [], []
        self.record["subscriptions"].append((path, log))

        async def serve(link):
            link.send(wire.subscribe(path, *place))
            while self.is_watching:
                for message in await link.read():
                    log.append(message | {"time": now()})
                    if message["op"] == "error":
                        if not message["error"]["retry"]:
                            place.clear()
                            await asyncio.sleep(0.5)
                        return
                    start = message["n"] + 1 if "n" in message else message["next"]
                    place[:] = [start, message["incarnation"] if "incarnation" in message else place[1]]

        await self.connected(serve)

    async def mirror(self, path):
        log, copy = [], {}
        self.record["mirrors"].append((path, log))

        def apply(changes):
            for keys, value in changes:
                *way, last = ["view", *keys]
                part = copy
                for key in way:
                    part = part[key]
                part[last] = value
                if value is None:
                    del part[last]
            return {it["who"]: it["n"] for it in (copy["view"], *copy["view"]["pawns"].values())}

        async def serve(link):
            changes, asked = [], [now()]
            link.send(wire.mirror(path, log[-1][0] if log else None))
            while self.is_watching:
                if now() - asked[-1] > 0.5:
                    asked.append(now())
                    link.send(wire.sync(len(asked) - 1))
                for message in await link.read():
                    if message["op"] == "error":
                        self.record["mirror_errors"].append(message["error"])
                        return
                    changes += message["changes"]
                    if message["stamp"]:
                        log.append((message["stamp"], apply(changes), asked[message["synced"]]))
                        changes = []

        await self.connected(serve)

    async def run(self):
        players = [self.play(f"c{n}", n % 2) for n in range(self.options["clients"])]
        watchers = [self.subscribe(path) for path in [*HALLS[:2] * 2, *(f"{hall}/pawn:a" for hall in HALLS)]]
        watching = asyncio.gather(*watchers, *map(self.mirror, HALLS[:3]))
        await asyncio.gather(*players, self.repeat(), self.visit())
        self.record["played"].append(now())
        await watching
