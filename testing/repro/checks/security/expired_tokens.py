"""Expired tokens, while clocks disagree."""

import contextlib
import os

import marks
from lab import Socket, check, now_ms, poll, require
from support.attending_drivers import cluster_of
from support.client_drivers import token
from support.shifted_clocks import environment, shift_clock

ZONE = "/zone:a"


@check
@marks.timed
def wire_right_clock_admits_an_expired_token(control: bool) -> tuple[bool, str]:
    """wire-14. Of three nodes one is down, and one has restarted with a clock that is two hours behind. The third,
    whose clock is right, starts while a client keeps dialling it with a token that expired an hour ago. None of that
    client's calls may be applied (P35). In the control all clocks are right."""
    cluster = cluster_of(3, 1)
    cluster.environment = environment
    with cluster:
        cluster.do("/", "open", {"zone": "a"})
        cluster.stop_all()
        shift_clock(cluster, 0, 0 if control else -7200)
        cluster.start(0)
        expired = token(cluster, "mallory", life=-3600)

        def is_settled() -> bool:
            with contextlib.suppress(OSError), Socket(cluster, 1, None, "json") as socket:
                call = {"op": "call", "client": os.urandom(8).hex(), "seq": 1, "at": socket.ask({"op": "ping"})["time"]}
                call |= {"to": ZONE, "event": "step", "args": {"who": "mallory", "n": 1}}
                answer = socket.ask([{"op": "auth", "token": expired}, {"op": "ping"}, call])
                if control:
                    return cluster.http(1, "/healthz")[0] == 200
                return "error" in answer and answer["error"]["code"] == "unavailable"
            return False

        for _ in range(3):
            cluster.start(1)
            require(poll(is_settled, 30, 0.01), "the nodes have not compared their clocks")
            steps = cluster.do(ZONE, "look", node=1)
            cluster.stop(1)
    return steps == 0, f"{steps} calls with the expired token were applied"


@check
@marks.timed
def wire_starting_node_admits_an_expired_token(control: bool) -> tuple[bool, str]:
    """wire-16. One node of three restarts with a clock that is two hours behind, while the others run. A client keeps
    calling it over HTTP with a token that expired an hour ago. None of those calls may be applied (P35). In the control
    the clock is right."""
    cluster = cluster_of(3, 1)
    cluster.environment = environment
    with cluster:
        cluster.do("/", "open", {"zone": "a"})
        expired = token(cluster, "mallory", life=-3600)

        def is_refused() -> bool:
            call = {"client": os.urandom(8).hex(), "seq": 1, "at": now_ms(), "to": ZONE, "event": "step"}
            return cluster.http(0, "/v1/call", call | {"args": {"who": "mallory", "n": 1}}, expired)[0] == 401

        for _ in range(3):
            cluster.stop(0)
            shift_clock(cluster, 0, 0 if control else -7200)
            cluster.start(0)
            require(poll(is_refused, 30, 0.01), "the token was never refused")
            cluster.await_health()
        steps = cluster.do(ZONE, "look", node=1)
    return steps == 0, f"{steps} calls with the expired token were applied"
