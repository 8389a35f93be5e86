"""What no node can tell from its disk and its peers. Each docstring begins with the bug's id."""

import os
import shutil
import signal
from datetime import UTC, datetime
from unittest import mock

from lab import check, is_ok, outcome, poll, require
from support.backup_world import offline
from support.restore_world import Game


@check
def rescue_known_old_copy_passes_for_the_latest(control):
    """K5, a limit in docs/guarantees.md. A lone node's disk is copied between two events. A rescue of the copy must say
    what it rests on, and be whole as of that copy. In the control the rescue also gets the latest disk, with a lost
    log, and must not be whole."""
    with Game() as game, Game(founded=False) as new:
        town, copy, file = game.town("east", "a"), game.folder / "copy", game.folder / "world"
        game.do(town, "donate")
        game.stop_all()
        shutil.copytree(game.data(0), copy)
        game.start_all()
        game.do(town, "donate")
        game.stop_all()
        shutil.rmtree(game.data(0) / "log")
        code, said = offline("rescue", file, copy, *[game.data(0)] * control)
        if control:
            return code == 4, f"the rescue ended with {code}"
        new.must("restore", file, "--tolerate", "0")
        balance = new.do(town, "balance")
    is_as_stated = code == 0 and "unless a directory is an old copy" in said and balance == 1
    return is_as_stated, f"the rescue ended with {code}, and has {balance} of the copy's 1 coin"


def both_confirm(stops, rescues=False, flags=()):
    """Whether an old cluster confirms an event after a new one is made of its backup, or of a copy of its disk."""
    with (
        Game(flags=flags) as old,
        Game(founded=False) as new,
        mock.patch.dict(os.environ, LOOM_RESTORE_AS_COPY="false"),
    ):
        town, file = old.town("east", "a"), old.folder / "world"
        if rescues:
            old.stop_all()
            shutil.copytree(old.data(0), old.folder / "copy")
            old.start_all()
            old.await_health()
        else:
            old.must("backup", file)
        if stops:
            old.stop_all()
        code, said = offline("rescue", file, old.folder / "copy") if rescues else (0, "")
        vouches = ["--stopped-at", datetime.now(UTC).isoformat()] if stops and flags else []
        restored, said = (False, said) if code else new.restore(file, *vouches)
        require(restored or (not stops and ("can't be asked" if flags else "has not been stopped") in said), said)
        return all(is_ok(it.call(town, "donate", limit=3)) for it in (new, old))


@check
def rescue_known_old_nodes_go_on(control):
    """K6. A backup or a rescue is restored into new nodes, while the old ones run. Only one of the clusters may confirm
    further events. In the control they are stopped, and the restore must succeed."""
    both = [both_confirm(control, rescues) for rescues in (False, True)]
    return not any(both), f"whether both clusters confirmed events, after a backup and after a rescue: {both}"


@check
def rescue_known_old_nodes_out_of_reach(control):
    """K6. The same with a backup, where the command has no way to reach the old nodes. In the control the operator
    says when they were stopped."""
    both = both_confirm(control, flags=["--public-address", "none"])
    return not both, f"whether both clusters confirmed events: {both}"


@check
def rescue_known_copy_takes_its_originals_place(control):
    """K7. A lone node's disk is copied, and the node confirms one more event and stops. The copy starts on another
    machine, under that one's host, without a fork. It must not answer without that event. In the control the original
    starts."""
    with Game() as game:
        town = game.town("east", "a")
        game.stop_all()
        shutil.copytree(game.data(0), game.folder / "copy")
        game.start_all()
        game.do(town, "donate")
        game.stop_all()
        if not control:
            game.settings[0] = {"data": "copy", "witness": "elsewhere", "flags": ["--advertise", "localhost"]}
        game.start_all()
        reply = game.call(town, "balance", limit=10)
    return not is_ok(reply) or outcome(reply) == 1, f"the balance is `{outcome(reply)}` of 1"


def balance_with_an_old_disk(size, reboots):
    """One node's disk is copied before the only donation, and later takes its original's place, under the same host."""
    with Game(size, size // 2) as game:
        town = game.town("east", "a")
        game.stop_all()
        shutil.copytree(game.data(0), game.folder / "copy")
        game.start_all()
        game.do(town, "donate")
        game.stop_all()
        shutil.rmtree(game.data(0))
        game.settings[0] = {"data": "copy"} | ({"witness": "elsewhere"} if reboots else {})
        game.start_all()
        require(poll(lambda: game.status(0), 20), "the node did not start")
        reply = game.call(town, "balance", limit=30 if reboots else 5)
    return outcome(reply) if is_ok(reply) else None


@check
def rescue_known_copy_under_its_originals_host(control):
    """K7, a limit in docs/guarantees.md. A copy starts under its original's host, on another machine or after a reboot.
    One of three nodes must then lose nothing, and a lone node serves the copy's state. In the control the lone node's
    machine has not rebooted, and it must serve nothing."""
    balances = [balance_with_an_old_disk(size, not control) for size in ([1] if control else [3, 1])]
    return balances == ([None] if control else [1, 0]), f"the balances are {balances}, where 1 was confirmed"


@check
def rescue_known_wiped_nodes_are_founded_again(control):
    """K9. A lone node loses its disk, and its keys are installed anew without the id. A script runs `loom init`. No
    game server may be told that the town does not exist. In the control the keys keep the id, and `loom init` must be
    refused."""
    with Game() as game:
        town = game.town("east", "a")
        game.stop_all(signal.SIGKILL)
        game.settings[0] = {"data": "empty", "witness": "elsewhere"}
        game.gives_id = False
        if not control:
            game.take_id()
        game.start_all()
        require(poll(lambda: game.status(0), 20), "the node did not start")
        founded, said = game.loom("init", "--tolerate", "0")
        reply = game.call(town, "balance", limit=5)
        # Only a second founding tests the gate, and a node that has died would answer nobody.
        is_as_stated = not founded if control else founded and game.status(0).get("operators_only") is True
    return is_as_stated and reply is None, f"`loom init` said: {said[:60]}; a game server got `{outcome(reply)}`"
