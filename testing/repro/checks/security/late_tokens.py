"""Tokens that are taken too late, and a ban that is repeated."""

import contextlib
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lab
import marks
from lab import Socket, check, now_ms, outcome, poll, require
from support.attending_drivers import cluster_of
from support.client_drivers import token
from support.recorded_faults import FLAGS
from support.shifted_clocks import environment, shift_clock


@check
@marks.timed
def latch_call_outlives_its_key(control: bool) -> tuple[bool, str]:
    """latch-1. An HTTP call without an id is in doubt, and its only copy dies with a node. Its token's key is then
    withdrawn. No new copy may be applied after that. In the control the key stays."""
    with lab.Cluster("clients_app", 3, 1, FLAGS) as cluster, ThreadPoolExecutor() as pool:
        gateway = (cluster.where("/") + 1) % 3
        others = [node for node in cluster.nodes if node != gateway]
        bearer = cluster.token("mallory")
        cluster.do("/", "total", node=gateway)
        for node in others:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        answer = pool.submit(cluster.http, gateway, "/v1/call", {"to": "/", "event": "add"}, bearer, 90)
        time.sleep(1)
        for node in others:
            cluster.stop(node, signal.SIGKILL)
        if not control:
            cluster.secret = os.urandom(32).hex().encode()
            (cluster.folder / "keys/token.secret").write_bytes(cluster.secret)
            cluster.operator, cluster.server = cluster.token("admin", "operator"), cluster.token("shop", "server")
            require(poll(lambda: cluster.http(gateway, "/v1/schema", token=bearer)[0] == 401, 30), "the key stays")
        time.sleep(6)
        for node in others:
            cluster.start(node)
        got, total = outcome(answer.result()[1] or None), cluster.do("/", "total")
    return total == int(control and got == 1), f"the call got {got!r}, and was applied {total} times"


@check
@marks.timed
def latch_repeated_ban_meets_itself(control: bool) -> tuple[bool, str]:
    """latch-2. A ban with `seconds` is repeated, as after a lost answer. It must not be refused for a change that is
    its own. In the control the ban has no end."""
    ban = {"subject": "mallory"} | ({} if control else {"seconds": 600})
    with lab.Cluster("clients_app", 1, 0, FLAGS) as cluster:
        require(cluster.http(0, "/v1/bans", ban)[0] == 200, "the ban was refused")
        time.sleep(0.1)
        code, _ = cluster.http(0, "/v1/bans", ban)
    return code == 200, f"the repetition got {code}"


def dial_a_starting_node(control: bool, is_wiped: bool) -> tuple[bool, str]:
    """One node of three starts with a clock that is two hours behind, while clients keep dialling it with a token that
    expired an hour ago. None of their calls may be applied (P35). In the control the clock is right."""
    cluster = cluster_of(3, 1)
    cluster.environment = environment
    with cluster, ThreadPoolExecutor(4) as pool:
        cluster.do("/", "open", {"zone": "a"})
        auth = {"op": "auth", "token": token(cluster, "mallory", life=-3600)}

        def is_refused() -> bool:
            call = {"op": "call", "client": os.urandom(8).hex(), "seq": 1, "at": now_ms(), "to": "/zone:a"}
            call |= {"event": "step", "args": {"who": "mallory", "n": 1}}
            with contextlib.suppress(OSError), Socket(cluster, 0, None, "json") as socket:
                return outcome(socket.ask([auth, call])) == "unauthorized"
            return False

        for _ in range(20):
            cluster.stop(0, signal.SIGKILL)
            if is_wiped:
                shutil.rmtree(cluster.data(0))
            shift_clock(cluster, 0, 0 if control else -7200)
            clients = [pool.submit(poll, is_refused, 30, 0.002) for _ in range(4)]
            cluster.start(0)
            require(all(it.result() for it in clients), "the token was never refused")
            cluster.await_health()
            if steps := cluster.do("/zone:a", "look", node=1):
                break
    return steps == 0, f"{steps} calls with the expired token were applied"


@check
@marks.timed
def latch_wiped_node_admits_an_expired_token(control: bool) -> tuple[bool, str]:
    """latch-3. The node's disk is empty."""
    return dial_a_starting_node(control, True)


@check
@marks.timed
def latch_restarted_node_admits_an_expired_token(control: bool) -> tuple[bool, str]:
    """latch-3. The node has its disk."""
    return dial_a_starting_node(control, False)
