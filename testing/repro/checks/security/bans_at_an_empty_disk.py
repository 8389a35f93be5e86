"""N433: a node with an empty disk serves nobody before it has heard who is banned."""

import marks
from lab import Socket, check
from support.many_bans import served_at_a_start, world_that_bans_eve


@check
@marks.slow
@marks.open_bug("access-3")
def unheard_ban_lets_outputs_through(control):
    """A cluster has 10,000 bans, and Eve's is the latest. Seconds after it, n2 starts with an empty disk, up to ten
    times. Eve keeps subscribing there to a room's outputs, and must get none. In the control n2 keeps its disk."""
    with world_that_bans_eve() as cluster:
        token = cluster.token("eve")

        def gets_an_output():
            with Socket(cluster, 2, token, "json", timeout=1) as client:
                answer = client.ask({"op": "subscribe", "context": "/room:a", "from": 1})
                return answer["op"] == "subscribed"

        times, starts = served_at_a_start(cluster, gets_an_output, not control, rounds=4 if control else 10)
    return times == 0, f"in {starts} starts, {times} of a banned player's subscriptions were confirmed"
