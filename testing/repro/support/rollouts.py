"""Starts nodes with another build, one after another."""

import os
import time

from lab import now_ms, poll, require
from support.features_world import answer


def start_with(cluster, node, build):
    """Restarts a node with another build. False if it is refused."""
    if node in cluster.processes:
        cluster.stop(node)
    cluster.variables[node] = {"BUILD": build}
    cluster.start(node)
    poll(lambda: not cluster.is_running(node) or cluster.http(node, "/healthz", timeout=1)[0] == 200, 20)
    time.sleep(0.5)
    return cluster.is_running(node)


ADA, BOB = "/player:ada", "/player:bob"


def spread(cluster):
    """Puts Ada and Bob on the two nodes that do not have the root. Gives the node of each of the three."""
    root = cluster.where("/")
    places = dict(zip(("/", ADA, BOB), (root, *(node for node in cluster.nodes if node != root)), strict=False))
    for player in (ADA, BOB):
        cluster.do("/", "join", {"player": player.rpartition(":")[2]})
        cluster.pin(player, places[player])
    return places


def roll(cluster, build, places, *contexts):
    """Restarts the nodes of these contexts, one at a time, and waits until every context is at its node again."""
    for context in contexts:
        require(
            start_with(cluster, places[context], build),
            f"the new build was refused: {cluster.log(places[context])[-600:]}",
        )
        cluster.await_health()
    require(
        poll(lambda: all(cluster.where(path) == node for path, node in places.items()), 30),
        "a context did not come back",
    )


def mint_everywhere(cluster):
    """What a player gets who mints for Ada, once at each node."""
    call = {"seq": 1, "at": now_ms(), "to": ADA, "event": "mint", "args": {"coins": 500}}
    replies = (
        cluster.http(node, "/v1/call", call | {"client": os.urandom(8).hex()}, cluster.token("eve"), timeout=3)[1]
        for node in cluster.nodes
    )
    return [answer(reply or None) for reply in replies]
