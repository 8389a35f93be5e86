"""Restores in place that meet tasks, upgrades or bans. Most run `apps/record_world.rs`."""

import time

import marks
from lab import check, outcome, poll, require
from support.record_world import PAY, coins, delete_and_restore, open_world, run, tried_keys
from support.upgradable import Upgradable


def finish_tasks(world):
    """Retries what is parked for a while, since a try may ask for an operator."""
    for _ in range(4):
        world.must("tasks", "retry", "--from", "/")
        time.sleep(0.7)


@check
def admin_restored_task_pays_again(control):
    """A task's `#[on_finished]` is to send 7 coins to another room. It does so after the backup. The task's room is
    deleted and restored, and the parked tasks are retried. The other room must have 7 coins. In the control a timer
    sends them."""
    with Upgradable("record_world") as first, Upgradable("record_world", founded=False) as world:
        open_world(first)
        seed, file = first.folder / "seed", world.folder / "world"

        # A restore gives a task that stays open for as long as the check needs.
        def has_open_task():
            run(first, "/room:c", ["drain"])
            run(first, "/room:a", ["timer", "t", 4000, "order", [PAY]] if control else ["task", "order", [PAY]])
            first.must("backup", seed, "--force")
            return not coins(first)

        require(poll(has_open_task, 20), "each task ended before its backup")
        world.must("restore", seed, "--tolerate", "0")
        require(control or len(world.listed("tasks")) == 1, "the task ended before the backup")
        world.must("backup", file)
        finish_tasks(world)
        require(poll(lambda: coins(world) == 7, 10), "the payment did not arrive")
        delete_and_restore(world, file)
        finish_tasks(world)
        got, letters = coins(world), world.listed("dead-letters")
    return got == 7, f"one payment of 7 coins brought {got}, and {len(letters)} dead letters are held"


@check
def admin_repeated_task_has_another_key(control):
    """A timer is to start a task, and does so after the backup. Its room is deleted and restored, and the parked tasks
    are retried. The provider must see one key. In the control the room is deleted before the timer is due."""
    with Upgradable("record_world") as world:
        open_world(world)
        file = world.folder / "world"
        run(world, "/room:a", ["timer", "t", 4000, "renewal", [["task", "charge", []]]])
        world.must("backup", file)
        require(not tried_keys(world), "the backup took too long")
        if not control:
            require(poll(lambda: tried_keys(world), 10), "the timer did not fire")
            finish_tasks(world)
        delete_and_restore(world, file)
        time.sleep(4)
        finish_tasks(world)
        keys = tried_keys(world)
    return len(keys) == 1, f"the provider was called with the keys {sorted(keys)}"


@check
@marks.needs_old_programs
def admin_restore_resumed_after_upgrade(control):
    """A timer sends 7 coins to another room after the backup. Its room is deleted, and the restore is interrupted.
    Loom is upgraded, and the restore resumed. The other room must have 7 coins. In the control this build begins the
    restore."""
    with Upgradable("record_world", is_old=not control) as world:
        open_world(world)
        file = world.folder / "world"
        for number in range(100):
            run(world, "/room:a", ["create", "room", f"r{number}", [["load", 0, number, 200_000]]])
        run(world, "/room:a/room:x", ["timer", "t", 5000, "order", [PAY]])
        world.must("backup", file)
        require(not coins(world), "the backup took too long")
        require(poll(lambda: coins(world), 10), "the timer did not fire")
        run(world, "/", ["delete", "room", "a"])
        with world.spawn("restore", file, "--context", "/room:a") as command:
            has_begun = poll(lambda: world.do("/room:a", "loom.restore.probe", token=world.operator), 30, 0.002)
            command.kill()
        require(has_begun and coins(world) == 7, "the restore was not interrupted")
        world.upgrade()
        world.await_health()
        world.must("restore", file, "--context", "/room:a", "--resume")
        time.sleep(2)
        got, letters = coins(world), world.listed("dead-letters")
    return got == 7, f"one payment of 7 coins brought {got}, and {len(letters)} dead letters are held"


@check
def admin_lifted_ban_returns(control):
    """Ada is banned during one backup, and the ban is lifted before the next. A new cluster is restored from the later
    one. There a room is deleted, and restored from the earlier one. Ada must still be served. In the control the room
    is restored in the first cluster."""
    with Upgradable("record_world") as first, Upgradable("record_world", founded=False) as second:
        open_world(first)
        earlier, later = first.folder / "earlier", first.folder / "later"
        first.must("ban", "ada")
        first.must("backup", earlier)
        first.must("unban", "ada")
        first.must("backup", later)
        second.must("restore", later, "--tolerate", "0")
        world = first if control else second

        def answer():
            return outcome(world.call("/room:c", "ask", {"id": "", "program": '[["sum"]]'}, world.token("ada")))

        require(answer() == "0", "Ada is not served")
        delete_and_restore(world, earlier)
        got = answer()
    return got == "0", f"after the restore of another room, Ada gets `{got}`"


@check
def admin_restored_context_upgrades_again(control):
    """An account's `#[upgrade]` sends a follow-up to another region. It runs after the backup, by `loom upgrade`. The
    account's region is deleted and restored, and upgraded again. The other region must have one follow-up. In the
    control the backup is taken after the upgrade."""
    with Upgradable("deploy_rolling", build="first") as world:
        counter, town, file = world.town("eu", "east"), world.town("us", "west"), world.folder / "world"
        world.do("/", "sign_up", {"town": town, "name": "ada"})
        world.must("backup", file)
        world.deploy("second")
        world.must("upgrade")
        require(poll(lambda: world.do(counter, "upgraded"), 10), "the upgrade sent nothing")
        if control:
            world.must("backup", file, "--force")
        world.do("/", "raze", {"region": "us"})
        is_restored, said = world.loom("restore", file, "--context", "/region:us")
        require(is_restored or "--yes" in said, said)
        world.must("upgrade")
        time.sleep(1)
        count, letters = world.do(counter, "upgraded"), world.listed("dead-letters")
    return count == 1, f"the follow-up arrived {count} times, and {len(letters)} dead letters are held"
