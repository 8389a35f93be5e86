"""What the checks of `apps/record_world.rs` share."""

import contextlib
import json

import lab
from lab import poll, require
from support.upgradable import Upgradable

FLAGS = ["--disk-mib", "512", "--memory-mib", "512", "--no-balancing"]
OLD, NEW = "/room:a/room:x", "/room:b/room:x"
LEAVE = ["move", "/room:a", "room", "x", "/room:b", [], 0]
NAMESAKE = ["create", "room", "x", [["put", 1, 777]]]


def run(cluster, to, *steps, event="run"):
    return cluster.do(to, event, {"id": "", "program": json.dumps(steps)})


def facts(cluster, sort):
    """The paths at which background events of this sort have run."""
    batch = cluster.do("/loom.feed:notes", "loom.feed.read", {"consumer": "check"})
    return [record["data"]["path"] for record in batch["records"] if record["data"]["sort"] == sort]


def open_world(cluster):
    run(cluster, "/", *(["create", "room", name, []] for name in "abc"))
    run(cluster, "/room:a", ["create", "room", "x", []])


PAY = ["send", "/room:c", "payment", [["add", 7]]]


def coins(world):
    return int(run(world, "/room:c", ["sum"], event="ask"))


def delete_and_restore(world, file):
    run(world, "/", ["delete", "room", "a"])
    world.must("restore", file, "--context", "/room:a")


def tried_keys(world):
    file = world.folder / "tries"
    return {line.split()[1] for line in file.read_text().splitlines()} if file.exists() else set()


RETURN = ["move", "/room:b", "room", "x", "/room:a", [], 0]


@contextlib.contextmanager
def rooms(*names):
    with lab.Cluster("guard_app", 1, 0, flags=["--disk-mib", "1024", "--memory-mib", "512"]) as cluster:
        for room in names:
            cluster.do("/", "open", {"room": room})
        yield cluster


def travel(cluster, hero, start, end):
    cluster.do("/", "travel", {"hero": hero, "from": f"/room:{start}", "to": f"/room:{end}"})


class Unfounded(lab.CommandedCluster):
    def _found(self):
        self.start_all()
        require(poll(lambda: self.status(0).get("nodes"), 30), "the node did not start")


def restore(old: Upgradable, new: Upgradable) -> Upgradable:
    old.must("backup", new.folder / "world")
    old.stop_all()
    new.must("restore", new.folder / "world", "--tolerate", "0")
    return new


SHOP = "/room:a/room:x"
UNLESS_CLOSED = ["kid", "room", "closed", [["panic"]], 0]
