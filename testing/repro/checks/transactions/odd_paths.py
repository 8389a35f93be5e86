"""Calls to odd paths."""

import signal
import time

import marks
from lab import Cluster, Socket, Watch, check, is_ok, now_ms, open_world, outcome, require, room


@check
@marks.timed
def gateway_long_path_in_failover(control):
    """The machine that leads the root's shard falls silent. A player sends four calls with paths of 1 MiB to another node. That
    node's own players must not wait. In the control the 1 MiB are in an unknown field."""
    with Cluster("emberfall", flags=["--no-balancing"]) as cluster:
        open_world(cluster)
        root = cluster.where("/")
        node = (root + 1) % 5
        walk = {"op": "call", "client": "c", "at": now_ms(), "event": "walk", "args": {"x": 1, "y": 1}}
        short = "/region:none/room:a/player:mallory"
        padding = "/a:b" * 260_000
        long = walk | ({"to": short, "unknown": padding} if control else {"to": padding + short})
        token = cluster.token("mallory")
        with Watch(cluster, [(node, room(node))]) as watch, Socket(cluster, node, token, "json", timeout=60) as client:
            client.ask(walk | {"seq": 1, "to": short})
            cluster.processes[root].send_signal(signal.SIGSTOP)
            client.send(walk | {"seq": 2, "to": short})
            time.sleep(0.25)
            for number in range(4):
                client.send(long | {"client": f"c{number}", "seq": 1})
            time.sleep(15)
            wait = watch.longest_wait()
            cluster.processes[root].send_signal(signal.SIGCONT)
            require(cluster.is_running(node), "the node ended")
    return wait < 1, f"a player whose room and node were well waited {wait:.2f} s"


@check
def gateway_server_edits_names(control):
    """A server sends the directory's own follow-up, as a call, to a path that only ends like one of the directory's. The name of a
    context that still exists must stay taken. In the control the path is a true one of the directory."""
    first = "/hall:a/member:ada"
    with Cluster("gateway_halls", 1, 0) as cluster:
        for hall in "ab":
            cluster.do("/", "open", {"hall": hall})
        require(cluster.do("/", "enrol", {"hall": "/hall:a", "member": "ada"}), "a fresh name was not free")
        time.sleep(1)
        told = outcome(cluster.call(("" if control else "/no:such") + "/loom.names:1", "loom.relist", {"from": first, "to": None}))
        time.sleep(1)
        is_doubled = cluster.do("/", "enrol", {"hall": "/hall:b", "member": "ada"})
        require(is_ok(cluster.call(first, "loom.here")), "the first member is gone")
    return not is_doubled, f"the call got {told}; {'two members have' if is_doubled else 'one member has'} the unique name `ada`"
