"""Dead letters that have never met their receivers, and that a restore has undone or left without their history."""

import time

import marks
from lab import check, poll, require
from support.record_world import open_world, restore, run
from support.upgradable import Upgradable

HERO = "/room:b/hero:ada"
BAG = f"{HERO}/bag:x"


def letters(world):
    require(found := poll(lambda: world.listed("dead-letters"), 30), "there is no dead letter")
    return found


def open_with_a_hero(world):
    open_world(world)
    run(world, "/", ["born", HERO, [], 0])


@check
@marks.slow
def letters_undone_one_doubles_goods(control):
    """After a backup, a room pays 7 of its 10 coins to a bag that is missing. The room is restored in place, the bag
    is created, and the letter is retried with --even-if-applied, since the bag never had it. There must be 10 coins.
    In the control the backup is taken after the payment."""
    with Upgradable("record_world") as world:
        file = world.folder / "world"
        open_with_a_hero(world)
        run(world, "/room:a", ["add", 10])
        if not control:
            world.must("backup", file)
        run(world, "/room:a", ["add", -7 % 2**64], ["send", BAG, "gift", [["add", 7]]])
        letters(world)
        if control:
            world.must("backup", file)
        run(world, "/", ["delete", "room", "a"])
        world.must("restore", file, "--context", "/room:a", "--in-place")
        run(world, HERO, ["create", "bag", "x", []])
        world.loom("dead-letters", "retry", letters(world)[0]["id"], "--even-if-applied", "--to", BAG)
        poll(lambda: run(world, BAG, ["sum"]) != "0", 30 if control else 3)
        coins = sum(int(run(world, path, ["sum"])) for path in ("/room:a", BAG))
    return coins == 10, f"10 coins have become {coins}"


@check
@marks.slow
def letters_reach_the_second_context(control):
    """A letter finds an unused address. A first context comes there and is deleted, and the world is restored. A
    second comes, and must get nothing from a retry. In the control there is no restore."""
    with Upgradable("record_world") as old, Upgradable("record_world", founded=False) as new:
        open_with_a_hero(old)
        run(old, "/room:a", ["send", BAG, "gift", [["add", 7]]])
        letters(old)
        time.sleep(0.5)
        run(old, HERO, ["create", "bag", "x", []])
        run(old, HERO, ["delete", "bag", "x"])
        world = old if control else restore(old, new)
        run(world, HERO, ["create", "bag", "x", []])
        letters(world)
        world.must("dead-letters", "retry", "--from", "/")
        poll(lambda: run(world, BAG, ["sum"]) != "0", 3)
        coins = run(world, BAG, ["sum"])
    return coins == "0", f"the second context has {coins} coins"
