"""Machines join a cluster of three that are unfit for its data. Each check waits for `status` to name them."""

import contextlib
import shutil
import signal
import socket

from lab import Cluster, check, is_ok, poll, require

OLD, NEW = range(3), range(3, 7)
NAMES = {f"n{node}" for node in NEW}
# A fit node has replicas some three seconds after its start.
WATCH_S = 8


def replicas_on_the_new(cluster):
    return sum(len(NAMES & set(shard["copies"])) for shard in cluster.status(0).get("shards", []))


def grow(cluster, flags=()):
    for node in NEW:
        cluster.settings[node] = {"flags": flags}
        cluster.start(node)


def judge(cluster, why, control):
    """The newcomers must be named and get nothing, so that they can be destroyed along with one old node."""
    if control:
        is_used = poll(lambda: replicas_on_the_new(cluster), 60)
        return bool(is_used), f"the newcomers have {'got' if is_used else 'no'} replicas"

    def are_named():
        status = cluster.status(0)
        named = {it["node"] for it in status.get("unfit", []) if it["why"] == why}
        return named == NAMES and all(name in " ".join(status["advice"]) for name in NAMES)

    require(
        poll(lambda: len(cluster.status(0).get("nodes", [])) == NEW.stop, 60),
        "the newcomers did not join",
    )
    if replicas := poll(lambda: replicas_on_the_new(cluster), WATCH_S):
        return False, f"the newcomers have got {replicas} replicas"
    is_named = poll(are_named, 60)
    for node in [*NEW, OLD[-1]]:
        cluster.stop(node, signal.SIGKILL)
    is_served = is_ok(cluster.call("/", "open_region", {"region": "eu", "treasury": 1}))
    return (
        bool(is_named) and is_served,
        f"named as `{why}`: {bool(is_named)}; served without them: {is_served}",
    )


class Growing(Cluster):
    """Nodes start with the keys in the folder that `keys` then names."""

    keys = "keys"

    def _security_flags(self):
        return ["--keys", self.folder / self.keys]


@check
def unfit_newcomers_lack_the_id(control):
    """Their keys lack the cluster's id, so they fail `/healthz`. In the control they have it."""
    with Growing("emberfall", len(OLD), 1) as cluster:
        image = cluster.folder / "image"
        shutil.copytree(
            cluster.folder / "keys",
            image,
            ignore=shutil.ignore_patterns("cluster.id"),
        )
        if control:
            (image / "cluster.id").write_text(poll(lambda: cluster.status(0).get("cluster"), 30))
        cluster.keys = "image"
        grow(cluster)
        return judge(cluster, "lacks_id", control)


@check
def unfit_newcomers_can_not_be_dialled(control):
    """They advertise an address at which connections get no answer. In the control they advertise their own."""
    with Cluster("emberfall", len(OLD), 1) as cluster, contextlib.ExitStack() as walls:
        _, second, rest = cluster.host.split(".", 2)
        wall = f"127.{int(second) + 128}.{rest}"
        for node in NEW:
            walls.enter_context(socket.create_server((wall, cluster.peer_ports + node)))
        grow(cluster, [] if control else ["--advertise", wall])
        return judge(cluster, "not_dialled", control)
