"""Restores of subtrees that are interrupted, repeated, or taken from a rescue."""

import os
import pty
import signal

import marks
from lab import check, is_ok, poll, require
from support.record_world import LEAVE, NEW, OLD, open_world, run, tried_keys
from support.restore_world import Fork, Game, delete_a_large_region, interrupt_restore
from support.upgradable import Upgradable


def deploy_cents(game):
    game.deploy("cents")
    game.town("west", "b")


def judge_cents(game, restored, said):
    if not restored:
        return "upgrade" in said, said[:200]
    game.must("upgrade")
    cents = dict(game.do("/", "treasuries"))["/region:east"]
    return cents == 500, f"500 cents came back as {cents}; the command said: {said[:60]}"


@check
@marks.timed
def shift_resume_misses_owners_upgrade(control):
    """shift-1. docs/recovery.md: if an owner's `version` has risen since the backup, the restore names it and asks.

    A region with 5 coins is deleted, and its restore is interrupted. A deploy follows, whose upgrade of the root turns
    coins into cents. Unless `--resume` fails, the region must have 500 cents. In the control the restore begins after
    the deploy."""
    with Game() as game:
        file, flags = delete_a_large_region(game), [] if control else ["--resume"]
        if not control:
            interrupt_restore(game, file, "/region:east").communicate()
        deploy_cents(game)
        return judge_cents(game, *game.loom("restore", file, "--context", "/region:east", *flags))


@check
@marks.timed
def shift_restore_overlaps_owners_upgrade(control):
    """shift-1. The same, but the command is only slow: it is paused during the deploy. In the control it ends first."""
    with Game() as game:
        command = interrupt_restore(game, delete_a_large_region(game), "/region:east", signal.SIGSTOP)
        if not control:
            deploy_cents(game)
        command.send_signal(signal.SIGCONT)
        said = command.communicate(timeout=100)[0]
        if control:
            deploy_cents(game)
        return judge_cents(game, command.returncode == 0, said)


@check
@marks.timed
def shift_resume_doubles_an_owner(control):
    """shift-1. docs/recovery.md: a restore in place names the subtree's owners that have changed owner, and asks.

    A room's restore is interrupted, and the room's owner then changes owner. Unless `--resume` fails, that owner must
    exist once. In the control the restore begins after the change."""
    with Upgradable("record_world") as world:
        file, root = world.folder / "world", f"{OLD}/room:y"
        open_world(world)
        run(world, OLD, ["create", "room", "y", []])
        for number in range(100):
            run(world, root, ["create", "room", f"r{number}", [["load", 0, number, 200_000]]])
        world.must("backup", file)
        run(world, OLD, ["delete", "room", "y"])
        if not control:
            interrupt_restore(world, file, root).communicate()
        run(world, "/", LEAVE)
        restored, said = world.loom("restore", file, "--context", root, *["--resume"] * (not control))
        if not restored:
            return NEW in said, said[:200]
        paths = [path for path in (OLD, NEW) if is_ok(world.call(path, "ask", {"id": "", "program": "[]"}))]
    return paths == [NEW], f"the owner is at {paths}; the command said: {said[:70]}"


@check
@marks.timed
def shift_later_backup_charges_again(control):
    """shift-2. docs/recovery.md: tasks that a backup's overdue timers start are parked.

    A cluster for testing has a room from the real one. To refresh it, the room is deleted, and restored from a new
    backup. A timer of that backup has charged a card in the real cluster meanwhile. The copy must charge nobody. In the
    control the copy has not had the room before."""
    with Upgradable("record_world") as real, Upgradable("record_world") as copy:
        earlier, later = real.folder / "earlier", real.folder / "later"
        open_world(real)
        real.must("backup", earlier)
        if not control:
            copy.must("restore", earlier, "--context", "/room:a")
            run(copy, "/", ["delete", "room", "a"])
        run(real, "/room:a", ["timer", "t", 4000, "renewal", [["task", "charge", []]]])
        real.must("backup", later)
        require(not tried_keys(real), "the backup took too long")
        require(poll(lambda: tried_keys(real), 10), "the timer did not fire")
        copy.must("restore", later, "--context", "/room:a")
        require(poll(lambda: tried_keys(copy) or copy.listed("tasks"), 10), "the restored timer did not fire")
        keys = tried_keys(real) | tried_keys(copy)
    return len(keys) == 1, f"the provider saw {len(keys)} keys for one charge"


@check
def shift_fork_lacks_later_bans(control):
    """shift-3. docs/recovery.md: a backup's bans are in force before anything is loaded, also for a subtree.

    Mallory is banned after a cluster has been forked. A region of a later backup is restored into the fork, which must
    then refuse her. In the control it is restored into a new cluster."""
    with Game() as real:
        real.town("west", "b")
        real.stop_all()
        with Game() if control else Fork(real) as copy:
            real.start_all()
            real.await_health()
            town, file = real.town("east", "a"), real.folder / "world"
            real.must("ban", "mallory")
            real.must("backup", file)
            said = copy.must("restore", file, "--context", "/region:east")
            is_served = is_ok(copy.call(town, "donate", token=copy.token("mallory")))
    return not is_served, f"Mallory is {'served' if is_served else 'refused'}; the command said: {said[:70]}"


@check
def shift_rescued_subtree_lacks_tables(control):
    """shift-4. docs/recovery.md: a subtree's restore asks if there were shared tables, and this cluster has none.

    A region is taken out of a rescue into a new cluster. Unless the command fails, the town must see the price that was
    published. In the control it is taken out of a backup."""
    with Game() as old, Game() as new:
        town, file = old.town("east", "a"), old.folder / "world"
        old.do("/", "tune", {"item": "cup", "coins": 100})
        require(poll(lambda: old.do(town, "price", {"item": "cup"}), 10), "the price did not take effect")
        old.save(file, by_backup=control)
        restored, said = new.loom("restore", file, "--context", "/region:east")
        if not restored:
            return "shared tables" in said, said[:200]
        price = new.do(town, "price", {"item": "cup"})
    return price == 100, f"a price of 100 is now {price}; the command said: {said[:70]}"


def decline(world, arguments, by_ctrl_c):
    """Runs `loom restore` at a terminal, and does not agree."""
    os.environ.pop("LOOM_RESTORE_IN_PLACE", None)
    keyboard, terminal = pty.openpty()
    with world.spawn("restore", *arguments, stdin=terminal) as command:
        said = ""
        while not said.endswith("[y/N] "):
            require(character := command.stdout.read(1), f"it did not ask: {said}")
            said += character
        if by_ctrl_c:
            command.send_signal(signal.SIGINT)
        else:
            os.write(keyboard, b"n\n")
    os.close(keyboard)
    os.close(terminal)


@check
def shift_ctrl_c_at_the_question(control):
    """shift-5. P108: a restore that is not agreed to changes nothing.

    An operator sees at the question that he has named the wrong backup, and presses Ctrl-C. The right backup must then
    be restored. In the control he answers no."""
    with Game() as game:
        wrong, right = game.folder / "wrong", game.folder / "right"
        game.town("east", "a")
        game.must("backup", wrong)
        game.do("/region:east", "fund", {"coins": 5})
        game.must("backup", right)
        game.do("/", "raze", {"region": "east"})
        decline(game, [wrong, "--context", "/region:east"], by_ctrl_c=not control)
        restored, said = game.loom("restore", right, "--context", "/region:east", "--yes")
    return restored, f"the command said: {said[:200]}"
