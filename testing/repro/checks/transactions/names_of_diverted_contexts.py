"""A search by name, in the event that has attached the context elsewhere than `detach` was told."""

from lab import Cluster, check, outcome


@check
def named_after_attached_elsewhere(control):
    """Ada has a unique name. One event detaches her for the hall, finds its seat taken, attaches her to the annex, and
    then pays her by `cx.named`. That must find her, so the event must answer with her new address, and she must have
    the coins. In the control the hall's seat is free."""
    with Cluster("overflow_rooms") as cluster:
        cluster.do("/", "open", {"room": "lobby", "player": "ada"})
        cluster.do("/", "open", {"room": "hall", "player": None if control else "bob"})
        cluster.do("/", "open", {"room": "annex"})
        rooms = {"from": "/room:lobby", "wish": "/room:hall", "spare": "/room:annex"}
        answer = outcome(cluster.call("/", "seat", {"player": "ada", **rooms}))
        expected = rooms["wish" if control else "spare"] + "/player:ada"
        coins = outcome(cluster.call(expected, "coins"))
    return (answer, coins) == (expected, 10), f"the event answered {answer}, and `coins` at {expected} {coins}"
