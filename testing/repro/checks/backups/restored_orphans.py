"""Parked tasks of deleted contexts that a restore in place brings back. With `apps/record_world.rs`."""

import time

from lab import check, poll, require
from support.record_world import PAY, coins, delete_and_restore, open_world, run
from support.upgradable import Upgradable


def finish_tasks(world):
    """Retries each unmarked task by its id for a while, since a try may ask for an operator."""
    for _ in range(6):
        for task in world.listed("tasks"):
            if not task["may_be_applied"]:
                world.must("tasks", "retry", task["id"])
        time.sleep(0.7)


@check
def restored_orphan_pays_once(control):
    """docs/recovery.md, "In place": what the backup has pending is not done to the outside again.

    A shop is deleted with a task whose `#[on_finished]` sends 7 coins to another room, and is opened again. After a
    backup the task is retried, and pays. The shop's owner is deleted and restored, and all tasks that have no mark are
    retried. The other room must have 7 coins. In the control the backup is taken after the payment."""
    with Upgradable("record_world") as world:
        open_world(world)
        file, order = world.folder / "world", ["kid", "room", "x", [["task", "order", [PAY]]], 0]
        run(world, "/room:a", order, ["delete", "room", "x"], ["create", "room", "x", []])
        require(poll(lambda: [it["orphaned"] for it in world.listed("tasks")] == [True], 10), "no task was left")
        if not control:
            world.must("backup", file)
        finish_tasks(world)
        require(poll(lambda: coins(world) == 7, 10), "the payment did not arrive")
        if control:
            world.must("backup", file)
        delete_and_restore(world, file)
        finish_tasks(world)
        got, letters = coins(world), world.listed("dead-letters")
    return got == 7, f"one payment of 7 coins brought {got}, and {len(letters)} dead letters are held"
