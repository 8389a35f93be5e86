"""Dead letters that a restore brings back, and a node that returns after a deploy."""

import shutil

import marks
from lab import check, outcome, poll, require
from support.ops_world import Realm
from support.record_world import PAY, SHOP, UNLESS_CLOSED, coins, open_world, run, tried_keys
from support.upgradable import Upgradable


def back_up_an_order(world, step, file, is_dead_letter):
    """Backs up a timer that is to take `step`, or else the dead letter that it has become, which is then retried."""
    open_world(world)
    if is_dead_letter:
        run(world, SHOP, ["create", "room", "closed", []], ["timer", "t", 1, "order", [UNLESS_CLOSED, step]])
        require(poll(lambda: world.listed("dead-letters"), 30), "the timer did not fail")
        run(world, SHOP, ["delete", "room", "closed"])
    else:
        run(world, SHOP, ["timer", "t", 3000, "order", [step]])
    world.must("backup", file)
    world.must("dead-letters", "retry", "--from", "/")


@check
def desk_restored_letter_charges_again(control):
    """A backup has a dead letter. It is retried, and its handler starts a task. The world is restored into a new
    cluster, and its dead letters are retried, without --even-if-applied. The provider must see one key. In the control
    the backup has a timer instead."""
    with Upgradable("record_world") as old, Upgradable("record_world", founded=False) as new:
        file = new.folder / "world"
        back_up_an_order(old, ["task", "charge", []], file, not control)
        require(poll(lambda: tried_keys(old), 30), "the task was not tried")
        old.stop_all()
        new.must("restore", file, "--tolerate", "0")
        new.must("dead-letters", "retry", "--from", "/")
        poll(lambda: tried_keys(new), 3)
        keys = tried_keys(old) | tried_keys(new)
    return len(keys) == 1, f"the provider was called with the keys {sorted(keys)}"


@check
def desk_restored_letter_pays_again(control):
    """A backup has a dead letter whose receiver is in its sender's room. It is retried, and its handler sends 7 coins
    to another room. The first room is deleted and restored, and the letter is retried with --even-if-applied, as the
    manual says for a receiver of the same backup. The other room must have 7 coins. In the control the backup has a
    timer instead."""
    with Upgradable("record_world") as world:
        file = world.folder / "world"
        back_up_an_order(world, PAY, file, not control)
        require(poll(lambda: coins(world), 30), "the payment did not arrive")
        run(world, "/", ["delete", "room", "a"])
        world.must("restore", file, "--context", "/room:a", "--in-place")
        for letter in world.listed("dead-letters"):
            if letter["to"] == SHOP:
                world.must("dead-letters", "retry", letter["id"], "--even-if-applied")
        poll(lambda: coins(world) > 7, 3)
        got = coins(world)
    return got == 7, f"one payment of 7 coins brought {got}"


@check
@marks.slow
def desk_letter_between_restored_rooms(control):
    """A backup has a timer that sends an order to a second room, which sends 7 coins to a third. The first two are
    deleted and restored one by one, and the order, which is held, is retried with --even-if-applied. The third must
    have 7 coins. In the control the owner of the two is restored instead."""
    with Upgradable("record_world") as world:
        file, till = world.folder / "world", "/room:a/room:till"
        open_world(world)
        run(world, "/room:a", ["create", "room", "till", []])
        run(world, SHOP, ["timer", "t", 3000, "order", [[PAY[0], till, "order", [PAY], *PAY[4:]]]])
        world.must("backup", file)
        require(not coins(world), "the backup came too late")
        require(poll(lambda: coins(world), 30), "the payment did not arrive")
        for room in ["/room:a"] if control else [till, SHOP]:
            owner, name = room.rsplit("/room:", 1)
            run(world, owner or "/", ["delete", "room", name])
            world.must("restore", file, "--context", room, "--in-place")
        require(poll(lambda: world.listed("dead-letters"), 30), "nothing was held")
        for letter in world.listed("dead-letters"):
            if letter["to"] == till:
                world.must("dead-letters", "retry", letter["id"], "--even-if-applied", "--to-occupant")
        poll(lambda: coins(world) > 7, 3)
        got = coins(world)
    return got == 7, f"one payment of 7 coins brought {got}"


@check
def desk_forgotten_node_brings_an_old_build(control):
    """A node is drained, stopped and forgotten. A deploy reaches every other node, and `loom upgrade` succeeds. The
    node starts again with its old build, which must be refused. In the control its directory has been emptied."""
    with Realm(4, 1) as world:
        town = world.town("eu", "east")
        world.must("drain", "n3")
        world.stop(3)
        world.nodes = range(3)
        require(poll(lambda: world.loom("forget", "n3")[0], 30), "the node can't be forgotten")
        world.deploy("cents")
        world.must("upgrade")
        if control:
            shutil.rmtree(world.data(3))
        world.build = "plain"
        world.start(3)

        def takes_town():
            return world.http(0, "/v1/move", {"context": town, "node": "n3"})[0] == 200

        require(poll(lambda: not world.is_running(3) or takes_town(), 60), "the node neither ends nor takes work")
        is_in, got = world.is_running(3), outcome(world.call(town, "hoard", {"gold": 1}, limit=15))
    return not is_in and got == 1, f"the old build is {'admitted' if is_in else 'refused'}, and a call gets `{got}`"
