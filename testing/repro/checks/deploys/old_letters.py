"""Dead letters that an earlier release has kept. $OLD_PROGRAMS is a folder with the programs of commit 6e0c0c2c."""

import marks
from lab import check, poll, require
from support.record_world import SHOP, UNLESS_CLOSED, open_world, run
from support.upgradable import Upgradable


@check
@marks.slow
def keeper_old_letter_pays_a_namesake(control):
    """Under the earlier release a shop's timer, which would add 7 coins, becomes a dead letter, and the shop is
    deleted. The world is restored into this build, another shop gets the name, and the dead letters are retried. The
    new shop must get nothing. In the control the first build is this one too."""
    with Upgradable("record_world", is_old=not control) as old, Upgradable("record_world", founded=False) as new:
        file = new.folder / "world"
        open_world(old)
        run(old, SHOP, ["create", "room", "closed", []], ["timer", "t", 1, "order", [UNLESS_CLOSED, ["add", 7]]])
        require(poll(lambda: old.listed("dead-letters"), 30), "the timer did not fail")
        run(old, "/room:a", ["delete", "room", "x"])
        old.must("backup", file)
        old.stop_all()
        new.must("restore", file, "--tolerate", "0")
        run(new, "/room:a", ["create", "room", "x", []])
        new.must("dead-letters", "retry", "--from", "/")
        require(poll(lambda: new.listed("dead-letters") or run(new, SHOP, ["sum"]) != "0", 30), "the letter is gone")
        coins = run(new, SHOP, ["sum"])
    return coins == "0", f"the new shop has {coins} coins"
