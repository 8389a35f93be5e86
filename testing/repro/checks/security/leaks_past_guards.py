"""Known issues of guards. Each check fails while its bug is open."""

import signal

import lab
import marks
from lab import check, outcome
from support.record_world import rooms, travel
from support.sent_programs import FLAGS

HERO, NOBODY = "/market:a/hero:0", "/market:a/hero:1"


def ask_as_a_stranger(sign, is_apart, is_down=False):
    """`sign` picks what to compare from the replies to a guarded event, at a hero and at an empty address."""
    with lab.Cluster("types_market", 2, 0, FLAGS) as cluster:
        cluster.do("/", "open", {"market": "a", "heroes": 1})
        root, stranger = cluster.where("/"), cluster.token("mallory")
        if is_apart:
            cluster.pin(HERO, 1 - root)
        if is_down:
            cluster.stop(1 - root, signal.SIGKILL)
        signs = [sign(cluster.call(to, "guarded", token=stranger, node=root, limit=5)) for to in (HERO, NOBODY)]
    return signs[0] == signs[1], f"a stranger got {signs[0]} at a hero, and {signs[1]} where there is none"


@check
@marks.open_bug("K35")
def shown_stamp_tells_of_a_context(control):
    """K35. A hero is on a shard of its own. The stamp of a guard's refusal must not tell it from an empty address. In
    the control it stays with its owner."""
    return ask_as_a_stranger(lambda reply: f"a stamp that ends in {reply['stamp'][-16:]}", not control)


@check
@marks.open_bug("K35")
def shown_outage_tells_of_a_context(control):
    """K35. Nor must the answer while the other node is down. In the control the hero stays with its owner."""
    return ask_as_a_stranger(outcome, not control, is_down=True)


@check
@marks.open_bug("away-1")
def shown_guarded_call_meets_a_namesake(control):
    """away-1. Ada is told where her hero went. It goes on, and a stranger's namesake takes that address. Her guarded
    call must still be told the way. The control has no namesake."""
    with rooms("a", "b", "c") as cluster:

        def spend(to):
            return cluster.call(to, "spend", {"gold": 1}, token=cluster.token("ada"))["rejected"]

        cluster.do("/room:a", "spawn", {"hero": "h", "account": "ada"})
        travel(cluster, "h", "a", "b")
        target = spend("/room:a/hero:h")["fields"]["follow"]
        travel(cluster, "h", "b", "c")
        if not control:
            cluster.do("/room:b", "spawn", {"hero": "h", "account": "eve"})
        rejection = spend(target)
    way = rejection.get("moved_to")
    return way == "/room:c/hero:h", f"Ada got `{rejection['code']}`, and was sent to {way}"
