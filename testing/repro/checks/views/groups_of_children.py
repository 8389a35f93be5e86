"""A function of groups on a field of children."""

import json

from lab import Cluster, Socket, check, require


@check
def function_of_groups_hides_children(control):
    """With `#[visible(to = FUNCTION)]`, "each entry is seen by the groups that the function gives for it". A dungeon
    has that mark, with one function that gives the group of its masters, on a map of snares and on its `Children`, the
    traps. A trap is laid. Its master must see it, and a hero's mirror must name nothing of it. In the control a snare
    is laid."""
    with Cluster("hidden_traps", size=3, tolerate=1) as cluster:
        cluster.do("/", "seat", {"player": "gil", "role": "master"})
        cluster.do("/", "seat", {"player": "ada", "role": "hero"})
        cluster.do("/", "lay_snare" if control else "lay_trap", {"name": "pit", "square": 7})

        def view_of(player):
            with Socket(cluster, 0, cluster.token(player), "json") as client:
                update = client.ask({"op": "mirror", "id": 1, "context": "/"})
            require("stamp" in update, f"the mirror of {player} began with {update}")
            return json.dumps(update["changes"])

        of_master, of_hero = view_of("gil"), view_of("ada")
    return "pit" in of_master and "pit" not in of_hero, f"the hero's mirror has {of_hero}"
