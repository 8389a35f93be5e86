"""A node whose machine has slept. Its monotonic clock stood still meanwhile, and its wall clock did not."""

import contextlib
import os
import signal
import struct
import time

import lab
from lab import Socket, check, now_ms, outcome, require
from support.client_drivers import token
from support.recorded_faults import FLAGS

SLEEP_S = 8


def environment(cluster, node):
    file = cluster.folder / f"slept{node}"
    file.write_bytes(bytes(8))
    return {"LD_PRELOAD": lab.programs / "sleep.so", "SLEPT": file}


@contextlib.contextmanager
def asleep(cluster):
    """Node 0 sleeps, and wakes at the end. The others stay stopped, so that it hears no clock."""
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    time.sleep(SLEEP_S + 0.05)
    with open(cluster.folder / "slept0", "r+b") as file:
        file.write(struct.pack("q", SLEEP_S))
    yield
    cluster.processes[0].send_signal(signal.SIGCONT)


@check
def machine_sleep_ends_a_token_over_http(control):
    """P35. A token expires while a node of three sleeps. It must not pass when the node wakes. In the control it lives
    longer, and must pass."""
    with lab.Cluster("clients_app", 3, 1, FLAGS, environment) as cluster:
        bearer = token(cluster, "ada", life=3600 if control else SLEEP_S - 1)
        with asleep(cluster):
            pass
        statuses = [cluster.http(0, "/v1/schema", token=bearer, timeout=20)[0] for _ in range(2)]
    return set(statuses) <= ({200} if control else {401, 503}), f"the token got {statuses}"


@check
def machine_sleep_ends_a_token_on_an_open_socket(control):
    """P35. The same for a call that waits in a lone node's socket when it wakes."""
    with lab.Cluster("clients_app", 1, 0, FLAGS, environment) as cluster:
        life = 3600 if control else SLEEP_S - 1
        with Socket(cluster, 0, token(cluster, "ada", life=life), "json") as socket:
            with asleep(cluster):
                socket.send([{"op": "call", "client": "phone", "seq": 1, "at": now_ms(), "to": "/", "event": "add"}])
            replies = []
            with contextlib.suppress(ConnectionError):
                while not replies:
                    replies = [it for it in socket.read() if it["op"] == "reply"]
        total = cluster.do("/", "total")
    require(replies or not control, "the socket was closed")
    return total == int(control), f"the call got {[outcome(it) for it in replies]}, and was applied {total} times"
