"""Work that a context has begun, when another context of its name takes its place. With `apps/record_world.rs`.

In most of the controls no namesake is created.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import lab
from lab import check, poll, require
from support.record_world import FLAGS, LEAVE, NAMESAKE, NEW, OLD, facts, open_world, run


def while_a_node_is_silent(steps):
    """Runs `steps(cluster)` on node 0, just after the node of `/room:c` has fallen silent. Its shard then fails
    over."""
    with lab.Cluster("record_world", 3, 1, FLAGS) as cluster:
        open_world(cluster)
        home = cluster.where("/")
        for path, node in (("/room:a", home), ("/room:b", home), ("/room:c", (home + 1) % 3)):
            cluster.pin(path, node)
        poll(lambda: len(facts(cluster, "call")) == 2, 10)
        cluster.nodes = [home]
        address = cluster.address(home)
        cluster.address = lambda _: address
        cluster.processes[(home + 1) % 3].send_signal(signal.SIGSTOP)
        steps(cluster)
        time.sleep(3)
        cluster.processes[(home + 1) % 3].send_signal(signal.SIGCONT)
        return poll(lambda: facts(cluster, "back"), 8) or [], cluster.http(home, "/v1/dead-letters")[1]["dead_letters"]


@check
def record_namesake_gets_report(control):
    """`x` sends a follow-up that will be rejected, and changes owner. The report must go after it."""

    def steps(cluster):
        run(cluster, OLD, ["send", "/room:c", "payment", [["fail"]]])
        run(cluster, "/", LEAVE)
        if not control:
            run(cluster, "/room:a", NAMESAKE)

    ran_at, letters = while_a_node_is_silent(steps)
    return ran_at == [
        NEW
    ], f"the sender is at {NEW}. `#[on_rejected]` ran at {ran_at}, and {len(letters)} dead letters were kept"


@check
def record_namesake_gets_report_of_deleted(control):
    """`x` sends a follow-up that will be rejected, and is deleted. The follow-up must become a dead letter."""

    def steps(cluster):
        run(cluster, OLD, ["send", "/room:c", "payment", [["fail"]]])
        run(cluster, "/room:a", ["delete", "room", "x"])
        if not control:
            run(cluster, "/room:a", NAMESAKE)

    ran_at, letters = while_a_node_is_silent(steps)
    return not ran_at and len(
        letters
    ) == 1, f"the sender is gone. `#[on_rejected]` ran at {ran_at}, and {len(letters)} dead letters were kept"


@check
def record_namesake_gets_follow_up(control):
    """One event sends `x` a follow-up, takes it to another owner, and puts a new `x` in its place. The follow-up must
    go after the first."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        open_world(cluster)
        run(
            cluster,
            "/",
            ["at", "/room:c", [["send", OLD, "gift", []]], 0],
            LEAVE,
            ["at", "/room:a", [] if control else [NAMESAKE], 0],
        )
        ran_at = poll(lambda: facts(cluster, "mail"), 10)
        return ran_at == [NEW], f"its receiver is at {NEW}, and it ran at {ran_at}"


@check
def record_namesake_is_deleted(control):
    """In one event `x` asks for `delete_self_if`, changes owner, and a new `x` takes its place. Nothing may be deleted.
    In the control the first `x` does not ask."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        open_world(cluster)
        got = run(
            cluster,
            "/",
            ["at", OLD, [] if control else [["retire", "wish"]], 0],
            LEAVE,
            ["at", "/room:a", [NAMESAKE], 0],
        )
        require(got.endswith("( ( - ) )"), f"no namesake was created: {got}")
        time.sleep(2)
        tree = run(cluster, "/", ["tree"], event="ask").split()
        return (
            OLD in tree and NEW in tree,
            f"after an answered event had created {OLD} and written to it, the world is {tree}",
        )


VISITOR = """
import asyncio, json, ssl, sys
from loom_client import Client

async def main(address, token, ca, steps):
    async with await Client.connect([address], token=token, tls=ssl.create_default_context(cafile=ca)) as client:
        session, visit = client.session(), await client.attend("/room:a/room:x", {})
        await asyncio.sleep(0.5)
        await session.call("/", "run", {"id": "", "program": steps})
        ending = asyncio.ensure_future(visit.ended())
        await asyncio.sleep(10)
        visits = (await session.call("/room:b/room:x", "ask", {"id": "", "program": '[["visits"]]'})).value
        print(json.dumps([ending.result() if ending.done() else None, visit.id in visits]))

asyncio.run(main(*sys.argv[1:]))
"""


@check
def record_namesake_ends_visit(control):
    """A connected player attends `x`, with Loom's Python client. One event takes `x` to another owner, and puts a new
    `x` in its place. The visit must go on. `$LOOM_PYTHON` is a Python that has the package `websockets`."""
    require(python := os.environ.get("LOOM_PYTHON"), "set LOOM_PYTHON to a Python that has the package `websockets`")
    with lab.CommandedCluster("record_world", 1, 0, FLAGS) as cluster:
        open_world(cluster)
        steps = json.dumps([LEAVE, ["at", "/room:a", [] if control else [NAMESAKE], 0]])
        command = [
            python,
            "-B",
            "-c",
            VISITOR,
            "{}:{}".format(*cluster.address(0)),
            cluster.token("ada"),
            cluster.folder / "keys/ca.pem",
            steps,
        ]
        client = Path(__file__).resolve().parents[4] / "clients/python"
        done = subprocess.run(
            command, env=os.environ | {"PYTHONPATH": client}, capture_output=True, text=True, timeout=60
        )
        require(done.returncode == 0, done.stderr[-500:])
        ended, is_there = json.loads(done.stdout)
        return (
            is_there and not ended,
            f"the client was told of the end `{ended}`; ten seconds later {NEW} has the visit: {is_there}",
        )


def make_twins(cluster, control):
    """One event makes two contexts at one path in turn, and gives each to another owner. In the control two events
    do."""
    run(cluster, "/", *(["create", "room", name, []] for name in "abc"))
    halves = [
        [["at", "/room:a", [["create", "room", "x", [["set", value]]]], 0], ["move", "/room:a", "room", "x", to, [], 0]]
        for value, to in ((1, "/room:b"), (2, "/room:c"))
    ]
    for steps in halves if control else [halves[0] + halves[1]]:
        run(cluster, "/", *steps)


@check
def record_twins_in_find(control):
    """`loom find` must list both contexts of `make_twins`."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        make_twins(cluster, control)
        run(cluster, "/", ["move", "/room:c", "room", "x", "/room:a", [], 0])
        found = sorted(each["context"] for each in cluster.http(0, "/v1/find?name=room:x")[1]["found"])
        return found == [OLD, NEW], f"of {OLD} and {NEW} it found {found}"


@check
def record_twins_in_mirror(control):
    """A mirror resumes with `identity`, after its context has been deleted and the other of `make_twins` has taken its
    path. It must end."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        make_twins(cluster, control)
        with lab.Socket(cluster, 0, cluster.server, "json") as socket:
            identity = socket.ask({"op": "mirror", "id": 1, "context": NEW})["identity"]
        run(
            cluster,
            "/",
            ["at", "/room:b", [["delete", "room", "x"]], 0],
            ["move", "/room:c", "room", "x", "/room:b", [], 0],
        )
        with lab.Socket(cluster, 0, cluster.server, "json") as socket:
            answer = socket.ask({"op": "mirror", "id": 1, "context": NEW, "identity": identity})
        shown = answer["error"]["code"] if "error" in answer else f"the value {answer['changes'][0][1]['value']}"
        return shown == "no_such_context", f"the mirror of the context with the value 1 got {shown}"


@check
def record_undone_moved_to(control):
    """An event gives a context to one that it owns, and is rejected. The rejection must not say that anything has
    moved. In the control the event fails after a possible change of owner."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        open_world(cluster)
        steps = [LEAVE, ["fail"]] if control else [["move", "/room:a", "room", "x", OLD, [], 0]]
        rejected = cluster.call("/", "run", {"id": "", "program": json.dumps(steps)}).get("rejected")
        require(rejected and OLD in run(cluster, "/", ["tree"], event="ask").split(), "the event was not undone")
        return "moved_to" not in rejected, f"a call to / got {rejected}, and {OLD} is where it was"
