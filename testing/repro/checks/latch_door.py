"""What a node repeats by itself, and what an operator is told to repeat."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from checks.record_known import FLAGS
from lab import check, outcome, poll, require


@check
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
def latch_repeated_ban_meets_itself(control: bool) -> tuple[bool, str]:
    """latch-2. A ban with `seconds` is repeated, as after a lost answer. It must not be refused for a change that is
    its own. In the control the ban has no end."""
    ban = {"subject": "mallory"} | ({} if control else {"seconds": 600})
    with lab.Cluster("clients_app", 1, 0, FLAGS) as cluster:
        require(cluster.http(0, "/v1/bans", ban)[0] == 200, "the ban was refused")
        time.sleep(0.1)
        code, _ = cluster.http(0, "/v1/bans", ban)
    return code == 200, f"the repetition got {code}"
