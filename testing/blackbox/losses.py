"""Drills of the operator's declaration `lost`, given while the cluster's picture of itself is at its least settled."""

import asyncio
import itertools
import time

from .verdict import outcome
from .wire import with_id

DELAYS = [0, 0.1, 0.6]
WAITS_ON = 3  # Seconds for which a shard must be seen to wait.


async def _open_room(drill, room):
    call = {"to": "/region:0", "event": "open_room", "args": {"room": str(room)}}
    return outcome((await drill.ask_until("/v1/call", with_id(call), (200, 422)))[1])


async def _declare(drill, nodes, asked):
    """Asks without rest, so that the declaration is given at the first instant at which it is taken."""
    names, deadline, status = [node.name for node in nodes], time.time() + 12, None
    while status != 200 and time.time() < deadline:
        status = (await drill.ask("/v1/lost", {"nodes": names}, asked))[0]
    drill.expect(f"declaring {' and '.join(names)} lost", 200, status)


async def _bring_back(drill, nodes, what):
    def whole(status):
        return status["tolerates"] == 2 and all(node["state"] == "up" and not node["lost"] for node in status["nodes"])

    for node in nodes:
        drill.cluster.start(node)
    drill.expect(f"whole again {what}", True, await drill.cluster.await_status(whole))


async def lost_right_after_restarts(drill):
    """One or two restart and die, and the others reboot. One declaration that succeeds must be enough."""
    await drill.cluster.found(5)
    await drill.open_a_region()
    for room, (delay, count, empty) in enumerate(itertools.product(DELAYS, [1, 2], [False, True])):
        gone, left = drill.nodes[5 - count : 5], drill.nodes[: 5 - count]
        what = f"after {count} died {delay} s into a restart, to return with {'empty' if empty else 'their'} disks"
        drill.expect(f"a new room before {what}", ("ok", {}), await _open_room(drill, room))
        drill.restart(gone)
        await asyncio.sleep(delay)
        for node in gone:
            node.stop()
        drill.restart(left, "guard")
        await _declare(drill, gone, room % len(left))
        await drill.expect_audit(what, True)
        for earlier in range(room + 1):
            drill.expect(f"room {earlier} {what}", ("rejected", "exists"), await _open_room(drill, earlier))
        for node in gone if empty else []:
            node.erase()
        await _bring_back(drill, gone, what)


async def an_old_declaration_is_not_held_against_a_node(drill):
    """A node that was declared lost comes back, and fails again. The shard must wait for a new declaration."""
    await drill.cluster.found(5)
    await drill.open_a_region()
    away = drill.nodes[4:5]
    for room, rebooted in enumerate([slice(1, 4), slice(1, 4), slice(4), slice(1, 4)]):
        what = f"in outage {room + 1}"
        drill.expect(f"a new room {what}", ("ok", {}), await _open_room(drill, room))
        away[0].stop()
        drill.restart(drill.nodes[rebooted], "guard")
        await drill.expect_audit(f"before the declaration {what}", False, WAITS_ON)
        drill.expect(f"awaited {what}", ["n4"], [one["node"] for one in (await drill.ask("/v1/status"))[1]["awaited"]])
        await _declare(drill, away, 0)
        await drill.expect_audit(f"after the declaration {what}", True)
        drill.expect(f"the room {what}", ("rejected", "exists"), await _open_room(drill, room))
        await _bring_back(drill, away, what)


DRILLS = [lost_right_after_restarts, an_old_declaration_is_not_held_against_a_node]
