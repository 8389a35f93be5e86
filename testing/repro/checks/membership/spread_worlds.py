"""What `loom spread` leaves, and rules of placement for a kind."""

import collections
import time

import marks
from lab import check, require
from support.restore_world import Game

REGIONS = [f"/region:r{number}" for number in range(12)]


def populate(game):
    for region in REGIONS:
        game.do("/", "found_many", {"region": region.partition(":")[2], "first": 0, "count": 200})


def regions_by_node(game):
    return sorted(collections.Counter(map(game.where, REGIONS)).values())


def spread(game):
    time.sleep(5)
    said = game.must("spread")
    require("For 12 hours" in said and len(regions_by_node(game)) == 3, f"the world is not spread: {said}")
    return regions_by_node(game)


def stays_spread(game, before):
    time.sleep(60)
    after = regions_by_node(game)
    return after == before, f"the nodes had {before} regions, and now have {after}"


@check
@marks.slow
@marks.open_bug("steward-6")
def spread_outlasts_a_stop_of_all_nodes(control):
    """docs/autoscaling.md: for 12 hours, only load, a disk or a rule moves what has been spread.

    An idle world is spread over three nodes. All are stopped together, as for a new release of Loom, and started
    again. A minute later each must have its regions. In the control they restart one by one."""
    with Game(3, 1) as game:
        populate(game)
        before = spread(game)
        time.sleep(5)
        if control:
            game.restart_one_by_one()
        else:
            for process in game.processes.values():
                process.terminate()
            game.stop_all()
            game.start_all()
            game.await_health()
        return stays_spread(game, before)


@check
@marks.slow
@marks.open_bug("steward-7")
def spread_holds_what_was_even_already(control):
    """The same promise. The regions have been moved to three nodes, so `loom spread` has nothing to move, and gives its
    word for 12 hours. The nodes restart one by one, which ends the ten minutes for which a move holds. A minute later
    each must have its regions. In the control `loom spread` has moved them itself."""
    with Game(3, 1) as game:
        populate(game)
        for number, region in enumerate([] if control else REGIONS):
            game.must("move", region, f"n{number % 3}")
        before = spread(game)
        game.restart_one_by_one()
        return stays_spread(game, before)


@check
@marks.slow
@marks.open_bug("steward-8")
def spread_keeps_the_pin_of_a_kind(control):
    """P59. All towns are pinned to the node that has the world. Half a minute after `loom spread` they must still be
    there. The control has no `loom spread`."""
    with Game(3, 1) as game:
        home = game.where("/")
        game.must("rules", "town", "pin", f"n{home}")
        populate(game)
        time.sleep(15)
        if not control:
            game.must("spread")
        time.sleep(30)
        places = collections.Counter(f"n{game.where(f'{region}/town:0')}" for region in REGIONS)
    return set(places) == {f"n{home}"}, f"twelve towns that are pinned to n{home} are at {dict(places)}"
