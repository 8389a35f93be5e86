"""A visit whose client has gone, at a context that does not stay on one shard."""

import time

import marks
from lab import Socket, check, require
from support.live_world import HALL, World


@check
@marks.open_bug("tally-8")
def tally_visit_outlasts_moves(control):
    """A player attends a table, with a grace of 2 s, and his connection closes. The table is moved to another node
    every 3 s. The visit must have lapsed within 20 s. In the control the table stays."""
    table = f"{HALL}/table:t"
    with World(3, 1) as cluster:
        cluster.do(HALL, "lay", {"table": "t"})
        token = cluster.token("ada")
        ticket = cluster.do(table, "loom.attend", token=token)["visit"]
        with Socket(cluster, 0, token, "json") as client:
            answer = client.ask({"op": "subscribe", "context": f"{table}/loom.visit:{ticket}"})
            require(answer["op"] == "subscribed", f"the visit can't be kept: {answer}")
        closed = time.monotonic()
        while (visits := cluster.do(table, "visits")) and time.monotonic() - closed < 20:
            if not control:
                cluster.must("move", table, f"n{(cluster.where(table) + 1) % 3}")
            time.sleep(3)
        waited = time.monotonic() - closed
        return visits == 0, f"{waited:.0f} s after the connection closed, the table has {visits} visits"
