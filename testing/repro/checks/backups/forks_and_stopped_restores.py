"""Faults of forks and of subtrees' restores that are still open. Each docstring begins with the bug's id."""

import shutil
import subprocess

import lab
import marks
from lab import check, is_ok, outcome, require
from support.record_world import open_world, run
from support.restore_world import Game, delete_a_large_region, interrupt_restore
from support.upgradable import Upgradable

EAST = "/region:east"


@check
@marks.needs_old_programs
def rescue_left_torn_fork_of_an_earlier_release(control):
    """fork-8. Under the earlier release a room moves from the first node to the second, after the second's snapshot and
    before the first's. Their fork must be refused, or serve a game server nothing. In the control the first build is
    this one too."""
    with Upgradable("record_world", 2, 0, flags=["--no-balancing"], is_old=not control) as world:
        open_world(world)
        first = world.where("/")
        second = 1 - first
        world.stop_all()
        shutil.copytree(world.data(second), world.folder / "snapshot")
        world.start_all()
        world.await_health()
        world.pin("/room:a", second)
        run(world, "/room:a", ["add", 7])
        world.stop_all()
        world.settings[second] = {"data": "snapshot"}
        world.take_id()
        for node in world.nodes:
            command = [lab.programs / "record_world", "fork", "--data", world.data(node), "--label", "test"]
            done = subprocess.run(command, capture_output=True, text=True)
            if done.returncode:
                return not control and "--even-if-torn" in done.stderr, f"`fork` said: {done.stderr}"
        world.upgrade()
        reply = world.call("/room:b", "run", {"id": "", "program": '[["add", 1]]'}, limit=5)
    return not is_ok(reply), f"an event got `{outcome(reply)}`"


@check
@marks.open_bug("K72")
def rescue_left_stopped_restore_stays_closed(control):
    """K72. A region's restore is killed part-way. Within 15 s the region must be there or not, and no longer closed. In
    the control the restore is resumed."""
    with Game() as game:
        file = delete_a_large_region(game)
        interrupt_restore(game, file, EAST).communicate()
        if control:
            game.must("restore", file, "--context", EAST, "--resume")
        reply = game.call(f"{EAST}/town:a", "balance", limit=15)
    return is_ok(reply) or outcome(reply) == "no_such_context", f"a read got `{outcome(reply)}`"


@check
@marks.open_bug("backup-2")
def rescue_left_subtree_is_not_spread(control):
    """backup-2. A region of 100 MB is restored into two nodes with disks of 256 MiB. Both must get some of its towns.
    In the control it is restored as a part of the whole world."""
    with Game(2, 0) as old, Game(2, 0, disk_mib=256, founded=not control) as new:
        towns, file = [old.town("east", f"t{number}") for number in range(10)], old.folder / "world"
        for town in towns:
            old.do(town, "breed", {"first": 0, "count": 100, "bytes": 100_000})
        old.must("backup", file)
        require(*new.restore(file, *([] if control else ["--context", EAST])))
        nodes = {new.where(town) for town in towns}
    return len(nodes) == 2, f"the towns are on the nodes {sorted(nodes)}"
