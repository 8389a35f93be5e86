"""A world that is restored on nodes whose clocks are behind. With `apps/record_world.rs`."""

import time

from lab import check, poll, require
from support import shifted_clocks
from support.record_world import open_world, run, tried_keys
from support.upgradable import Upgradable


@check
def restore_on_slow_clocks_repeats_no_task(control):
    """K220. A backup has a timer that starts a task, which the old cluster then runs. It is restored on a node whose
    clock is an hour behind, and that clock is set right. The task must not be tried again. In the control the clock is
    always right."""
    new = Upgradable("record_world", founded=False)
    usual, behind_s = new.environment, 0 if control else 3600

    def environment(cluster, node):
        variables = shifted_clocks.environment(cluster, node)
        shifted_clocks.shift_clock(cluster, node, -behind_s)
        return usual(cluster, node) | variables

    new.environment = environment
    with Upgradable("record_world") as old, new:
        file = old.folder / "world"
        open_world(old)
        run(old, "/room:a", ["timer", "t", 8000, "renewal", [["task", "charge", []]]])
        old.must("backup", file)
        require(not tried_keys(old), "the backup was too late")
        require(poll(lambda: tried_keys(old), 20), "the old cluster did not try the task")
        old.stop_all()
        new.must("restore", file, "--tolerate", "0", "--yes")
        new.stop_all()
        behind_s = 0
        new.start_all()
        new.await_health()
        require(poll(lambda: tried_keys(new) or new.listed("tasks"), 30), "the timer did not fire")
        time.sleep(1)
        tries = len(tried_keys(new))
    return tries == 0, f"the new cluster tried {tries} tasks"
