"""How long a path remembers its ends, when its shard's logical clock leaps. With `apps/sparse_world.rs`."""

import json
import time

import lab
import marks
from lab import check, require

FLAGS = ["--disk-mib", "512", "--memory-mib", "512", "--no-balancing", "--retry-window", "2"]
OLD, NEW = "/room:a/room:x", "/room:b/room:x"


def run(cluster, to, *steps):
    return cluster.do(to, "run", {"program": json.dumps(steps)})


def subscribe(cluster, request, ops):
    """The messages that a subscription gets, up to the first with one of these `ops`."""
    with lab.Socket(cluster, 0, cluster.server, "json") as socket:
        socket.send({"op": "subscribe", "context": OLD} | request)
        messages = []
        while not any(message["op"] in ops for message in messages):
            messages += socket.read()
        return messages


@check
@marks.open_bug("quiet-8")
def end_is_forgotten_when_the_shards_clock_leaps(control):
    """P74, P76, N123. The retry window is 2 s. A subscriber is away while its room emits once and changes owner.
    Another room is then restored, which sets the shard's logical clock ahead. The subscriber resumes 7 s after it left.
    It must get the output, no `gap`, and `moved_to`. In the control nothing is restored."""
    with lab.CommandedCluster("sparse_world", 5, 2, FLAGS) as cluster:
        run(cluster, "/", *(["create", name] for name in "abc"), ["at", "/room:a", [["create", "x"]]])
        file = cluster.folder / "backup"
        require(cluster.command("backup", file, "--context", "/room:c")[0] == 0, "no backup")
        run(cluster, "/", ["delete", "c"])
        subscribed = subscribe(cluster, {}, ["subscribed"])[-1]
        left = time.monotonic()
        run(cluster, "/", ["at", OLD, [["emit", "farewell"]]], ["move", "/room:a", "x", "/room:b"])
        if not control:
            require(cluster.command("restore", file, "--context", "/room:c", "--yes")[0] == 0, "the restore failed")
        time.sleep(max(0, left + 7 - time.monotonic()))
        messages = subscribe(
            cluster, {"from": subscribed["next"], "incarnation": subscribed.get("incarnation", 0)}, ["error"]
        )
    ops, moved_to = ([message["op"] for message in messages], messages[-1]["error"].get("moved_to"))
    return (ops, moved_to) == (
        ["subscribed", "output", "error"],
        NEW,
    ), f"the subscriber got {ops}, and moved_to {moved_to}"
