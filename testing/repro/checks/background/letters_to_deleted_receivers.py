"""Dead letters whose receiver was deleted before they came, and a new context at its address."""

import time

import marks
from lab import check, poll, require
from support.record_world import OLD, open_world, restore, run
from support.upgradable import Upgradable

NAMESAKE = ["create", "room", "x", []]


def leave_letter(world: Upgradable) -> None:
    """One event sends `x` 7 coins and deletes it. It deletes the sender too, so the rejection goes to no handler."""
    open_world(world)
    send = ["at", "/room:c", [["send", OLD, "gift", [["add", 7]]]], 0]
    run(world, "/", send, ["at", "/room:a", [["delete", "room", "x"]], 0], ["delete", "room", "c"])
    require(poll(lambda: world.listed("dead-letters"), 30), "the follow-up did not become a dead letter")


def retry(world: Upgradable) -> tuple[bool, str]:
    """Retries the letter, and tells whether the new `x` has got nothing."""
    require(poll(lambda: world.listed("dead-letters"), 30), "the letter is gone")
    world.must("dead-letters", "retry", "--from", "/")
    require(poll(lambda: world.listed("dead-letters") or run(world, OLD, ["sum"]) != "0", 30), "the retry did not end")
    coins = run(world, OLD, ["sum"])
    return coins == "0", f"the new context has {coins} coins"


@check
@marks.slow
def seal_restored_letter_pays_a_namesake(control: bool) -> tuple[bool, str]:
    """The world is restored with such a letter. A new context gets its receiver's name, and the letter is retried. The
    new context must get nothing. In the control there is no restore."""
    with Upgradable("record_world") as old, Upgradable("record_world", founded=False) as new:
        leave_letter(old)
        world = old if control else restore(old, new)
        run(world, "/room:a", NAMESAKE)
        return retry(world)


@check
@marks.slow
def seal_longer_window_pays_a_namesake(control: bool) -> tuple[bool, str]:
    """With a retry window of 2 s, the address of such a letter is left to forget its context, which takes minutes. The
    node restarts with the default window, a new context gets the name, and the letter is retried. The new context must
    get nothing. In the control the node restarts with the short window."""
    short = ["--retry-window", "2"]
    with Upgradable("record_world", flags=short) as world:
        leave_letter(world)
        for _ in range(250):
            time.sleep(1)
            run(world, "/room:b", ["add", 1])
        if not control:
            world.flags = world.flags[: -len(short)]
        world.restart(0, world.build)
        run(world, "/room:a", NAMESAKE)
        return retry(world)
