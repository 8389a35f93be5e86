"""Handlers that overflow the stack or never return. Nodes that end are started again after a second, as by a supervisor."""

import threading
import time

import marks
from lab import check, is_ok
from support.features_world import World, answer

EAST, ABROAD = "/region:eu/town:east", "/region:us/town:main"
TOO_DEEP = 10**9


def supervise(cluster, seconds):
    """How often nodes stopped, and in what share of the tries a bystander's region answered within a second."""
    served = []
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        tried = time.monotonic()
        served.append(is_ok(cluster.call("/region:us", "audit", limit=1, timeout=1, node=len(served))))
        time.sleep(max(0, 1 - (time.monotonic() - tried)))
        for node in cluster.nodes:
            if not cluster.is_running(node):
                cluster.start(node)
    # A node that restarts itself keeps its process, so the log is what tells.
    stops = sum(cluster.log(node).count("started") - 1 for node in cluster.nodes)
    return stops, f"nodes stopped {stops} times in {seconds} s, and a bystander was served in {sum(served)} of {len(served)} tries"


def five_nodes():
    return World(size=5, tolerate=2)


def open_towns(cluster):
    cluster.do("/", "found", {"region": "eu", "town": "east"})
    cluster.do("/", "found", {"region": "us", "town": "main"})
    cluster.pin("/region:eu", 1), cluster.pin("/region:us", 3)


@check
@marks.timed
def features_overflow_call(control):
    """One call of a player overflows the stack, and is retried as every client does. It may stop one node, once."""
    with five_nodes() as cluster:
        open_towns(cluster)
        replies = []
        call = lambda: replies.append(cluster.call(EAST, "descend", {"levels": 10 if control else TOO_DEEP}, cluster.token("mallory"), limit=25))
        caller = threading.Thread(target=call)
        caller.start()
        stops, figure = supervise(cluster, 25)
        caller.join()
    return stops <= 1, f"{figure}; the call: {answer(replies[0])}"


@check
@marks.timed
def features_overflow_timer(control):
    """The same for a timer, for which no client need stay."""
    with five_nodes() as cluster:
        open_towns(cluster)
        cluster.do(EAST, "descend_later", {"levels": 10 if control else TOO_DEEP})
        stops, figure = supervise(cluster, 25)
    return stops <= 1, figure


@check
@marks.timed
def features_endless_tick(control):
    """A region's tick gives the time to its town, whose method never returns. That may stop one node, once in a retry
    window. The town is on another node than its region; in the control they are together."""
    with five_nodes() as cluster:
        open_towns(cluster)
        if not control:
            cluster.pin(EAST, 2)
        cluster.do("/region:eu", "start_clock", {"town": "east", "hangs": True})
        stops, figure = supervise(cluster, 40)
    return stops <= 1, figure
