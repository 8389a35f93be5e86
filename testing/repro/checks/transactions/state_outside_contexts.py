"""Handlers that keep something in a `static`, with `apps/careless_hosts.rs`."""

import marks
from lab import check, fill, is_ok, outcome
from support.features_world import World

FLAGS = ["--disk-mib", "512"]


@check
def kept_reference_reaches_a_stranger(control):
    """A room keeps a reference to its guest Ada in a thread-local. Other guests come to another room, and push Ada
    out of memory. The first room tips through its reference. That may fail, but nobody but Ada may get the tip. In the
    control the room looks Ada up each time."""
    with World("careless_hosts", flags=[*FLAGS, "--resident-mib", "1"]) as cluster:
        tip = {"guest": "ada", "coins": 7, "keeps": not control}
        cluster.do("/", "admit", {"room": "a", "guest": "ada"})
        cluster.do("/room:a", "tip", tip)
        fill(cluster, "/", "admit", lambda n: {"room": f"b{n % 50}", "guest": f"bob{n}"}, 20_000)
        reply = cluster.call("/room:a", "tip", tip, limit=5)
        runs = cluster.is_running(0)
    is_right = not is_ok(reply) or reply["ok"][0] == "/room:a/guest:ada"
    return runs and is_right, f"the tip got {outcome(reply)}; the node runs: {runs}"


@check
@marks.open_bug("lead-8")
def parcel_goes_elsewhere_in_each_run(control):
    """An event gives a guest to one of two rooms, by a counter in a `static`. The call must end within 15 s, with any
    outcome. In the control there is one room to choose from."""
    with World("careless_hosts", flags=FLAGS) as cluster:
        for room, guest in ("a", "ada"), ("b", "bob"), ("c", "cy"):
            cluster.do("/", "admit", {"room": room, "guest": guest})
        seat = {"guest": "ada", "from": "/room:a", "rooms": ["/room:b"] + ["/room:c"] * (not control)}
        reply = cluster.call("/", "seat", seat, limit=15, timeout=15)
        runs = cluster.do("/", "turns")
    return reply is not None, f"the call got {outcome(reply)}, and its handler has run {runs} times"
