"""Shared tables that commit 6e0c0c2c has published, with `apps/types_world.rs`."""

import time

import marks
from lab import check, poll, require
from support.upgradable import Upgradable

HALL = "/hall:a"


@check
@marks.needs_old_programs
def admin_table_is_empty_after_upgrade(control):
    """A sword costs 1. The nodes are stopped for the upgrade one after the other, and the root publishes another table
    of 10 MB in between. They start in the reverse order, and the root sets the price to 2 in between. The hall on the
    second node must never find the sword missing, which it tells by a price of 0. Each flush takes 5 ms longer, so
    that the large table needs seconds to spread. In the control the nodes begin with this build."""
    world = Upgradable("types_world", 2, 0, flags=["--no-balancing"], is_old=not control)
    world.environment = lambda cluster, _: cluster.slow_disk("fdatasync", cluster.folder / "slow", 5)
    with world:
        late = 1 - (first := world.where("/"))
        world.do("/", "open", {"hall": "a"})
        world.pin(HALL, late)
        world.do("/", "set_price", {"coins": 1})
        require(poll(lambda: world.do(HALL, "price") == 1, 10), "the price took no effect")
        for row in range(0, 10_000, 100):
            world.do("/", "stage_monsters", {"from": row, "count": 100})
        (world.folder / "slow").touch()
        world.stop(late)
        world.do("/", "publish_monsters")
        world.upgrade([first])
        world.do("/", "open", {"hall": "b"})
        time.sleep(3)
        world.do("/", "set_price", {"coins": 2})
        world.start(late)
        prices = []

        def has_new_price():
            prices.append(world.do(HALL, "price", limit=40, timeout=40))
            return prices[-1] == 2

        require(poll(has_new_price, 40, 0), "the new price took no effect")
    return 0 not in prices, f"the price went from 1 to 2, and the hall read {sorted(set(prices))}"
