"""`loom tasks` and `loom dead-letters` in a world that goes on, with `apps/ops_world.rs`."""

import json
import time

from lab import check, poll, require
from support.ops_world import Realm

BUYERS = 300


def park_tasks(world, town):
    """Many pets have a parked task each. The last in the list is Rex's, for 500 coins."""
    world.do(town, "breed_buyers", {"count": BUYERS})
    world.do(town, "adopt", {"pet": "rex"})
    world.do(f"{town}/pet:rex", "buy", {"coins": 500})
    require(poll(lambda: len(world.listed("tasks")) == BUYERS + 1, 30), "the tasks were not parked")
    world.bring_provider_back()


def retry_all(world, town, act, acts_first):
    """Runs `loom tasks retry --from /`, and has the game `act` before it or once its first task has finished."""
    if acts_first:
        act()
    command = world.spawn("tasks", "retry", "--from", "/")
    if not acts_first:
        require(poll(lambda: world.do(f"{town}/pet:0", "balance"), 20, 0.005), "no task was retried")
        act()
        require(command.poll() is None, "the command ended too soon")
    said = command.communicate(timeout=100)[0].strip()
    time.sleep(1)
    return command.returncode == 0, said


@check
def ops_task_retry_pays_a_stranger(control):
    """ops-4. P96, and docs/recovery.md: the tasks of a deleted context "can be retried only by id".

    While `loom tasks retry --from /` runs, a pet with a parked purchase is deleted, and another gets its name. The new
    pet must not get the 500 coins. In the control that happens just before the command.

    Cause: `crates/cli/src/tasks.rs` leaves orphans out when it lists, and then sends plain ids. `remedy_task` in
    `crates/engine/src/run/tasks.rs` takes each for an operator's wish to give an orphan to whoever is there."""
    with Realm() as world:
        town = world.town("east", "a")
        park_tasks(world, town)

        def replace_pet():
            world.do(town, "release", {"pet": "rex"})
            world.do(town, "adopt", {"pet": "rex"})

        _, said = retry_all(world, town, replace_pet, control)
        coins, left = world.do(f"{town}/pet:rex", "balance"), len(world.listed("tasks"))
    return (coins, left) == (
        0,
        1,
    ), f"the new pet has {coins} coins, and {left} orphans are left; the command said: {said}"


@check
def ops_task_retry_misses_a_traveller(control):
    """ops-4. docs/recovery.md: `--from /` retries all parked tasks, and those go with a context that changes owner.

    While the command runs, a pet with a parked purchase goes to another town. If the command succeeds, no task may be
    left parked. In the control the pet goes just before.

    Cause: a task's id has its path, and `remedy_task` follows no forwarding address. The command calls it "already
    retried or discarded"."""
    with Realm() as world:
        a, b = world.town("east", "a"), world.town("east", "b")
        park_tasks(world, a)
        succeeded, said = retry_all(
            world, a, lambda: world.do("/", "travel", {"pet": "rex", "from": a, "to": b}), control
        )
        left = len(world.listed("tasks"))
    return not left or not (succeeded or control), f"{left} tasks are still parked; the command said: {said}"


@check
def ops_dead_letter_loses_its_argument(control):
    """ops-5. P89, P93: a follow-up is applied once or kept, and a dead letter never expires.

    A payment of 500 becomes a dead letter. No timer, follow-up or task is pending, so its argument is renamed and the
    old name retired, as docs/evolution.md says. The letter is retried. The coins must arrive, or the letter must stay.
    In the control nothing is renamed.

    Cause: `objection` in `crates/engine/src/background/follow_ups/dead_letters.rs` does not look at the arguments, and
    the receiver passes over a retired one. Neither `check-build` nor the manual speaks of dead letters."""
    with Realm() as world:
        town = world.town("east", "a")
        world.do(town, "pay", {"pet": f"{town}/pet:rex", "coins": 500})
        require(poll(lambda: world.listed("dead-letters"), 10), "there is no dead letter")
        require(not json.loads(world.must("waits", "--json"))["waits"], "something is pending")
        world.deploy("plain" if control else "renamed")
        world.do(town, "adopt", {"pet": "rex"})
        _, said = world.loom("dead-letters", "retry", "--from", "/", "--to-occupant")
        time.sleep(2)
        coins, left = world.do(f"{town}/pet:rex", "balance"), len(world.listed("dead-letters"))
    return (coins, left) in [
        (500, 0),
        (0, 1),
    ], f"{coins} of 500 coins arrived, and {left} dead letters are left; the command said: {said}"
