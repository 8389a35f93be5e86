"""A node falls silent for a moment, so that its shard fails over. It wakes, catches up, and falls silent again just before
the lead is handed back to it. The shard's room is on a healthy node by then, so its player must not wait.
A first round finds how long after the failover the lead goes back. In the control the node falls silent at half that time."""

import os
import signal
import time

import marks
from lab import Cluster, Socket, check, is_ok, now_ms, open_world, poll, require, room

FLAPPER, ONLOOKER = 2, 0
MAX_WAIT_S = 0.2  # Well under an election timeout, and fifty times a commit.
JUST_BEFORE_S = 0.07
ROUNDS = 3


def host(cluster):
    code, place = cluster.http(ONLOOKER, f"/v1/where?context={room(FLAPPER)}", timeout=3)
    return int(place["node"][1:]) if code == 200 else FLAPPER


class Player:
    def __init__(self, connection):
        self.connection = connection
        self.call = {"op": "call", "client": os.urandom(8).hex(), "seq": 0, "event": "walk", "args": {"x": 1, "y": 1}}

    def longest_wait(self, until):
        longest = 0
        while (began := time.monotonic()) < until:
            self.call |= {"seq": self.call["seq"] + 1, "at": now_ms(), "to": f"{room(FLAPPER)}/player:alice"}
            while not is_ok(self.connection.ask(self.call)):
                require(time.monotonic() < began + 20, "the room is not served")
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.005)
        return longest


def flap(silent_after_s):
    """The player's longest wait, or None if the lead was back already. Without a time, how long the lead took to go back."""
    with Cluster("emberfall") as cluster, Socket(cluster, ONLOOKER, cluster.server, "json") as connection:
        open_world(cluster)
        time.sleep(3)
        flapper, player = cluster.processes[FLAPPER], Player(connection)
        flapper.send_signal(signal.SIGSTOP)
        player.longest_wait(time.monotonic() + 0.001)
        failed_over = time.monotonic()
        require(host(cluster) != FLAPPER, "the shard did not fail over")
        flapper.send_signal(signal.SIGCONT)
        if silent_after_s is None:
            require(poll(lambda: host(cluster) == FLAPPER, 30, 0.015), "the lead never went back")
            return time.monotonic() - failed_over
        player.longest_wait(failed_over + silent_after_s - 0.03)
        time.sleep(max(0, failed_over + silent_after_s - time.monotonic()))
        flapper.send_signal(signal.SIGSTOP)
        if any(shard["leader"] == f"n{FLAPPER}" for shard in cluster.status(ONLOOKER)["shards"]):
            return None
        return player.longest_wait(time.monotonic() + 2)


@check
@marks.timed
def promises_handover(control):
    back_after_s = flap(None)
    silent_after_s = back_after_s / 2 if control else back_after_s - JUST_BEFORE_S
    waits = [wait for _ in range(ROUNDS) if (wait := flap(silent_after_s)) is not None]
    require(waits, "the lead always went back before the node could be stopped again")
    shown = ", ".join(f"{wait:.2f}" for wait in waits)
    return max(waits) < MAX_WAIT_S, f"a player whose room is on a healthy node waited {shown} s"
