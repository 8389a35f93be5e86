"""P23, P39 and P63: many timers of one region fall due together, and each pays the region's rooms on other shards. No
node fails. In each control the rooms are on their region's shard."""

import contextlib
import time

import marks
from lab import Cluster, check, is_ok, poll, require

REGION, NEIGHBOUR = "/region:r", "/region:q"


@contextlib.contextmanager
def ringing(control, rooms, timers):
    with Cluster("timer_regions", 3, 1, ["--no-balancing", "--memory-mib", "256"]) as cluster:
        cluster.do("/", "open", {"region": "r", "rooms": rooms})
        cluster.do("/", "open", {"region": "q", "rooms": 0})
        for room in range(0 if control else rooms):
            body = {"context": f"{REGION}/room:{room}", "node": f"n{1 + room % 2}"}
            require(poll(lambda body=body: cluster.http(0, "/v1/move", body)[0] == 200, 30), "a room did not move")
        cluster.do(REGION, "alarm", {"count": timers, "ms": 500})
        time.sleep(4)
        yield cluster


def seconds_for(test):
    """None if it is still false after 10 s."""
    began = time.monotonic()
    return poll(test, 10) and round(time.monotonic() - began, 2)


def payment_beside(control, rooms, timers):
    with ringing(control, rooms, timers) as cluster:
        took = seconds_for(lambda: is_ok(cluster.call(REGION, "pay_all", limit=10)))
        rings, _ = cluster.do(REGION, "totals")
    return took is not None, f"a client's event took {took} s, while {rings} of {timers} timers fired"


@check
@marks.timed
def chime_timers_collide(control):
    """5,000 timers pay three rooms. A client's event that does the same must end within 10 s."""
    return payment_beside(control, 3, 5000)


@check
@marks.timed
def chime_timers_keep_sweeps_out(control):
    """3,000 timers pay ten rooms. A client's event that does the same must end within 10 s."""
    return payment_beside(control, 10, 3000)


@check
@marks.timed
def chime_timers_stop_a_neighbours(control):
    """80,000 timers pay ten rooms. Another region's timer, which calls nobody, must fire within 10 s."""
    with ringing(control, 10, 80_000) as cluster:
        time.sleep(12)
        cluster.do(NEIGHBOUR, "alarm", {"count": 1, "ms": 1})
        took = seconds_for(lambda: cluster.do(NEIGHBOUR, "totals")[0] == 1)
    return took is not None, f"the neighbour's timer fired after {took} s"
