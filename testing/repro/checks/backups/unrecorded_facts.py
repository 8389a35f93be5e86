"""What a restore gets wrong because no disk records it."""

import os
import tempfile
from pathlib import Path
from unittest import mock

import lab
import marks
from lab import check, poll, require
from support.consumers import Consumer, kept
from support.live_world import HALL, World
from support.record_world import PAY, coins, open_world, run
from support.upgradable import Upgradable


@check
def restore_doubles_a_clients_payment(control):
    """A client has a room pay its 7 coins to another after the backup. The room is deleted, and restored by a script.
    That must be refused, or leave 7 coins in all. In the control the backup is taken after the payment."""
    with Upgradable("record_world") as world:
        open_world(world)
        file = world.folder / "world"
        run(world, "/room:a", ["add", 7])
        world.must("backup", file)
        run(world, "/room:a", ["drain"])
        run(world, "/room:a", PAY)
        require(poll(lambda: coins(world), 10), "the payment did not arrive")
        if control:
            world.must("backup", file, "--force")
        run(world, "/", ["delete", "room", "a"])
        with mock.patch.dict(os.environ, LOOM_RESTORE_IN_PLACE="false"):
            is_restored, said = world.loom("restore", file, "--context", "/room:a")
        if not is_restored:
            return "--yes" in said, said
        total = coins(world) + int(run(world, "/room:a", ["sum"], event="ask"))
    return total == 7, f"7 coins have become {total}"


def walk(cluster, first, count):
    had = kept(cluster, "steps")[1]
    cluster.do(HALL, "walk", {"first": first, "count": count})
    require(poll(lambda: kept(cluster, "steps")[1] == had + count, 10), "the records did not reach their feed")


@check
@marks.needs_old_programs
def restore_old_cursor_is_believed(control):
    """Like `live_cursor_after_restore`, but under commit 6e0c0c2c until the restored world's records have expired. In
    the control all of it runs under this build."""
    require(earlier := os.environ.get("OLD_PROGRAMS"), "set OLD_PROGRAMS to a folder with programs of commit 6e0c0c2c")
    consumer, present = Consumer("steps"), lab.programs
    programs = mock.patch.object(lab, "programs", present if control else Path(earlier))
    with programs, tempfile.TemporaryDirectory(prefix="loom-repro-") as folder:
        with World() as old:
            walk(old, 0, 100)
            old.must("backup", f"{folder}/world")
            walk(old, 100, 500)
            require(len(consumer.catch_up(old)[0]) == 600, "the consumer lacks records")
        with World(founded=False) as new:
            new.must("restore", f"{folder}/world", "--tolerate", "0")
            walk(new, 1000, 500)
            require(poll(lambda: kept(new, "steps")[0] == 0, 20), "the records were kept for too long")
            new.stop_all()
            lab.programs, new.program = present, present / Path(new.program).name
            new.start_all()
            new.await_health()
            _, missed = consumer.catch_up(new)
    return missed >= 500, f"it has missed 500 records since the restore, and was told of {missed}"
