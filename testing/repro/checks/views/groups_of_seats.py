"""A seat that gives another player's group of one."""

import json

from lab import Cluster, Socket, check, require


@check
def field_for_its_target_is_hidden_from_a_follower(control):
    """With `#[visible(to = target)]`, "only the subject that has the context's name" sees a field. Eve's seat puts her
    in `Group::named("ada")`. Her mirror must not have Ada's hand, which has that mark. In the control she follows Bob,
    who has no hand."""
    with Cluster("watched_hands", size=3, tolerate=1) as cluster:
        cluster.do("/", "sit", {"follows": "ada"}, token=cluster.token("ada"))
        cluster.do("/", "sit", {"follows": "bob" if control else "ada"}, token=cluster.token("eve"))
        cluster.do("/", "deal", {"player": "ada", "hand": "two aces"})

        def view_of(player):
            with Socket(cluster, 0, cluster.token(player), "json") as client:
                update = client.ask({"op": "mirror", "id": 1, "context": "/"})
            require("stamp" in update, f"the mirror of {player} began with {update}")
            return json.dumps(update["changes"])

        require("two aces" in view_of("ada"), "Ada does not see her own hand")
        of_eve = view_of("eve")
    return "two aces" not in of_eve, f"Eve's mirror has {of_eve}"
