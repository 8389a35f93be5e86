"""Plays the caravan (testing/apps/src/caravan.rs) on secure nodes, for the promises that Emberfall never reaches.

Riders keep changing owner while letters, which are follow-ups, are sent to their present and former addresses, and
subscribers follow them. Callers who share a name use the same ids, and a player keeps meeting its bound on records.
"""

import asyncio
import itertools
import random
import time
import urllib.parse

from .clients import Client, Link, repeat_answered
from .operator import Operator
from .play import SETTLING, stop
from .record import Recorder
from .wire import BROKEN, Socket, http, securing

PLAYER_RECORDS_MIB = 1  # The nodes must be started with this `--player-records-mib`.
HOARDED_BYTES = 20_000
AT_THE_BOUND = 4  # Seconds for which the hoarder must be refused before it acknowledges.
CAMPS = [f"/camp:{camp}" for camp in range(6)]
TROUPES = 6
BARD = "/camp:0/wagon:stage/rider:bard"  # It never changes owner, though its camp moves between nodes.
MAYFLY = "/camp:brief/wagon:brief/rider:mayfly"  # Its camp is deleted and made again.
NOBODY = "/camp:1/wagon:none/rider:nobody"
NAMESAKES = [("ada", "player"), ("ada", "server"), ("ada", "operator"), ("bob", "player")]


def joining(path):
    return "/", "join", dict(segment.split(":") for segment in path[1:].split("/"))


class Scoped:
    """A recorder that tells apart clients of one name, by putting their token's subject and role before it."""

    def __init__(self, recorder, scope):
        self.recorder, self.scope = recorder, scope

    def note(self, kind, **fields):
        if "call" in fields:
            fields["call"] = {**fields["call"], "client": f"{self.scope}/{fields['call']['client']}"}
        if "client" in fields:
            fields["client"] = f"{self.scope}/{fields['client']}"
        self.recorder.note(kind, **fields)


class Sequential(Client):
    """Has one event open at a time, and waits for its reply."""

    async def call(self, link, *event):
        self.reply = asyncio.get_running_loop().create_future()
        while not link.socket or self.backing_off:
            await asyncio.sleep(0.02)
        link.submit(self, iter([event]), 1)
        return await self.reply

    def hear(self, reply, node):
        was_open = reply["seq"] in self.open
        retry = super().hear(reply, node)
        if was_open and not retry and not self.reply.done():
            self.reply.set_result(reply)
        return retry


class Caravan:
    def __init__(self, options, nodes):
        self.options, self.nodes, self.recorder = options, nodes, Recorder(options.record, "caravan")
        self.operator = Operator(nodes, self.recorder, CAMPS)
        self.addresses = {}  # Each rider's, oldest first, as far as replies have confirmed them.
        self.numbers, self.clients, self.background, self.answered = itertools.count(1), [], [], []
        self.end = float("inf")

    def playing(self):
        return time.time() < self.end

    def connect(self, client, nodes=None):
        self.clients.append(client)
        link = Link(nodes or self.nodes, client.recorder, [client], restless=len(self.clients) % 3 == 0)
        self.background.append(asyncio.create_task(link.run()))
        return link

    def caller(self, name):
        client = Sequential(name, self.recorder, len(self.clients) % 2 == 0, self.answered)
        link = self.connect(client)
        return lambda *event: client.call(link, *event)

    def nodes_for(self, subject, role):
        secure = securing(self.options, subject, role)
        return {name: secure(address) for name, address in self.nodes.items()}

    async def pipeline(self, link, client, part, rate):
        while self.playing():
            burst = random.choice([1, 1, 2, 5])
            link.submit(client, part, burst)
            await asyncio.sleep(random.expovariate(rate / burst))

    async def lead_troupe(self, riders, wagons):
        """Nobody else moves these, so it always knows where they are. `wagons` maps each to its camp."""
        call, seats = self.caller(f"leader.{riders[0]}"), {rider: next(iter(wagons)) for rider in riders}
        while self.playing():
            await asyncio.sleep(random.expovariate(2))
            rider = random.choice(riders)
            wagon = seats[rider]
            if random.random() < 0.3:
                to = random.choice([camp for camp in CAMPS if camp != wagons[wagon]])
                await call("/", "drive", {"wagon": wagon, "from": wagons[wagon], "to": to})
                wagons[wagon] = to
            else:
                seats[rider] = next(other for other in wagons if other != wagon)
                source, target = (f"{wagons[name]}/wagon:{name}" for name in (wagon, seats[rider]))
                await call("/", "hop", {"rider": rider, "from": source, "to": target})
            for rider, wagon in seats.items():
                if (address := f"{wagons[wagon]}/wagon:{wagon}/rider:{rider}") != self.addresses[rider][-1]:
                    self.addresses[rider].append(address)

    async def live_briefly(self):
        call = self.caller("reaper")
        while self.playing():
            await asyncio.sleep(random.expovariate(1))
            await call("/", "strike", {"camp": "brief"})
            await call(*joining(MAYFLY))

    def letters(self):
        while True:
            sender, receiver = (self.addresses[random.choice(list(self.addresses))] for _ in range(2))
            to = random.choice(receiver[-3:]) if random.random() < 0.98 else NOBODY
            fallback = random.choice(["TakeBack", "TakeBack", "Fail", "Nothing"])
            letter = {"to": to, "count": random.randint(1, 3), "fallback": fallback}
            for _ in range(random.randint(1, 3)):
                # Ids are ten apart, which leaves room for those that follow the first.
                yield sender[-1], "write", {**letter, "first": next(self.numbers) * 10}
            if "sleeper" in to:
                yield receiver[-1], "rest", {"asleep": random.random() < 0.3}

    def songs(self, singer=None):
        while True:
            to = singer or random.choice([addresses[-1] for addresses in self.addresses.values()] + [MAYFLY] * 4)
            yield to, "sing", {"verse": next(self.numbers), "bytes": 0}

    async def follow(self, addresses):
        """Subscribes to a rider where it is, resumes at any node until that subscription ends, and begins again."""
        while self.playing():
            line = {"context": addresses[-1], "asked": time.time(), "outputs": [], "gaps": 0, "error": None}
            request = {"op": "subscribe", "context": line["context"]}
            while not line["error"] and time.time() < self.end + 12:
                try:
                    await self._read_subscription(request, line)
                except BROKEN:
                    await asyncio.sleep(random.choice([0.02, 0.02, 2]))
            self.recorder.note("subscription", **line, until=time.time())
            await asyncio.sleep(0.02)

    async def _read_subscription(self, request, line):
        socket = await Socket.open(random.choice(list(self.nodes.values())))
        asyncio.get_running_loop().call_later(random.uniform(0.2, 5), socket.close)
        socket.send(request)
        try:
            while True:
                for message in await socket.receive():
                    if message["op"] == "subscribed" and "next" not in line:
                        line.update(next=message["next"], confirmed=time.time())
                        request.update({"from": message["next"], "incarnation": message.get("incarnation", 0)})
                    elif message["op"] == "output":
                        line["outputs"].append([message["n"], message["stamp"], message["data"]])
                        request["from"] = message["n"] + 1
                    elif message["op"] == "gap":
                        line["gaps"] += 1
                        request["from"] = message["next"]
                    elif message["op"] == "error" and message["error"].get("retry"):
                        raise ConnectionError("this node refuses")
                    elif message["op"] == "error":
                        line.update(error=message["error"], ended=message.get("ended", False))
                        return
        finally:
            socket.close()

    async def hoard(self):
        """A player collects large results until it is refused, repeats some calls, and then acknowledges them all."""
        nodes, kept, ack = list(self.nodes_for("hoarder", "player").values()), [], {}

        async def post(call):
            try:
                return (await http(random.choice(nodes), "/v1/call", {**call, **ack}, 1.5))[1]
            except BROKEN:
                return {"error": {"code": "unavailable", "retry": True}}

        async def settle(call, patience=float("inf")):
            """The final reply, or None if `overloaded` still comes this long after it first did."""
            deadline = float("inf")
            while (error := (reply := await post(call)).get("error", {})).get("retry"):
                if error["code"] == "overloaded" and time.time() > deadline:
                    return None
                if error["code"] == "overloaded":
                    deadline = min(deadline, time.time() + patience)
                await asyncio.sleep(0.1)
            return {key: reply.get(key) for key in ("stamp", "ok", "error")}

        for seq in itertools.count(1):
            if not self.playing():
                return
            call = {"client": "hoarder", "seq": seq, "at": int(time.time() * 1000), "to": BARD, "event": "sing"}
            call["args"] = {"verse": seq, "bytes": HOARDED_BYTES}
            reply = await settle(call, AT_THE_BOUND) if len(kept) < 100 else None
            if not reply:
                same = [await settle(old, AT_THE_BOUND) == first for old, first in kept[::10]]
                count, kept, ack = len(kept), [], {"ack": seq - 1}
                reply = await settle(call, AT_THE_BOUND)
                self.recorder.note("hoard", at=time.time(), results=count, retries=same, freed=bool(reply))
                reply = reply or await settle(call)
            kept.append((call, reply))

    async def dead_letters(self):
        """All of them, or None if a page of the list was not whole."""
        found, query = [], {"limit": 1000}
        while True:
            page = await self.operator.ask(f"/v1/dead-letters?{urllib.parse.urlencode(query)}", timeout=3)
            if not page or page["missing_shards"]:
                return None
            found += page["dead_letters"]
            if not page["next"]:
                return found
            query["after"] = page["next"]

    async def retry_dead_letters(self):
        """Gives each order twice at once, which must do no more than giving it once."""
        while self.playing():
            await asyncio.sleep(1)
            letters = [letter for letter in await self.dead_letters() or [] if letter["code"] == "asleep"]
            for letter in random.sample(letters, min(len(letters), 5)):
                order = {"ids": [other["id"] for other in letters if other["sender"] == letter["sender"]][:100]}
                await asyncio.gather(*(self.operator.ask("/v1/dead-letters/retry", order) for _ in range(2)))

    async def read_what_is_left(self, call):
        """Reads until nothing changes any more, since follow-ups may still be on their way."""
        last, deadline = None, time.time() + SETTLING
        while time.time() < deadline:
            diaries = {}
            for rider, addresses in self.addresses.items():
                diary = (await call(addresses[-1], "diary", {}))["ok"]
                diaries[rider] = {"received": diary["received"], "returned": diary["returned"]}
            letters, status = await self.dead_letters(), await self.operator.ask("/v1/status")
            if letters is None or not status:
                continue
            closing = {"diaries": diaries, "dead_letters": letters, "counted": status["dead_letters"]}
            if closing == last:
                return self.recorder.note("closing", **closing)
            last = closing
            await asyncio.sleep(3)
        raise SystemExit("BROKEN: the follow-ups did not come to rest, or the dead letters could not be listed")

    async def conduct(self, disturb):
        call, troupes = self.caller("checker"), []
        for path in [BARD, MAYFLY] + [f"{camp}/wagon:spare/rider:spare" for camp in CAMPS]:
            await call(*joining(path))
        for troupe in range(TROUPES):
            riders = [f"{name}{troupe}" for name in ("ann", "ben", "cy", "sleeper")]
            wagons = {f"{name}{troupe}": random.choice(CAMPS) for name in "ab"}
            await call(*joining(f"{wagons[f'b{troupe}']}/wagon:b{troupe}/rider:driver{troupe}"))
            for rider in riders:
                self.addresses[rider] = [f"{wagons[f'a{troupe}']}/wagon:a{troupe}/rider:{rider}"]
                await call(*joining(self.addresses[rider][0]))
            troupes.append(self.lead_troupe(riders, wagons))

        work = [*troupes, self.live_briefly(), self.hoard(), self.retry_dead_letters(), self.follow([MAYFLY])]
        work += [self.follow(addresses) for addresses in self.addresses.values()]
        repeating = [repeat_answered(list(self.nodes.values()), self.recorder, self.answered)]
        for number, (part, rate) in enumerate([(self.letters, 15), (self.songs, 60)] * 4):
            client = Client(f"c{number}", self.recorder, number < 4, self.answered)
            work.append(self.pipeline(self.connect(client), client, part(), rate))
        for number, (subject, role) in enumerate(NAMESAKES):
            nodes = self.nodes_for(subject, role)
            client = Client("namesake", Scoped(self.recorder, f"{subject}/{role}"), number % 2 == 0, [])
            work.append(self.pipeline(self.connect(client, nodes), client, self.songs(BARD), 5))
            repeating.append(repeat_answered(list(nodes.values()), client.recorder, client.answered))

        start, self.end = time.time(), time.time() + self.options.seconds
        self.recorder.note("run", start=start, end=self.end, nodes=list(self.nodes), caravan=True)
        print(f"playing from {start:.0f} until {self.end:.0f}", flush=True)
        moving = asyncio.gather(self.operator.keep_moving(self.options.move_every))
        watching = asyncio.gather(self.operator.watch_status(), *repeating, *self.background)
        await asyncio.wait_for(
            asyncio.gather(*work, *([disturb(self.recorder, self.end)] if disturb else [])),
            self.options.seconds + 3 * SETTLING,
        )
        await stop(moving)
        await self.read_what_is_left(call)
        await stop(watching)
        for client in self.clients:
            client.give_up()


def play(options, nodes, disturb=None):
    """`nodes` maps names to the addresses that an operator dials. `disturb(recorder, end)` is run beside the load."""
    random.seed(options.seed)
    asyncio.run(Caravan(options, nodes).conduct(disturb))
