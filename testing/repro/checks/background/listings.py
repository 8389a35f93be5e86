"""What the `loom` command says of dead letters and parked tasks while their room moves from node to node."""

import contextlib
import itertools
import json
import threading

import marks
from lab import check, poll, require
from support.record_world import open_world, run
from support.upgradable import Upgradable

ROOM = "/room:a"
ROUNDS = 150


@contextlib.contextmanager
def restless_world(stays):
    """Three nodes, among which the room is moved again and again, unless it `stays`."""
    with Upgradable("record_world", 3, 1, flags=["--no-balancing"]) as world:
        open_world(world)
        is_over = threading.Event()

        def move():
            for node in itertools.cycle(world.nodes):
                if stays or is_over.is_set():
                    return
                world.http(0, "/v1/move", {"context": ROOM, "node": f"n{node}"})

        mover = threading.Thread(target=move)
        mover.start()
        try:
            yield world
        finally:
            is_over.set()
            mover.join()


@check
@marks.slow
def keeper_discard_misses_a_moving_letter(control):
    """The room has one dead letter. `loom dead-letters discard --from /` may fail, but must not succeed and leave it.
    In the control the room stays."""
    with restless_world(control) as world:
        for number in range(ROUNDS):
            run(world, ROOM, ["timer", "t", 1, "order", [["panic"]]])
            require(poll(lambda: world.listed("dead-letters"), 30, 0.02), "the timer did not fail")
            said = poll(lambda: (done := world.loom("dead-letters", "discard", "--from", "/", "--yes"))[0] and done, 30)
            require(said, "the command keeps failing")
            if said[1] != "Discarded: 1." and poll(lambda: world.listed("dead-letters"), 2):
                return False, f"run {number + 1} succeeded with `{said[1]}`, and the letter is still there"
    return True, f"each of {ROUNDS} letters was discarded"


@check
@marks.slow
def keeper_list_misses_a_moving_task(control):
    """The room has one parked task. `loom tasks` may fail, but must not succeed without it. In the control the room
    stays."""
    with restless_world(control) as world:
        run(world, ROOM, ["task", "charge", [["panic"]]])
        require(poll(lambda: world.listed("tasks"), 30), "the task was not parked")
        for number in range(2 * ROUNDS):
            succeeded, said = world.loom("tasks", "--json")
            if succeeded and not json.loads(said)["tasks"]:
                return False, f"run {number + 1} succeeded with {said}"
    return True, f"none of {2 * ROUNDS} listings left the task out"
