"""`loom forget` at a node that is out of touch."""

from lab import check, poll, require
from support.ops_world import CuttableRealm


@check
def keeper_forget_at_cut_off_node(control):
    """N248. n4 is drained and stopped. n0 is cut off, and n4 returns and is given a town. `loom forget n4`, which has
    all addresses and asks n0 first, must refuse. In the control nothing is cut."""
    with CuttableRealm(5, 1) as world:
        town = world.town("eu", "east")
        world.must("drain", "n4")
        world.stop(4)

        def is_idle(node):
            return (node["name"], node["state"], node["copies"]) == ("n4", "down", 0)

        require(poll(lambda: any(map(is_idle, world.status(0).get("nodes", []))), 30), "n4 is not missed")
        if not control:
            world.cut_off(0)
        world.start(4)
        move = {"context": town, "node": "n4"}
        require(poll(lambda: world.http(1, "/v1/move", move)[0] == 200, 60), "n4 takes no work")
        succeeded, said = world.loom("forget", "n4")
    return not succeeded, f"while n4 was up and had the town, the command said: {said}"
