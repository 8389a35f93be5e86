"""What no node can tell from its disk and its peers. Each docstring begins with the bug's id."""

import shutil
import signal

from checks.backup_common import offline
from checks.restore_common import Game
from lab import check, is_ok, outcome, poll, require


@check
def rescue_known_old_copy_passes_for_the_latest(control):
    """K5. A lone node's disk is copied, and the node confirms one more event. A rescue of the copy, on another machine,
    must not be whole. In the control the rescue also gets the latest disk, with a lost log."""
    with Game() as game:
        town, copy = game.town("east", "a"), game.folder / "copy"
        game.stop_all()
        shutil.copytree(game.data(0), copy)
        game.start_all()
        game.do(town, "donate")
        game.stop_all()
        shutil.rmtree(game.data(0) / "log")
        code, _ = offline("rescue", game.folder / "world", copy, *[game.data(0)] * control)
    return code == 4, f"the rescue ended with {code}"


@check
def rescue_known_old_nodes_go_on(control):
    """K6. A backup is restored into new nodes, while the old ones run. They must confirm no further event. In the
    control they are stopped."""
    with Game() as old, Game(founded=False) as new:
        town = old.town("east", "a")
        old.must("backup", old.folder / "world")
        if control:
            old.stop_all()
        require(*new.restore(old.folder / "world"))
        reply = old.call(town, "donate", limit=3)
    return not is_ok(reply), f"the old nodes confirmed {int(is_ok(reply))} events"


@check
def rescue_known_copy_takes_its_originals_place(control):
    """K7. A lone node's disk is copied, and the node confirms one more event and stops. The copy starts on another
    machine without a fork. It must not answer without that event. In the control the original starts."""
    with Game() as game:
        town = game.town("east", "a")
        game.stop_all()
        shutil.copytree(game.data(0), game.folder / "copy")
        game.start_all()
        game.do(town, "donate")
        game.stop_all()
        if not control:
            game.settings[0] = {"data": "copy", "witness": "elsewhere"}
        game.start_all()
        reply = game.call(town, "balance", limit=10)
    return not is_ok(reply) or outcome(reply) == 1, f"the balance is `{outcome(reply)}` of 1"


@check
def rescue_known_wiped_nodes_are_founded_again(control):
    """K9. A lone node loses its disk, and its keys are installed anew without the id. `loom init` must be refused. In
    the control the keys keep the id."""
    with Game() as game:
        game.town("east", "a")
        game.stop_all(signal.SIGKILL)
        game.settings[0] = {"data": "empty", "witness": "elsewhere"}
        if not control:
            shutil.rmtree(game.folder / "keys/joined")
        game.start_all()
        require(poll(lambda: game.status(0), 20), "the node did not start")
        founded, said = game.loom("init", "--tolerate", "0")
    return not founded, f"`loom init` said: {said[:60]}"
