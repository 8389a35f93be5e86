"""Values that reach a client in another form, and queries among a client's other calls."""

import os
import signal
import threading
import time

import marks
from lab import Cluster, Socket, check, now_ms, outcome, require

FLAGS = ["--disk-mib", "700", "--memory-mib", "900"]


@check
def types_raw_result(control):
    """An event returns a `Box<RawValue>` to a JSON client. The control's type is `serde_json::Value`."""
    with Cluster("types_values", size=1, tolerate=0, flags=FLAGS) as cluster:
        got = outcome(cluster.call("/", "echo_value" if control else "echo_text", {"body": {"sword": 1}}))
    return got == {"sword": 1}, f"the client sent {{'sword': 1}}, and got {got}"


def pay_and_read(cluster, node, reader, until, results):
    """Pays and reads in turns, with 40 calls in flight. It sends each call once, and starts a new client after any
    error."""
    while time.time() < until:
        who = os.urandom(8).hex()
        try:
            with Socket(cluster, node, cluster.server, "json") as socket:
                sent, replies = 0, {}
                while time.time() < until:
                    head = {"op": "call", "client": who, "at": now_ms(), "to": "/till:a", "args": {"who": who}}
                    numbers = range(sent + 1, len(replies) + 41)
                    socket.send([head | {"seq": seq, "event": "pay" if seq % 2 else reader} for seq in numbers])
                    sent += len(numbers)
                    for reply in (it for it in socket.read() if it["op"] == "reply"):
                        if "ok" not in reply:
                            raise ConnectionError
                        replies[reply["seq"]] = True
                        if reply["seq"] % 2 == 0:
                            results.append((reply["seq"], reply["ok"]))
        except OSError:
            time.sleep(0.05)


def queries_amid(disturb, reader):
    with Cluster("types_values", flags=FLAGS + ["--no-balancing"]) as cluster:
        cluster.do("/", "open", {"till": "a"})
        cluster.pin("/till:a", 1)
        until, results = time.time() + 25, []
        client = threading.Thread(target=pay_and_read, args=(cluster, 0, reader, until, results))
        client.start()
        times = 0
        while time.time() < until - 2:
            disturb(cluster, times)
            times += 1
        client.join()
    require(len(results) > 100, "too few reads were answered")
    wrong = [(seq, coins) for seq, coins in results if coins != seq // 2]
    example = f"; call {wrong[0][0]} came after {wrong[0][0] // 2} payments, and saw {wrong[0][1]}" if wrong else ""
    return (
        not wrong,
        f"{len(wrong)} of {len(results)} reads, each sent once, were wrong after {times} disturbances{example}",
    )


def kill_leader(cluster, _):
    time.sleep(1)
    if (node := cluster.where("/till:a")) != 0:
        cluster.stop(node, signal.SIGKILL)
        cluster.start(node)
        cluster.await_health()


def restart_leader(cluster, _):
    time.sleep(1)
    if (node := cluster.where("/till:a")) != 0:
        cluster.stop(node)
        cluster.start(node)
        cluster.await_health()


def move(cluster, times):
    time.sleep(0.1)
    cluster.pin("/till:a", 1 + times % 4)


@check
def types_query_kill(control):
    """The leader is killed, and the client's own node stays. The control reads with `#[event(read_only)]`."""
    return queries_amid(kill_leader, "count" if control else "peek")


@check
def types_query_restart(control):
    return queries_amid(restart_leader, "count" if control else "peek")


@check
@marks.slow
def types_query_move(control):
    return queries_amid(move, "count" if control else "peek")
