"""Fills the disks of a cluster of "record_world", upgrades it, and sees whether it serves."""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab import is_ok, outcome, poll, require


def noise():
    return base64.b64encode(os.urandom(1500)).decode()


def add_ballast(game, is_enough=lambda: False):
    """Adds rooms of 100 KB, which have nothing to convert, until it `is_enough` or the disks take no more."""

    def add_room(number):
        return is_ok(game.run("/", [["create", "room", f"r{number}", [["load", 0, number, 100_000]]]], limit=2))

    with ThreadPoolExecutor(6) as pool:
        for first in range(0, 6000, 6):
            if is_enough() or not any(list(pool.map(add_room, range(first, first + 6)))):
                return
    require(False, "the disks did not fill")


def serves_after_upgrade(game, limit=45):
    """A build that refuses to start passes, provided that the earlier one still can."""

    def read():
        return outcome(game.run("/room:r0", [["get"]], "ask", limit=2)) == "0"

    def has_ended():
        return not any(map(game.is_running, game.nodes))

    previous = game.program
    require(poll(read, 10), "no read is served before the upgrade")
    game.upgrade()
    began = time.monotonic()
    if poll(lambda: has_ended() or read(), limit) and has_ended():
        game.program = previous
        game.start_all()
    is_read, waited = bool(poll(read, 2)), time.monotonic() - began
    is_deleted = outcome(game.run("/", [["delete", "room", "r1"]], limit=5)) == "1"
    advice = "" if is_read else " ".join(game.status(0).get("advice", []))[:70]
    return (
        is_read and is_deleted,
        f"after {waited:.0f} s, a read is served: {is_read}, a deletion: {is_deleted}. {advice}",
    )
