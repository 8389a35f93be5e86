"""Work that has stored an argument which a later build has retyped, and named in `retired`."""

import os

from lab import check, poll, require
from support.backup_world import scratch
from support.chosen_builds import ChosenBuilds

PAYOUT = {"coins": 10, "gems": 500}


def dead_letters(cluster):
    return cluster.http(0, "/v1/dead-letters")[1].get("dead_letters")


@check
def retried_letter_keeps_a_retyped_argument(control):
    """docs/recovery.md: a retry is refused if a dead letter has a value for an argument that has been retired since.

    A timer that pays 10 coins and 500 gems becomes a dead letter. No timer is pending, so the next build retypes the
    argument and retires it. The retry must be refused, or pay in full. In the control the argument is renamed."""
    with ChosenBuilds("retyped_payouts", "first") as cluster:
        cluster.do("/", "freeze", {"is_frozen": True})
        cluster.do("/", "promise", PAYOUT | {"after_ms": 1})
        require(poll(lambda: dead_letters(cluster), 20), "the timer did not fail")
        require(cluster.deploy("renamed" if control else "retyped"), f"the build was refused: {cluster.said}")
        cluster.do("/", "freeze", {"is_frozen": False})
        code, said = cluster.command("dead-letters", "retry", "--from", "/")
        poll(lambda: dead_letters(cluster) or cluster.do("/", "wealth") != [0, 0], 20)
        wealth, left = cluster.do("/", "wealth"), len(dead_letters(cluster))
    is_kept = left == 1 and wealth == [0, 0]
    return is_kept or wealth == [10, 500], f"exit code {code} ({said[:90]}); paid {wealth}; {left} letters are left"


@check
def restored_timer_keeps_its_argument_after_a_canary(control):
    """docs/recovery.md: a restore is refused by a build that has retired an argument of the file's timers.

    The build that retypes the argument reaches one node of three, and is turned back. A timer is then set, and the
    world is backed up. A restore into that later build must be refused, or pay in full. In the control no node has
    tried the later build."""
    with scratch() as folder:
        with ChosenBuilds("retyped_payouts", "first") as old:
            for build in ("first" if control else "retyped", "first"):
                os.environ["RETIRED_BUILD"] = build
                old.stop(2)
                old.start(2)
                old.await_health()
            old.do("/", "promise", PAYOUT | {"after_ms": 10_000})
            code, said = old.command("backup", folder / "world")
            require(code == 0 and old.do("/", "wealth") == [0, 0], f"no backup has the timer: {said}")
        with ChosenBuilds("retyped_payouts", "retyped") as new:
            code, said = new.command("restore", folder / "world", limit=60)
            if code != 0:
                return "`pay.bag` is retired" in said, f"the restore was refused: {' '.join(said.split())[:160]}"
            poll(lambda: dead_letters(new) or new.do("/", "wealth") != [0, 0], 30)
            wealth, left = new.do("/", "wealth"), len(dead_letters(new))
    return wealth == [10, 500], f"the restore ended with 0, and the timer paid {wealth}; {left} dead letters"
