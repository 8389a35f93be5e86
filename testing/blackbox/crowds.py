"""Drills that need a crowd. Each is recorded, and checked like a run, but for bystanders, moves and outputs."""

import asyncio
import itertools
import pathlib
import random
import signal
import time
from subprocess import PIPE

from . import record, safety, timing, traffic
from .clients import WINDOW, Client, Link, repeat_answered
from .model import Model
from .verdict import Event, outcome, percentile
from .wire import with_id

ROOM = "/region:0/room:0"
OPEN_WORK = 2  # Seconds of work that the liars keep open: well under the 5 s at which the bound on waits ends.
CHECKPOINT = 70  # Seconds after which every write is in the page store.
SCRUB = 32 * 1024  # Bytes a second.


class Crowd:
    def __init__(self, drill):
        self.drill, self.answered, self.clients, self.tasks = drill, [], [], []
        self.nodes = {node.name: node.address for node in drill.cluster.running()}
        self.folder = drill.cluster.options.record / drill.verdict.name.replace(" ", "-")
        self.folder.mkdir()
        self.recorder = record.Recorder(self.folder, "crowd")
        self.recorder.note("run", start=time.time(), rooms=[], shared=False)
        self.tasks.append(asyncio.create_task(repeat_answered(list(self.nodes.values()), self.recorder, self.answered)))

    async def play(self, name, events, window=WINDOW, pause=0.002, lie=0):
        """One client sends these, and returns when all are answered. Its `at` is `lie` seconds off."""
        client = Client(f"{name}.{len(self.clients)}", self.recorder, False, self.answered if not lie else [], lie)
        link = Link(self.nodes, self.recorder, [client], restless=False)
        self.clients.append(client)
        running = asyncio.create_task(link.run())
        self.tasks.append(running)
        await self.feed(link, client, iter(events), window, pause)
        running.cancel()

    async def feed(self, link, client, events, window, pause):
        more = True
        while more or client.open:
            if more and link.socket and not client.backing_off and len(client.open) < window:
                batch = list(itertools.islice(events, window - len(client.open)))
                more = bool(batch)
                if more:
                    link.submit(client, iter(batch), len(batch))
            await asyncio.sleep(pause)

    async def within(self, seconds, *plays):
        try:
            await asyncio.wait_for(asyncio.gather(*plays), seconds)
        except asyncio.TimeoutError:
            self.drill.expect(f"done within {seconds} s", True, False)

    def judge(self, bounded=lambda event: True):
        """Ends the play, checks it, and returns its events in stamp order. `bounded` says whose waits are promised."""
        for task in self.tasks:
            task.cancel()
        for client in self.clients:
            client.give_up()
        lines, verdict = record.load(self.folder), self.drill.verdict
        events = sorted(map(Event, lines["event"]), key=lambda event: (event.sent, event.seq))
        serial = sorted((event for event in events if event.stamp), key=lambda event: event.stamp)
        checks = [safety.replay(lines, serial), safety.one_order(serial), safety.outcomes(lines, events)]
        checks += [safety.retries(lines, events), timing.answers(lines, events)]
        checks.append(timing.waits(lines, list(filter(bounded, events))))
        for check in checks:
            verdict.examined += check.examined
            verdict.breaches += [f"{check.name}: {breach}" for breach in check.breaches]
        for name in dict.fromkeys(event.client.split(".")[0] for event in events):
            waits = [event.done - event.sent for event in events if event.client.startswith(f"{name}.")]
            verdict.notes.append(
                f"{name}: {len(waits):,} events, p50 {percentile(waits, 0.5):.2f} s, longest {max(waits):.2f} s"
            )
        return serial


def settle(region, rooms, players):
    """Opens a region and fills it. Each step needs the one before, and is sent without waiting for it."""
    yield "/", "open_region", {"region": region, "treasury": 1000}
    for room in range(rooms):
        yield f"/region:{region}", "open_room", {"room": str(room)}
        for player in range(players):
            yield traffic.spawn(f"/region:{region}/room:{room}", f"r{player}")


def until(end, event):
    while time.time() < end:
        yield event()


async def a_land_rush(drill):
    """New regions and rooms are placed as they are created, while they are filled, and while machines fail."""
    await drill.cluster.found(7)
    for kind in "region", "room":
        drill.expect("a rule", 200, (await drill.ask("/v1/rules", {"target": kind, "place": "apart"}))[0])
    crowd, survey = Crowd(drill), [("/", "audit", {})]

    def pioneer(region):
        yield from settle(region, 4, 12)
        yield "/", "travel", {"player": "r11", "from": f"/region:{region}/room:0", "to": f"/region:{region}/room:1"}
        yield f"/region:{region}", "set_tax", {"percent": 9}
        for room in range(4):
            yield from (traffic.in_room(f"/region:{region}/room:{room}", "r4") for _ in range(5))
            survey.append((f"/region:{region}/room:{room}", "look", {}))

    async def fail(what, delay):
        root = (await drill.ask("/v1/where?context=/"))[1]["node"]
        victims = sorted(drill.cluster.running(), key=lambda node: (node.name != root, random.random()))
        victims = victims[:1] if what == "pause" else victims[:2] if what == "wipe" else victims[1:3]
        await asyncio.sleep(delay)
        for node in victims:
            node.process.send_signal(signal.SIGSTOP if what == "pause" else signal.SIGKILL)
        await asyncio.sleep(2)
        if what == "pause":
            victims[0].process.send_signal(signal.SIGCONT)
        else:
            drill.restart(victims, *(["data"] if what == "wipe" else []))

    for wave, (delay, what) in enumerate(itertools.product([0.03, 0.15], ["kill", "wipe", "pause"])):
        await crowd.within(40, fail(what, delay), *(crowd.play("pioneer", pioneer(f"{wave}-{n}")) for n in range(40)))
        drill.expect("whole again", True, await drill.cluster.await_status(lambda status: status["tolerates"] == 2))
    await crowd.within(40, crowd.play("survey", survey))
    crowd.judge()


async def liars_jump_the_queue(drill):
    """Clients with a false `at` keep a shard full. Nobody waits for over 10 s, at their home or at another."""
    await drill.cluster.found(5)
    crowd, audit = Crowd(drill), ("/region:0", "audit", {})
    for rule in {"target": "room", "place": "with_owner"}, {"target": "/region:0", "place": "pin", "node": "n0"}:
        drill.expect("a rule", 200, (await drill.ask("/v1/rules", rule))[0])
    await crowd.within(40, crowd.play("builder", settle("0", 3000, 1)))
    began = time.time()
    await crowd.within(40, crowd.play("builder", [audit] * 320))
    liars = max(2, round(OPEN_WORK / ((time.time() - began) / 320) / WINDOW))
    drill.verdict.notes.append(f"{liars} liars with {WINDOW} calls open each")
    end, walk = time.time() + 20, (f"{ROOM}/player:r0", "walk", {"x": 1, "y": 1})
    await crowd.within(
        60,
        *(crowd.play("backdated", until(end, lambda: audit), pause=0.02, lie=-300) for _ in range(liars)),
        crowd.play("postdated", until(end, lambda: walk), 1, 0.05, lie=300),
        *(crowd.play("same home", until(end, lambda: audit), 1, 0.05) for _ in range(3)),
        *(crowd.play("other home", until(end, lambda: walk), 1, 0.05) for _ in range(3)),
    )
    crowd.judge()


async def an_unread_page_rots(drill):
    """The same page rots on each of the five disks in turn. Only the scrub can keep that from adding up to a loss."""
    await drill.cluster.found(5)
    crowd, item = Crowd(drill), random.SystemRandom().randbytes(16).hex()
    sound, rotten = item.encode(), item.swapcase().encode()
    youngest = ROOM, "spawn", {"player": "youngest", "gold": 1, "items": {item: 1}}
    await crowd.within(40, crowd.play("builder", [*settle("0", 1, 1500), youngest]))
    await asyncio.sleep(CHECKPOINT)

    def holding(node, text):
        return [path for path in node.data.glob("pages/*/*") if text in path.read_bytes()]

    for node in drill.cluster.running():
        node.process.terminate()
        await asyncio.to_thread(node.process.wait)
        files = holding(node, sound)
        drill.expect(f"the page is found on {node.name}", True, bool(files))
        for path in files:
            path.write_bytes(path.read_bytes().replace(sound, rotten))
        began, allowed = time.time(), 10 + sum(path.stat().st_size for path in files) / SCRUB
        drill.cluster.start(node)
        while holding(node, rotten) and time.time() < began + allowed:
            await asyncio.sleep(0.2)
        drill.verdict.notes.append(f"{node.name}: {time.time() - began:.1f} s of {allowed:.1f}")
        drill.expect(f"rotten files on {node.name}", [], holding(node, rotten))
        drill.expect("whole again", True, await drill.cluster.await_status(lambda status: status["tolerates"] == 2))
    drill.restart(drill.cluster.running())
    await crowd.within(40, crowd.play("survey", [(f"{ROOM}/player:youngest", "inspect", {}), ("/", "audit", {})]))
    crowd.judge()


async def a_backup_meets_a_failure(drill):
    """A backup that is taken during play and a failover holds exactly the events before one stamp."""
    await drill.cluster.found(5)
    crowd, layout, nodes = Crowd(drill), traffic.Layout(2, 4), drill.cluster.running()
    await crowd.within(40, crowd.play("builder", layout.set_up()))
    for room, node in zip(layout.rooms, itertools.cycle(nodes)):
        await drill.ask("/v1/move", {"context": room, "node": node.name})

    async def loom(command, file):
        binary, addresses = pathlib.Path(drill.cluster.options.binary).with_name("loom"), ",".join(crowd.nodes.values())
        process = await asyncio.create_subprocess_exec(binary, command, file, "-a", addresses, stdout=PIPE, stderr=PIPE)
        complaint = (await process.communicate())[1]
        drill.expect(f"{command} of {file.name}, which said {complaint}", 0, process.returncode)

    files, end = [crowd.folder / f"{node.name}.backup" for node in nodes[:3]], time.time() + 15

    async def back_up():
        for file, node, delay in zip(files, nodes, [0.005, 0.02, 0.05]):
            await asyncio.sleep(3)
            asyncio.get_running_loop().call_later(delay, drill.restart, [node])
            await loom("backup", file)

    parts = [part(layout, f"p{n}") for n, part in enumerate([traffic.traveller] * 6 + [traffic.steward])]
    await crowd.within(60, back_up(), *(crowd.play("player", until(end, part.__next__), 4, 0.02) for part in parts))
    serial = crowd.judge()
    reads = [{"to": to, "event": name, "args": args} for to, name, args in layout.closing_reads() if name != "collect"]
    for file in files:
        for node in nodes:
            node.erase()
        await drill.cluster.found(5)
        await loom("restore", file)
        restored, model = [outcome((await drill.ask("/v1/call", with_id(read)))[1]) for read in reads], Model()
        for count, event in enumerate(serial):
            model.run(event.call)
            if all(model.run(read) == reply for read, reply in zip(reads, restored)):
                break
        drill.expect(f"{file.name} is the state at a stamp during play", True, count < len(serial) - 1)
        drill.verdict.notes.append(f"{file.name} holds the first {count + 1:,} of {len(serial):,} events")
        for event in serial[max(0, count - 50) : count + 1]:
            reply = (await drill.ask("/v1/call", event.call))[1]
            drill.expect(
                f"a retry of {event}", (event.stamp, outcome(event.reply)), (reply.get("stamp"), outcome(reply))
            )


DRILLS = [a_land_rush, liars_jump_the_queue, an_unread_page_rots, a_backup_meets_a_failure]
