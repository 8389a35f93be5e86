"""Restores and deploys, with `apps/restore_world.rs`."""

from lab import check, poll, require
from support.backup_world import scratch
from support.restore_world import Game, fund_east


def turn_into_cents(game):
    game.deploy("cents")
    game.must("upgrade")
    require(game.do("/", "treasuries") == [["/region:east", 500]], "the upgrade did not run")


@check
def restore_roots_upgrade_runs_again(control):
    """The root's upgrade has turned a region's 5 coins into 500 cents. That region is taken out of a later backup, into
    a new cluster of the same build. It must have 500 cents, also after an event of the root. In the control the backup
    is restored whole."""
    with scratch() as folder:
        with Game() as old:
            fund_east(old)
            turn_into_cents(old)
            old.must("backup", folder / "world")
        with Game(build="cents", founded=not control) as new:
            require(*new.restore(folder / "world", *([] if control else ["--context", "/region:east"])))
            restored = new.do("/region:east", "wealth")[1]
            new.town("west", "b")
            later = new.do("/region:east", "wealth")[1]
    return restored == later == 500, f"500 cents came back as {restored}, and were {later} after the root's next event"


@check
def restore_misses_roots_upgrade(control):
    """A region with 5 coins is backed up. The root's upgrade then turns them into 500 cents. The region is deleted and
    restored. Unless the command fails or speaks of the upgrade, it must have 500 cents. In the control the backup is
    taken after the upgrade."""
    with Game() as game:
        file = game.folder / "world"
        fund_east(game)
        game.must("backup", file)
        turn_into_cents(game)
        if control:
            game.must("backup", file, "--force")
        game.do("/", "raze", {"region": "east"})
        restored, said = game.loom("restore", file, "--context", "/region:east")
        if not restored or "upgrade" in said or "version" in said:
            return not control, said[:200]
        game.must("upgrade")
        cents = dict(game.do("/", "treasuries"))["/region:east"]
    return cents == 500, f"500 cents came back as {cents}"


@check
def restore_timer_with_retired_argument(control):
    """A timer is to repay 500 coins, and the world is backed up. Once it has fired, its argument is renamed and the old
    name retired, as docs/evolution.md says. The backup is restored into that build. The coins must come back, unless
    the command fails or names the argument, or the timer waits or is a dead letter. In the control the backup is
    restored into the earlier build."""
    with scratch() as folder:
        with Game(build="bank") as old:
            old.do("/", "lend", {"coins": 500, "ms": 3000})
            old.must("backup", folder / "world")
            require(old.do("/", "balance") == -500, "the backup took too long")
            require(poll(lambda: old.do("/", "balance") == 0, 10), "the timer did not fire")
            old.deploy("renamed")
        with Game(build="bank" if control else "renamed", founded=False) as new:
            restored, said = new.restore(folder / "world")
            if not restored or "repay" in said:
                return not control, said[:200]
            is_repaid = poll(lambda: new.do("/", "balance") == 0, 5)
            is_kept = "repay" in new.must("waits") or bool(new.listed("dead-letters"))
            return (
                bool(is_repaid) or is_kept,
                f"{-new.do('/', 'balance')} coins are missing, and the timer is {'kept' if is_kept else 'spent'}",
            )
