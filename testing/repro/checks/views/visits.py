"""Visits that end too late, or too soon."""

import time

from lab import Socket, check, outcome, require
from support.attending_drivers import Client, CuttableCluster
from support.client_worlds import connections_of
from support.live_world import HALL, World


@check
def live_visit_never_lapses(control):
    """A player attends a table, with a grace of 2 s, and his connection closes. The table goes to another hall every
    1.5 s. The visit must have lapsed within 20 s. In the control the table stays."""
    with World() as cluster:
        cluster.do("/", "open", {"hall": "b"})
        cluster.do(HALL, "lay", {"table": "t"})
        token = cluster.token("ada")
        ticket = cluster.do(f"{HALL}/table:t", "loom.attend", token=token)["visit"]
        with Socket(cluster, 0, token, "json") as client:
            answer = client.ask({"op": "subscribe", "context": f"{HALL}/table:t/loom.visit:{ticket}"})
            require(answer["op"] == "subscribed", f"the visit can't be kept: {answer}")
            time.sleep(1)
        closed, here, there = time.monotonic(), "a", "b"
        while (visits := cluster.do(f"/hall:{here}/table:t", "visits")) and time.monotonic() - closed < 20:
            if not control:
                cluster.carry("t", here, there)
                here, there = there, here
            time.sleep(1.5)
        return (
            visits == 0,
            f"{time.monotonic() - closed:.0f} s after the connection closed, the table has {visits} visits",
        )


@check
def live_leave_with_optional_argument(control):
    """The rule of a booth's `#[on_join]` is `team.is_some()`. A player who has been let in must be able to ask about
    his visit, and to leave. In the control he attends a table, whose rule names no argument."""
    with World() as cluster:
        cluster.do(HALL, "lay", {"table": "t"})
        cluster.do(HALL, "rent", {"booth": "b"})
        context, args = (f"{HALL}/table:t", {}) if control else (f"{HALL}/booth:b", {"team": 1})
        token = cluster.token("ada")
        ticket = cluster.do(context, "loom.attend", args, token=token)
        asked, left = (
            outcome(cluster.call(context, event, ticket, token=token)) for event in ("loom.visit", "loom.leave")
        )
        visits = cluster.do(context, "visits")
    return asked == {
        "ended": None
    } and visits == 0, f"`loom.visit` gave {asked}, and `loom.leave` {left}; {visits} visits are left"


@check
def live_visit_lapses_at_cut_off_node(control):
    """A player who knows all three nodes attends an arena, with a grace of 1 s. His node is cut off from the others.
    His client can reach those all the while, so the visit must go on. In the control the node is cut off that has
    neither him nor the arena."""
    arena, flags = f"{HALL}/arena:a", ["--no-balancing", "--disk-mib", "1024"]
    with CuttableCluster("live_world", 3, 1, flags) as cluster:
        cluster.do("/", "open", {"hall": "a"})
        cluster.do(HALL, "build", {"arena": "a"})
        with Client("typescript", cluster, only_token="player:ada", max_connections=1) as client:

            def nodes_of_client():
                return [port - cluster.address(0)[1] for port in connections_of(client.process)]

            time.sleep(1)
            his = nodes_of_client()[0]
            cluster.pin(HALL, home := (his + 1) % 3)
            require("visit" in (client.ask("attend", "visit", to=arena) or {}), "the visit did not begin")
            time.sleep(3)
            require(nodes_of_client() == [his], "the client has changed nodes")
            cluster.cut_off([(his + 2) % 3 if control else his])
            time.sleep(10)
            visits, heard = cluster.do(arena, "visits", node=home), (client.report("visit", 0) or {}).get("ended")
            return (
                visits == 1,
                (
                    f"{visits} visits are left; the client went from node {his} to {nodes_of_client()}, and was told "
                    f"{heard}"
                ),
            )
