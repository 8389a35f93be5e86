"""Retries of dead letters: what they set off after a restore in place, and how they are counted."""

import marks
from lab import check, poll, require
from support.record_world import delete_and_restore, facts, open_world, run
from support.upgradable import Upgradable


@check
@marks.needs_old_programs
def twin_rejected_letter_is_taken_back_twice(control):
    """A backup has a timer whose follow-up to the outside is rejected, and `#[on_rejected]` records a fact. The room is
    deleted and restored. The follow-up is held, and since its receiver never had it, it is retried with
    --even-if-applied. The feed must have one such fact. In the control the receiver is within the room."""
    receiver = "/room:a/room:x" if control else "/room:b"
    with Upgradable("record_world") as world:
        file = world.folder / "world"
        open_world(world)
        run(world, "/room:a", ["timer", "t", 3000, "order", [["send", receiver, "parcel", [["fail"]]]]])
        world.must("backup", file)
        require(not facts(world, "back"), "the backup came too late")
        require(poll(lambda: facts(world, "back"), 30), "the follow-up did not come back")
        delete_and_restore(world, file)
        if not control:
            held = poll(lambda: [it["id"] for it in world.listed("dead-letters") if it["to"] == receiver], 30)
            require(held, "the follow-up was not held")
            world.must("dead-letters", "retry", *held, "--even-if-applied", "--to-occupant")
        poll(lambda: len(facts(world, "back")) > 1, 3)
        count = len(facts(world, "back"))
    return count == 1, f"one rejection is in the feed {count} times"


@check
@marks.needs_old_programs
def twin_large_retry_is_miscounted(control):
    """An address has dead letters of over 16 MiB together. One retry of them all must count each. In the control they
    are small."""
    with Upgradable("record_world") as world:
        open_world(world)
        for number in range(40):
            run(world, "/room:a", ["timer", f"t{number}", 1, "x" * (10 if control else 1_000_000), [["panic"]]])
        for _ in range(10):
            letters = poll(lambda: len(listed := world.listed("dead-letters")) >= 17 and listed, 30)
            require(letters, "the timers did not fail")
            _, answer = world.http(0, "/v1/dead-letters/retry", {"ids": [it["id"] for it in letters]}, timeout=60)
            if answer["found"] != len(letters):
                return False, f"a retry of {len(letters)} letters found {answer['found']}"
    return True, "each retry counted all its letters"
