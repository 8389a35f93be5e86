"""Mirrors some rooms during play, and holds every update against the model at that update's stamp."""

import asyncio
import bisect
import collections
import itertools
import json
import random
import time
import zlib

from . import timing
from .model import READ, Model
from .traffic import owner_of
from .verdict import Verdict
from .wire import BROKEN, Socket

SHOWN = {"exists", "position", "purse", "ledger", "tax", "till"}  # The model's names for what is in a view.
LIVE = 1  # Seconds within which an update follows a reply, while no node has failed.


def digest(view):
    return zlib.crc32(json.dumps(view, sort_keys=True).encode())


class Mirror:
    """One room's copy, which outlives its connections."""

    def __init__(self, room):
        self.room, self.view, self.stamp = room, None, None

    def ask(self, socket, number):
        self.asked, self.changes, self.syncs, self.first = time.time(), [], [], True
        resume = {"from": self.stamp} if self.stamp and random.random() < 0.8 else {}
        socket.send({"op": "mirror", "id": number, "context": self.room, **resume})

    def sync(self, socket, number):
        self.syncs.append(time.time())
        socket.send({"op": "sync", "id": number, "n": len(self.syncs)})

    def hear(self, message):
        """Returns what to record, once an update is whole."""
        self.changes += message["changes"]
        if "stamp" not in message:
            return None
        for keys, *value in self.changes:
            if not keys:
                self.view = value[0]
                continue
            owner = self.view
            for key in keys[:-1]:
                owner = owner[key]
            if value:
                owner[keys[-1]] = value[0]
            else:
                owner.pop(keys[-1], None)
        # The update must reflect every event that was answered before this time.
        covers = self.syncs[message["synced"] - 1] if message.get("synced") else self.asked if self.first else 0
        self.changes, self.stamp, self.first = [], message["stamp"], False
        return dict(room=self.room, asked=self.asked, covers=covers, stamp=self.stamp, digest=digest(self.view))


async def watch(name, rooms, addresses, recorder, restless):
    """Keeps a mirror of each room, and resumes at another node when it must or fancies."""
    mirrors, loop = [Mirror(room) for room in rooms], asyncio.get_running_loop()
    while True:
        try:
            socket = await Socket.open(random.choice(addresses))
        except BROKEN:
            await asyncio.sleep(0.02)
            continue
        if restless:
            loop.call_later(random.uniform(1, 8), socket.close)
        for number, mirror in enumerate(mirrors, 1):
            mirror.ask(socket, number)
        try:
            while True:
                for message in await socket.receive():
                    where = {"watcher": name, "node": socket.node, "at": time.time()}
                    if message["op"] == "error":
                        recorder.note("mirror", **where, error=message["error"])
                        raise ConnectionError("the mirror has ended")
                    if update := mirrors[message["id"] - 1].hear(message):
                        recorder.note("mirror", **where, **update)
                    if random.random() < 0.05:
                        number = random.randrange(len(mirrors)) + 1
                        mirrors[number - 1].sync(socket, number)
        except BROKEN:
            socket.close()
        await asyncio.sleep(random.uniform(0, 3) if restless else 0.02)


def _view(room):
    trade = ["seller", "buyer", "item", "count", "price"]
    players = {
        path.rsplit(":", 1)[1]: {
            "position": [player.x, player.y, player.steps],
            "gold": player.gold,
            "items": {item: count for item, count in player.items.items() if count},
        }
        for path, player in room.children.items()
    }
    ledger = {str(entry["entry"]): [entry[field] for field in trade] for entry in room.ledger[-64:]}
    return {"tax": room.tax, "till": room.till, "ledger": ledger, "players": players}


def check(record, serial):
    exact, fresh = Verdict("mirrors are exact"), Verdict("mirrors are fresh and go forward")
    updates = [line for line in record["mirror"] if "stamp" in line]
    for line in record["mirror"]:
        if "error" in line:
            fresh.expect(line["error"].get("retry"), lambda: f"{line}")

    model, changes, digests, done = Model(), collections.defaultdict(list), {}, 0
    for update in [*sorted(updates, key=lambda update: update["stamp"]), None]:
        while done < len(serial) and (update is None or serial[done].stamp <= update["stamp"]):
            model.run(serial[done].call)
            changed = [path for (field, path), mode in model.uses.items() if mode != READ and field in SHOWN]
            for room in {owner_of(path) if "/player:" in path else path for path in changed}:
                changes[room].append(serial[done])
                digests.pop(room, None)
            done += 1
        if update:
            room = update["room"]
            if room not in digests:
                digests[room] = room in model.contexts and digest(_view(model.contexts[room]))
            exact.expect(update["digest"] == digests[room], lambda: f"{update}")

    live, streams = Verdict("mirrors are live"), collections.defaultdict(list)
    for update in updates:
        streams[update["watcher"], update["room"]].append(update)
    for (_, room), stream in streams.items():
        _check_fresh(fresh, stream, changes[room])
    longest = max(_check_live(live, record, stream, changes[room]) for (_, room), stream in streams.items())
    live.notes.append(f"longest delay: {longest:.2f} s")
    return [exact, fresh, live]


def _check_fresh(verdict, stream, changes):
    changes = sorted(changes, key=lambda event: event.done)
    times, highest = [event.done for event in changes], ["", *itertools.accumulate((e.stamp for e in changes), max)]
    last = ""
    for update in stream:
        least = max(last, highest[bisect.bisect_left(times, update["covers"])])
        verdict.expect(update["stamp"] >= least, lambda: f"{update} is below {least}")
        last = update["stamp"]


def _check_live(verdict, record, stream, changes):
    """Returns the longest delay. One that spans a change of node is counted from the new `mirror`."""
    stamps, longest = [update["stamp"] for update in stream], 0
    for event in changes:
        index = bisect.bisect_left(stamps, event.stamp)
        if index == len(stream):
            verdict.expect(False, lambda: f"{event} is not in {stream[-1]}")
            continue
        update = stream[index]
        delay = update["at"] - max(event.done, update["asked"])
        is_first = index == 0 or stream[index - 1]["asked"] != update["asked"]
        excused = delay > LIVE and (is_first or timing.faults_during(record, event.done, update["at"]))
        verdict.expect(delay <= (timing.WAIT_LIMIT if excused else LIVE), lambda: f"{update} after {event}")
        longest = max(longest, delay)
    return longest
