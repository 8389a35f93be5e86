"""A guest changes owner, or is deleted. A follow-up to its old path must be applied once at the new one, and a
subscriber to the old path must be told within 5 s. In the controls the guest stays, or the subscriber comes later."""

import contextlib
import time

import marks
from lab import Cluster, Socket, check, poll, require

OLD, NEW = "/zone:east/guest:ada", "/zone:west/guest:ada"
TOLD_WITHIN_S = 5


@contextlib.contextmanager
def two_zones():
    with Cluster("probe") as cluster:
        for node, zone in enumerate(["east", "west"], start=1):
            cluster.do("/", "open", {"zone": zone})
            cluster.pin(f"/zone:{zone}", node)
        cluster.do("/zone:east", "admit", {"guest": "ada"})
        yield cluster


def travel(cluster):
    cluster.do("/", "travel", {"guest": "ada", "from": "/zone:east", "to": "/zone:west"})


def expel(cluster):
    cluster.do("/zone:east", "expel", {"guest": "ada"})


@check
def old_path_follow_up(control):
    with two_zones() as cluster:
        cluster.do("/", "reward", {"guest": OLD, "gems": 130})
        require(poll(lambda: cluster.do(OLD, "gems") == 130, 10), "an ordinary follow-up was not applied")
        if not control:
            travel(cluster)
        path = OLD if control else NEW
        cluster.do("/", "reward", {"guest": OLD, "gems": 1000})
        poll(lambda: cluster.do(path, "gems") != 130, 10)
        time.sleep(1)
        gems = cluster.do(path, "gems")
    return gems == 1130, f"the guest had 130 gems, was sent 1000, and has {gems}"


def subscriber_is_told(change, control):
    """Any message about the old path will do, and so will closing the socket: the client then subscribes again."""
    with two_zones() as cluster, Socket(cluster, 3, cluster.server, "json") as client:
        subscribe = {"op": "subscribe", "context": OLD}
        if not control:
            require(client.ask(subscribe)["op"] == "subscribed", "the subscription was refused")
            cluster.do("/", "reward", {"guest": OLD, "gems": 1})
            require(client.read()[0]["op"] == "output", "the subscription gave no output")
        change(cluster)
        if control:
            client.send(subscribe)

        began = time.monotonic()
        with contextlib.suppress(TimeoutError):
            while (left := began + TOLD_WITHIN_S - time.monotonic()) > 0:
                client.stream.settimeout(left)
                try:
                    messages = client.read()
                except ConnectionError:
                    return True, f"the socket was closed after {time.monotonic() - began:.2f} s"
                for message in messages:
                    if message.get("context") == OLD and message["op"] not in ("subscribed", "gap"):
                        return True, f"got `{message['op']}` after {time.monotonic() - began:.2f} s"
    return False, f"the subscriber heard nothing in {TOLD_WITHIN_S} s"


@check
@marks.timed
def old_path_moved(control):
    return subscriber_is_told(travel, control)


@check
@marks.timed
def old_path_deleted(control):
    return subscriber_is_told(expel, control)
