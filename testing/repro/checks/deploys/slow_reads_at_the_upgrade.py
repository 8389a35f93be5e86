"""The upgrade from 7a0581c4 on slow disks. `$PREVIOUS_PROGRAMS` has that commit's `record_world` and `loom`."""

import os
import random
import time

import marks
from lab import check, is_ok, outcome, require
from support.previous_release import Previous

ROOMS = 600
READ_MS = 20


@check
@marks.needs_old_programs
@marks.open_bug("upgrade-2")
def upgrade_on_disks_with_slow_reads(control):
    """Three nodes of 7a0581c4 have 600 rooms of 1 KB, which are written at random through some checkpoints. All are
    stopped, and started with this build. From then on each read from a disk takes 20 ms longer. A room must be read
    within 60 s. In the control there is one node, which nobody can depose. It converts the same world on the same disk,
    and so shows how long reading all contexts once takes. `$UPGRADE_PATIENCE` changes the 60 s."""
    size, dice = 1 if control else 3, random.Random(1)
    with Previous("record_world", size, size // 2, flags=["--pending-mib", "1", "--no-balancing"]) as game:

        def write(room):
            return ["at", f"/room:all/room:r{room}", [["load", dice.randrange(2), dice.randrange(10**9), 500]], 0]

        rooms = [["create", "room", f"r{room}", [["set", 7]]] for room in range(ROOMS)]
        require(is_ok(game.run("/", [["create", "room", "all", rooms], ["create", "room", "busy", []]])), "no rooms")
        for number in range(25):
            writes = [write(dice.randrange(ROOMS)) for _ in range(30)]
            writes.append(["at", "/room:busy", [["load", number, number, 400_000]], 0])
            require(is_ok(game.run("/", writes)), "a write was refused")
        flag = game.folder / "slow"
        game.environment = lambda cluster, _: cluster.slow_disk("pread64", flag, READ_MS)
        game.stop_together()
        flag.touch()
        game.upgrade()
        began = time.monotonic()
        read = game.run("/room:all/room:r0", [["get"]], "ask", limit=int(os.environ.get("UPGRADE_PATIENCE", 60)))
        terms = sum(game.log(node).count("converting what an earlier release") for node in game.nodes)
    return outcome(
        read
    ) == "7", f"after {time.monotonic() - began:.0f} s the read gave {outcome(read)!r}; conversions begun: {terms}"
