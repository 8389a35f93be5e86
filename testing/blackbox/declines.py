"""Overloads one region of an empty Emberfall cluster, gives up declined calls, and checks that none was applied.

    python3 -m testing.blackbox.declines record FOLDER --cluster HOST:PORT,...
    python3 -m testing.blackbox.declines check FOLDER

Each client has a socket and a player of its own. It sends audits, which are dear with so many rooms, and grants,
which return their player's balance. So a grant that was lost, doubled, or applied after it was given up shows in the
next balance.
"""

import argparse
import asyncio
import collections
import pathlib
import random
import sys
import time

from . import record, timing
from .clients import Caller, Client
from .operator import Operator
from .play import SETTLING, name_nodes, stop
from .verdict import Verdict
from .wire import BROKEN, Socket, http

REGION, ROOM = "/region:full", "/region:full/room:0"
ROOMS, PLAYERS, TREASURY = 6000, 800, 4_000_000_000
BURST = 4
LATE = 12  # Seconds that a call which was given up gets, to be applied after all.


class Player:
    """Sends a few events, and waits for a reply to every copy before it sends anything more."""

    def __init__(self, index, nodes, recorder):
        self.name, self.nodes, self.recorder = f"p{index}", nodes, recorder
        self.keeps_windows = index % 4 != 0
        self.seq, self.open, self.window, self.socket = 0, {}, 1, None

    def begin(self, to, event, args):
        self.seq += 1
        at = int(time.time() * 1000)
        call = {"client": self.name, "seq": self.seq, "at": at, "to": to, "event": event, "args": args}
        self.open[self.seq] = {"call": call, "copies": [], "declined": [], "keeps_windows": self.keeps_windows}

    def finish(self, seq, reply):
        self.recorder.note("event", **self.open.pop(seq), reply=reply, done=time.time())

    async def play(self, end):
        while time.time() < end:
            for _ in range(random.randint(1, min(BURST, self.window) if self.keeps_windows else BURST)):
                if random.random() < 0.5:
                    self.begin(REGION, "audit", {})
                else:
                    self.begin(REGION, "grant", {"room": "0", "player": self.name, "gold": self.seq + 1})
            await self.settle(may_give_up=True)
        await asyncio.sleep(end + LATE - time.time())
        self.begin(f"{ROOM}/player:{self.name}", "inspect", {})
        await self.settle(may_give_up=False)

    async def settle(self, may_give_up):
        while self.open:
            try:
                self.socket = self.socket or await Socket.open(random.choice(list(self.nodes.values())))
                pause = await self._exchange()
            except BROKEN:
                self.leave()
                pause = 0.05
            for seq, event in list(self.open.items()):
                if not may_give_up or len(event["declined"]) != len(event["copies"]) or random.random() < 0.3:
                    break
                if event["copies"]:
                    self.finish(seq, {"given_up": True})
            await asyncio.sleep(pause)

    def leave(self):
        if self.socket:
            self.socket.close()
            self.socket = None

    async def _exchange(self):
        """Returns how long the node asks it to pause."""
        awaited = list(self.open)[: min(self.window, 256) if self.keeps_windows else BURST]
        since, pause, unavailable = time.time(), 0, False
        for seq in awaited:
            self.open[seq]["copies"].append([since, self.socket.node])
        self.socket.send([{"op": "call", **self.open[seq]["call"], "ack": awaited[0] - 1} for seq in awaited])
        try:
            while awaited:
                for reply in await asyncio.wait_for(self.socket.receive(), timing.WAIT_LIMIT):
                    self.window = reply.get("window", self.window)
                    seq, error = reply["seq"], reply.get("error", {})
                    if seq in awaited:
                        awaited.remove(seq)
                    if seq in self.open and not error.get("retry"):
                        self.finish(seq, reply)
                    elif seq in self.open:
                        pause = max(pause, (error.get("after_ms") or 50) / 1000)
                        unavailable |= error["code"] == "unavailable"
                        if error.get("taken") is False:
                            self.open[seq]["declined"].append(time.time())
        finally:
            if self.keeps_windows and self.socket.heard - since > 2:
                where = {"event": self.name, "node": self.socket.node}
                self.recorder.note("silence", **where, since=since, until=self.socket.heard)
        if unavailable or random.random() < 0.02:
            self.leave()
        return pause


async def build(nodes, folder):
    caller = Caller(nodes, Client("founder", record.Recorder(folder, "set-up"), True, []))
    await http(next(iter(nodes.values())), "/v1/rules", {"target": "room", "place": "with_owner"}, 10)
    await caller.call("/", "open_region", {"region": "full", "treasury": TREASURY})
    events = [(REGION, "open_room", {"room": str(room)}) for room in range(ROOMS)]
    events += [(ROOM, "spawn", {"player": f"p{player}", "gold": 0, "items": {}}) for player in range(PLAYERS)]
    builder = Player(1, nodes, caller.client.recorder)
    builder.name = "builder"
    for event in events:
        builder.begin(*event)
    await builder.settle(may_give_up=False)
    builder.leave()


async def play(options):
    nodes = await name_nodes(options.cluster.split(","))
    await build(nodes, options.record)
    recorder, end = record.Recorder(options.record, "players"), time.time() + options.seconds
    recorder.note("run", start=time.time(), end=end)
    print(f"playing until {end:.0f}", flush=True)
    moving = asyncio.gather(Operator(nodes, recorder, [REGION]).keep_moving(10))
    players = [Player(index, nodes, recorder) for index in range(PLAYERS)]
    tasks = [asyncio.create_task(player.play(end)) for player in players]
    finished, _ = await asyncio.wait(tasks, timeout=options.seconds + LATE + SETTLING)
    await stop(moving)
    for task in finished:
        task.result()
    for player in players:
        for seq in list(player.open):
            player.finish(seq, {})


def check(lines):
    events = [event for event in lines["event"] if event["call"]["client"] not in ("founder", "builder")]
    gold, given_up = collections.Counter(), collections.Counter()
    applied, waits = Verdict("what was given up is never applied"), Verdict("an outcome or a decline within 10 s")
    for event in sorted(events, key=lambda event: event["call"]["seq"]):
        client, name, reply = event["call"]["client"], event["call"]["event"], event["reply"]
        if "given_up" in reply:
            given_up[name] += 1
            continue
        if name == "grant":
            gold[client] += event["call"]["args"]["gold"]
        expected = {"players": PLAYERS, "gold": TREASURY} if name == "audit" else {"gold": gold[client]}
        applied.expect(expected.items() <= reply.get("ok", {}).items(), lambda: f"{event}, not {expected}"[-600:])
    closed = sum(event["call"]["event"] == "inspect" for event in events)
    applied.expect(closed == PLAYERS and given_up["grant"], lambda: f"{closed} closing reads; given up: {given_up}")
    applied.notes.append(f"given up: {dict(given_up)}; sent again after a decline: {_came_again(events):,}")

    longest = 0
    for event in events:
        if event["keeps_windows"] and event["copies"]:
            since, until = event["copies"][0][0], min([event["done"], *event["declined"]])
            for fault in lines["fault"]:
                if len(fault["nodes"]) > timing.TOLERANCE and fault["since"] < until:
                    since = max(since, fault["until"] + fault["slack"])
            longest = max(longest, until - since)
            waits.expect(until - since <= timing.WAIT_LIMIT, lambda: f"{until - since:.1f} s: {event}"[:600])
    waits.notes.append(f"longest: {longest:.2f} s")
    answers = timing.answers(lines, [])
    answers.examined = sum(len(event["copies"]) for event in events if event["keeps_windows"])
    return [applied, waits, answers]


def _came_again(events):
    return sum(bool(event["declined"]) and "ok" in event["reply"] for event in events)


def main():
    parser = argparse.ArgumentParser(prog="python3 -m testing.blackbox.declines", description=__doc__)
    parser.add_argument("command", choices=["record", "check"])
    parser.add_argument("record", type=pathlib.Path)
    parser.add_argument("--cluster", help="HOST:PORT,... of every node of a founded, insecure and empty cluster")
    parser.add_argument("--seconds", type=float, default=200)
    options = parser.parse_args()
    if options.command == "record":
        options.record.mkdir(parents=True)
        return asyncio.run(play(options))
    verdicts = check(record.load(options.record))
    print(*verdicts, sep="\n")
    sys.exit(any(verdict.breaches for verdict in verdicts))


if __name__ == "__main__":
    main()
