"""Scripted drills for the promises that random faults never reach: founding, placement, and losses beyond the tolerance."""

import asyncio
import collections
import itertools
import shutil
import signal
import time

from .safety import RESUME_WINDOW
from .verdict import Verdict, outcome
from .wire import BROKEN, Socket, http, with_id

ANSWER_LIMIT = 5
TREASURY = {"players": 0, "gold": 77}
OPENING = {"to": "/", "event": "open_region", "args": {"region": "0", "treasury": TREASURY["gold"]}}
FOUNDING_DELAYS = [0.002, 0.005, 0.01, 0.02, 0.04, 0.08, 0.16, 5]  # Or until the first event is answered.
FOUNDING_LOSSES = [(slice(5), ["guard"]), (slice(2), ["data", "guard"]), (slice(3, 5), ["data", "guard"])]
GOSSIP = 0.1  # Three hops of 15 ms, and as much again for the asking.


class Drill:
    def __init__(self, cluster, name):
        self.cluster, self.nodes, self.verdict = cluster, cluster.nodes, Verdict(name)

    def expect(self, what, expected, got):
        self.verdict.expect(got == expected, lambda: f"{what}: expected {expected}, got {got}")

    async def ask(self, path, body=None, node=0):
        """The status and the answer of a node that may still be starting."""
        for _ in range(100):
            try:
                return (await http(self.nodes[node].address, path, body, ANSWER_LIMIT))[:2]
            except ConnectionRefusedError:
                await asyncio.sleep(0.1)
            except BROKEN:
                break
        return None, {"error": {"code": "no answer"}}

    async def ask_until(self, path, body, statuses, seconds=12):
        deadline = time.time() + seconds
        while (answer := await self.ask(path, body))[0] not in statuses and time.time() < deadline:
            await asyncio.sleep(0.1)
        return answer

    async def open_a_region(self):
        self.expect("opening a region", 200, (await self.ask("/v1/call", with_id(OPENING)))[0])

    async def expect_audit(self, what, served, seconds=12):
        """Served with all its gold within this time, or else refused for all of it."""
        deadline, refusal = time.time() + seconds, ("error", "unavailable")
        got = refusal
        while got == refusal and time.time() < deadline:
            got = outcome((await self.ask("/v1/call", with_id({"to": "/", "event": "audit"})))[1])
            await asyncio.sleep(0.1)
        self.expect(what, ("ok", TREASURY) if served else refusal, got)

    def restart(self, nodes, *lose):
        for node in nodes:
            node.stop()
        for node in nodes:
            for folder in lose:
                shutil.rmtree(getattr(node, folder))
            self.cluster.start(node)


async def founding(drill):
    for node in drill.nodes[:4]:
        drill.cluster.start(node)
    await drill.cluster.await_status(lambda status: len(status["nodes"]) == 4)
    drill.expect("ready before init", False, (await drill.ask("/v1/status"))[1]["ready"])
    drill.expect("init with four machines", 412, (await drill.ask("/v1/init", {}))[0])
    drill.expect("init that settles for one", 200, (await drill.ask("/v1/init", {"tolerate": 1}))[0])
    await drill.open_a_region()
    drill.restart(drill.nodes[:1], "data", "guard")
    drill.expect("init at a wiped node", 409, (await drill.ask("/v1/init", {}))[0])
    await drill.expect_audit("after a wipe", True)


async def three_disks_lost(drill):
    await drill.cluster.found(5)
    await drill.open_a_region()
    drill.restart(drill.nodes[:3], "data")
    await drill.expect_audit("with three empty disks", False)
    drill.expect("tolerates", 0, (await drill.ask("/v1/status"))[1]["tolerates"])


async def all_reboot_and_one_stays_away(drill):
    await drill.cluster.found(5)
    await drill.open_a_region()
    drill.nodes[4].stop()
    drill.restart(drill.nodes[:4], "guard")
    await drill.expect_audit("while one is missing", False)
    drill.expect("awaited", ["n4"], [entry["node"] for entry in (await drill.ask("/v1/status"))[1]["awaited"]])
    drill.expect("declaring a live node lost", 409, (await drill.ask("/v1/lost", {"node": "n1"}))[0])
    drill.expect("declaring it lost", 200, (await drill.ask("/v1/lost", {"node": "n4"}))[0])
    await drill.expect_audit("once it is declared lost", True)


async def a_zone_is_lost(drill):
    for node, machine, zone in zip(drill.nodes, "abbcddef", "xyyzxxyx"):
        node.labels = ["--machine", machine, "--zone", zone]
    await drill.cluster.found(8)
    await drill.open_a_region()
    labels = {node.name: node.labels for node in drill.nodes}
    for shard in (await drill.ask("/v1/status"))[1]["shards"]:
        machines, zones = (collections.Counter(labels[name][at] for name in shard["copies"]) for at in (1, 3))
        drill.expect(
            f"the most on a machine and in a zone, of {shard}", (1, 2), (max(machines.values()), max(zones.values()))
        )
    for node in drill.nodes:
        if "x" in node.labels:
            node.stop()
    drill.nodes = drill.cluster.running()
    await drill.expect_audit("without the largest zone", True)


async def a_subscriber_is_cut_off(drill):
    """The node can't bring outputs any more, so it must send the subscriber away while that can still resume."""
    drill.nodes[4].labels.append("--allow-faults")
    await drill.cluster.found(5)
    await drill.open_a_region()
    await drill.ask("/v1/call", with_id({"to": "/region:0", "event": "open_room", "args": {"room": "0"}}))
    await drill.ask("/v1/move", {"context": "/region:0/room:0", "node": "n0"})
    socket = await Socket.open(drill.nodes[4].address)
    socket.send({"op": "subscribe", "context": "/region:0/room:0"})
    drill.expect("subscribing", "subscribed", (await socket.receive())[0]["op"])
    drill.expect("cutting", 200, (await drill.ask("/v1/faults", {"cut": ["n0", "n1", "n2", "n3"]}, node=4))[0])
    try:
        told = (await asyncio.wait_for(socket.receive(), RESUME_WINDOW))[0]["op"] == "error"
    except BROKEN as error:
        told = not isinstance(error, asyncio.TimeoutError)
    socket.close()
    drill.expect("told or disconnected in time to resume", True, told)


async def founding_is_cut_short(drill):
    """Machines fail while `init` runs, or just after. Whatever was answered must stand, and the rest can be repeated."""
    nodes = drill.nodes[:5]
    for delay, (victims, lose) in itertools.product(FOUNDING_DELAYS, FOUNDING_LOSSES):
        what = f"after {len(nodes[victims])} lost their {' and '.join(lose)} {delay} s into init"
        for node in nodes:
            drill.cluster.start(node)
        await drill.cluster.await_status(lambda status: len(status["nodes"]) == 5)
        answered = []

        async def found():
            for path, body in ("/v1/init", {}), ("/v1/call", with_id(OPENING)):
                answered.append((await http(nodes[0].address, path, body, ANSWER_LIMIT))[0] == 200)

        founder = asyncio.create_task(found())
        await asyncio.wait([founder], timeout=delay)
        drill.restart(nodes[victims], *lose)
        await asyncio.gather(founder, return_exceptions=True)
        await drill.cluster.await_status(lambda status: len(status["nodes"]) == 5)
        status = (await drill.ask_until("/v1/init", {}, (200, 409)))[0]
        drill.expect(f"init {what}", True, status == 409 or status == 200 and answered != [True, True])
        if answered != [True, True]:
            await drill.ask_until("/v1/call", with_id(OPENING), (200, 422))
        await drill.expect_audit(what, True)
        drill.expect(f"whole {what}", True, await drill.cluster.await_status(lambda status: status["tolerates"] == 2))
        for node in nodes:
            node.erase()


async def tolerates_falls_in_time(drill):
    """Every node that is asked stops counting a failed one as soon as guarantees.md says."""
    for node in drill.nodes:
        node.labels.append("--allow-faults")
    await drill.cluster.found(5)
    await drill.open_a_region()
    nodes = drill.nodes[:5]

    async def last_overstated(node, since):
        last = since
        while (asked := time.time()) < since + 2.5:
            last = asked if (await http(node.address, "/v1/status"))[1]["tolerates"] == 2 else last
            await asyncio.sleep(0.01)
        return last - since

    for what, victim, limit in zip(["kill", "pause", "cut"] * 2, nodes + nodes, [0, 0.4, 0.4] * 2):
        others = [node for node in nodes if node is not victim]
        if what == "cut":
            await http(victim.address, "/v1/faults", {"cut": [node.name for node in others]})
        else:
            victim.stop() if what == "kill" else victim.process.send_signal(signal.SIGSTOP)
        since = time.time()
        longest = max(
            await asyncio.gather(*(last_overstated(node, since) for node in nodes if node in others or what == "cut"))
        )
        drill.verdict.notes.append(f"too high for {longest * 1000:.0f} ms after a {what}")
        drill.expect(f"in time after a {what}", True, longest <= limit + GOSSIP)
        if what == "cut":
            await http(victim.address, "/v1/faults", {})
        else:
            drill.cluster.start(victim) if what == "kill" else victim.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(8)  # Until it leads its shard again.
        drill.expect("whole again", True, await drill.cluster.await_status(lambda status: status["tolerates"] == 2))


DRILLS = [founding, three_disks_lost, all_reboot_and_one_stays_away, a_zone_is_lost, a_subscriber_is_cut_off]
DRILLS += [founding_is_cut_short, tolerates_falls_in_time]
