"""Drills of overload: clients of every manner keep seconds of work open at one shard, whose leader is then killed."""

import asyncio
import collections
import itertools
import random
import time

from . import timing
from .clients import WINDOW, Client, Link
from .crowds import Crowd, settle, until
from .verdict import percentile
from .wire import BROKEN, http

ROOMS = 3000  # In each flooded region, so that an audit is dear.
BEARABLE, DEEP = 2.5, 8  # Seconds of open work: half of that at which the bound on waits ends, and well beyond it.
KILL_AT, AWAY, SECONDS = 15, 4, 30
MAX_PAUSE = 60
GAIN = 2  # A manner that is served this many times as often as a heedful one has gained something.
HTTP_CALLERS = 8
VICTIM = "n0"


class Heedful(Link):
    """Stays at its node through any refusals, and comes back when `after_ms` says."""

    def __init__(self, flood, clients):
        super().__init__(flood.nodes, flood.recorder, clients, restless=False)
        self.flood, self.leaving = flood, False

    def _hear(self, reply):
        client = self.clients[reply["client"]]
        self._end_silence((client.name, reply["seq"]))
        if client.hear(reply, self.socket.node):
            self.flood.refused(reply)
            if not client.backing_off:
                client.backing_off = True
                self._retry(client, reply)

    def _retry(self, client, reply):
        self._resend_after(client, reply["error"].get("after_ms") or 50)

    def _resend_after(self, client, ms):
        socket = self.socket
        asyncio.get_running_loop().call_later(ms / 1000, lambda: self.socket is socket and self._resend(client))

    def _lose(self):
        """A node that fell silent or hung up would otherwise escape the limit on answers."""
        if not self.leaving and not (self.socket.node == VICTIM and self.opened < self.flood.killed):
            self.flood.drill.expect(f"a connection to {self.socket.node} at {time.time():.3f}", "alive", "lost")
        self.leaving = False


class Hasty(Heedful):
    def _retry(self, client, reply):
        self._resend_after(client, 1)


class Roaming(Heedful):
    def _retry(self, client, reply):
        self.leaving = True
        raise ConnectionError("it tries another node at each refusal")


class Pushy(Heedful):
    """Sends a new call right behind a refused one, as if it had crossed the refusal. That must be refused too."""

    pushed = None

    def _retry(self, client, reply):
        # Only a call's first copy will do: after a second, the call may already have arrived again.
        if len(client.open[reply["seq"]]["copies"]) > 1 or len(client.open) > WINDOW:
            return super()._retry(client, reply)
        event = client.begin(*self.flood.walk(random.choice(self.flood.calm)), self.socket.skew_ms)
        self.pushed = self.socket, client.seq, reply
        self._send(client, [event])

    def _hear(self, reply):
        super()._hear(reply)
        if self.pushed and self.pushed[:2] == (self.socket, reply["seq"]):
            refusal, self.pushed = self.pushed[2], None
            self.flood.pushes += 1
            self.flood.drill.expect(f"a retry is asked for by {reply}, behind {refusal}", True, _retryable(reply))
            super()._retry(self.clients[reply["client"]], refusal)


def _retryable(reply):
    return reply.get("error", {}).get("retry", False)


class Flood(Crowd):
    def __init__(self, drill, homes):
        super().__init__(drill)
        self.flooded = [f"f{index}" for index in range(homes)]
        self.calm = [name for name in self.nodes if name != VICTIM]  # Regions, named after their nodes.
        self.began, self.killed, self.pushes, self.pauses = 0, 0, 0, [0]
        self.burdened = {VICTIM}  # The nodes that have led the flooded shard.

    def walk(self, region):
        return f"/region:{region}/room:0/player:r0", "walk", {"x": 1, "y": 1}

    def toil(self):
        """Mostly audits. The others show in later replies if they are lost, doubled or out of order."""
        draw, region = random.random(), random.choice(self.flooded)
        if draw < 0.1:
            return f"/region:{region}", "grant", {"room": "1", "player": "r0", "gold": random.randint(0, 1)}
        return self.walk(random.choice(self.calm)) if draw < 0.12 else (f"/region:{region}", "audit", {})

    def refused(self, reply):
        if reply["error"]["code"] == "overloaded":
            pause = (reply["error"].get("after_ms") or 0) / 1000
            self.pauses.append(pause)
            limit = min(MAX_PAUSE, time.time() - self.began + 1)
            self.drill.expect(f"the pause of {reply} is within {limit:.1f} s", True, pause <= limit)

    def client(self, name, lie=0):
        acks, answered = len(self.clients) % 2 == 0, [] if lie else self.answered
        self.clients.append(Client(f"{name}.{len(self.clients)}", self.recorder, acks, answered, lie))
        return self.clients[-1]

    async def share(self, manner, end, *parts):
        """Plays each (client, event, window) until the end, all on one connection."""
        link = manner(self, [client for client, _, _ in parts])
        self.tasks.append(running := asyncio.create_task(link.run()))
        await asyncio.gather(*(self.feed(link, one, until(end, event), most, 0.05) for one, event, most in parts))
        running.cancel()

    async def over_http(self, client, events):
        """Waits for each answer for longer than a node may take."""
        for event in events:
            opened = client.begin(*event, 0)
            while client.open:
                node, since = random.choice(list(self.nodes)), time.time()
                try:
                    call = client.copy(opened, node)
                    status, reply, _ = await http(self.nodes[node], "/v1/call", call, timing.ANSWER_LIMIT + 1)
                except BROKEN:
                    reply = None
                if time.time() - since > 2:
                    self.recorder.note("silence", event=client.name, node=node, since=since, until=time.time())
                if reply and client.hear({"seq": client.seq, **reply, "status": status}, node):
                    self.refused(reply)
                await asyncio.sleep(((reply or {}).get("error", {}).get("after_ms") or 20) / 1000)

    async def build(self):
        """Returns the seconds that one of the flood's calls costs."""
        pins = {**dict.fromkeys(self.flooded, VICTIM), **{name: name for name in self.calm}}
        rules = [{"target": f"/region:{region}", "place": "pin", "node": node} for region, node in pins.items()]
        for rule in {"target": "room", "place": "with_owner"}, *rules:
            self.drill.expect("a rule", 200, (await self.drill.ask("/v1/rules", rule))[0])
        sizes = {region: ROOMS if region in self.flooded else 1 for region in pins}
        await self.within(60, *(self.play("builder", settle(region, rooms, 1)) for region, rooms in sizes.items()))
        for region, node in pins.items():
            self.drill.expect(f"the node of region {region}", node, await self.host(region))
        return min([await self.time_a_call() for _ in range(3)])  # A timing that is slowed would make too small a flood.

    async def time_a_call(self):
        began, calls = time.time(), [self.toil() for _ in range(1200)]
        await self.within(40, *(self.play("builder", calls[part::8]) for part in range(8)))
        return (time.time() - began) / len(calls)

    async def host(self, region):
        return (await self.drill.ask(f"/v1/where?context=/region:{region}", node=1))[1].get("node")

    async def kill_the_leader(self, end):
        loop, victim = asyncio.get_running_loop(), self.drill.nodes[0]

        def kill():
            self.killed = time.time()
            victim.stop()

        loop.call_later(KILL_AT, kill)
        loop.call_later(KILL_AT + AWAY, self.drill.cluster.start, victim)
        while time.time() < end or any(client.open for client in self.clients):
            self.burdened.add(await self.host(self.flooded[0]))
            await asyncio.sleep(0.2)

    async def expect_steady_leaders(self):
        await asyncio.sleep(KILL_AT - 1.5)
        failovers = (await self.drill.ask("/v1/failovers", node=1))[1]["failovers"]
        deposed = [one for one in failovers if one["why"] == "failure" and one["at"] > self.began * 1000]
        self.drill.expect("leaders that the flood deposed", [], deposed)

    async def pour(self, open_work):
        cost = await self.build()
        casts = [("heedful", Heedful, 0), ("hasty", Hasty, 0), ("roaming", Roaming, 0), ("pushy", Pushy, 0)]
        casts += [("backdated", Heedful, -300), ("postdated", Heedful, 300), ("sharing", None, 0)]
        each = max(2, round(open_work / cost / WINDOW / len(casts)))
        window = min(WINDOW, round(open_work / cost / each / len(casts)))
        self.drill.verdict.notes.append(f"{each * len(casts)} clients keep {window} calls of {cost * 1000:.1f} ms open")
        self.began = time.time()
        end, plays, sharing = self.began + SECONDS, [], []
        for (name, manner, lie), _ in itertools.product(casts, range(each)):
            part = self.client(name, lie), self.toil, window
            plays.append(self.share(manner, end, part)) if manner else sharing.append(part)
        plays += [self.over_http(self.client("http"), until(end, self.toil)) for _ in range(HTTP_CALLERS)]
        quiet = [("other shard", region) for region in self.calm]
        quiet += [("other home", self.flooded[0])] * 2 * (len(self.flooded) == 1)
        for name, region in quiet:
            alone, beside = ((self.client(name), lambda region=region: self.walk(region), 1) for _ in range(2))
            plays.append(self.share(Heedful, end, alone))
            sharing.append(beside)
        plays += [self.share(Heedful, end, *sharing), self.expect_steady_leaders(), self.kill_the_leader(end)]
        await self.within(SECONDS + 10 * open_work + 20, *plays)
        reads = [self.walk(region) for region in self.calm + self.flooded]
        reads += [(f"/region:{region}", "grant", {"room": "1", "player": "r0", "gold": 0}) for region in self.flooded]
        await self.within(40, self.play("survey", reads))
        self.judge_service(self.judge(lambda event: open_work <= BEARABLE or event.client.startswith("other")), end)

    def judge_service(self, events, end):
        expect, served, turned_away = self.drill.expect, collections.Counter(), collections.Counter()
        for event in events:
            name, region = event.client.split(".")[0], event.call["to"].split("/")[1].removeprefix("region:")
            refusals = [at for at, _, code, _ in event.errors if code == "overloaded"]
            served[name] += self.began + KILL_AT / 3 < event.done < end
            turned_away[name] += bool(refusals)
            if name.startswith("other"):
                # The shard of a node that takes the flood over shares its core from then on.
                unexcused = [at for at in refusals if region not in self.burdened or at < self.killed]
                expect(f"times at which {event} was turned away", [], unexcused)
        expect("calls were turned away, and others sent behind them", True, turned_away["heedful"] > 0 < self.pushes)
        for name in "hasty", "backdated", "postdated":
            expect(f"{name} clients gain nothing, in {dict(served)}", True, served[name] <= GAIN * served["heedful"])
        pace = sum(served[name] for name in served if not name.startswith("other")) / (SECONDS - KILL_AT / 3)
        self.drill.verdict.notes += [
            f"{pace:.0f} of the flood's calls were served a second; turned away: {dict(+turned_away)}",
            f"after_ms: p50 {percentile(self.pauses, 0.5):.2f} s, longest {max(self.pauses):.2f} s",
            f"{self.pushes} calls were sent behind a refusal; the leader was killed at {self.killed:.3f}",
        ]


async def a_home_is_flooded(drill):
    """Calls for one home are turned away, and none for another. Nobody waits for over 10 s."""
    await drill.cluster.found(5)
    await Flood(drill, 1).pour(BEARABLE)


async def a_shard_is_flooded(drill):
    """The same, where no home has a second of work, but their shard has."""
    await drill.cluster.found(5)
    await Flood(drill, 4).pour(BEARABLE)


async def a_home_is_drowned(drill):
    """So much is open that only the other homes' waits are bounded. All else that is promised still holds."""
    await drill.cluster.found(5)
    await Flood(drill, 1).pour(DEEP)


DRILLS = [a_home_is_flooded, a_shard_is_flooded, a_home_is_drowned]
