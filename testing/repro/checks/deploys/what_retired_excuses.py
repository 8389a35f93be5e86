"""Builds that `loom check-build` passes, and that then lose, misread or can't read what is stored."""

import time

from lab import check, outcome, poll, require
from support.chosen_builds import ChosenBuilds


@check
def omitted_member_keeps_its_value_under_a_new_default(control):
    """A hero's kit has a list of weapons, with `#[serde(default, skip_serializing_if = "Vec::is_empty")]`. He has sold
    them all, so an empty list is stored. The next build writes every member, and has a `#[serde(default)]` that gives
    new heroes a sword. "A value is the same after it has been stored", so either that build is refused, or he still has
    no weapon. The control looks at his empty list of tools, which has the same history without
    `skip_serializing_if`."""
    with ChosenBuilds("retired_builds", "omitting_before") as cluster:
        cluster.do("/", "equip", {"weapons": ["bow"], "tools": []} if control else {"weapons": [], "tools": ["saw"]})
        before = cluster.do("/", "items")
        if not cluster.deploy("omitting_after"):
            return True, cluster.refusal()
        after = cluster.do("/", "items")
    return after == before, f"his weapons and tools were {before}, and are {after}"


@check
def struct_that_denies_unknown_members_can_retire_one(control):
    """A bag has `deny_unknown_fields`. The next build removes its gems as the manual says: "Raise the `version`, and
    say so: `retired = ["bag.gems"]`". Either that build is refused, or it reads the bag's coins. The control is a sack
    without that option."""
    with ChosenBuilds("retired_builds", "strict_before") as cluster:
        cluster.do("/", "fill", {"coins": 70})
        if not cluster.deploy("strict_after"):
            return True, cluster.refusal()
        reply = cluster.call("/", "coins", {"of_bag": not control})
        turned_back = (
            ""
            if outcome(reply) == 70
            else f"; turning back is {'allowed' if cluster.deploy('strict_before') else 'refused'}"
        )
    return outcome(reply) == 70, f"its coins are {reply.get('ok') or reply}{turned_back}"


@check
def retiring_a_member_in_one_place_spares_another(control):
    """A hero's goods are two bags of one type, for the arena and at the bank, and each bag has a purse. The next build
    has no gems in purses, and declares only `retired = ["goods.arena.purse.gems"]`. A build that drops a member
    "without naming it in `retired`" is refused, so the gems at the bank must stay. In the control the member that goes
    is one level higher, in the bag itself."""

    def bag(gems):
        return {"keys": gems, "purse": {"coins": 1, "gems": gems}}

    with ChosenBuilds("retired_builds", "bags_before") as cluster:
        cluster.do("/", "store", {"goods": {"arena": bag(2), "bank": bag(500)}})
        if not cluster.deploy("bags_without_keys" if control else "bags_without_gems"):
            return True, cluster.refusal()
        cluster.do("/", "earn")
        bank = cluster.http(0, "/v1/inspect?context=/")[1]["fields"]["goods"]["bank"]
    return False, f"the build was let in, and the bank's bag is now {bank}"


@check
def retiring_a_field_spares_the_method_of_its_name(control):
    """A hero has a field `bonus`, and a timer that is to call his method `bonus(coins: 100)`. The next build gives up
    the field, with `retired = ["bonus"]`, and also renames that method's argument, which it does not declare. Either
    the build is refused, or the timer pays. In the control the field that is given up has another name."""
    with ChosenBuilds("retired_builds", "bonus_before") as cluster:
        due = time.monotonic() + 25
        cluster.do("/", "promise", {"coins": 100, "after_ms": 25_000})
        if not cluster.deploy("bonus_without_streak" if control else "bonus_without_bonus"):
            return True, cluster.refusal()
        require(time.monotonic() < due, "the rollout took too long")
        poll(lambda: cluster.do("/", "coins"), due + 4 - time.monotonic(), 0.5)
        coins, (_, letters) = cluster.do("/", "coins"), cluster.command("dead-letters")
    return (
        coins == 100,
        f"the build was let in, and the timer paid {coins} of 100 coins. `loom dead-letters`: {letters}",
    )


@check
def field_that_was_once_retired_is_still_held_to_its_conversion(control):
    """A map from floors to chests is given up, with `retired = ["chests"]`, of which the manual says "leave that
    there". A later build takes it up again as the manual says, by a higher `version` and `converts = ["chests"]`. Its
    keys are now unsigned, and its upgrade forgets to rewrite them. "If the field still has … a key of the former
    encoding, the event is rejected with `handler_failed`". In the control the name has been taken out of `retired`."""
    with ChosenBuilds("retired_builds", "floors_before") as cluster:
        cluster.do("/", "bury", {"floor": 3, "coins": 70})
        require(cluster.deploy("floors_without"), cluster.said)
        if not cluster.deploy("floors_not_retired" if control else "floors_still_retired"):
            return True, cluster.refusal()
        got = outcome(cluster.call("/", "chests"))
    return got == "handler_failed", f"the chest was buried on floor 3, and the call gives {got}"
