"""Backups of a cluster that is busy, and keeps up."""

import time

import marks
from lab import check
from support.busy_lanes import PinnedWorld

ENTRIES, AT_ONCE = 6_000_000, 100_000


@check
@marks.slow
@marks.open_bug("size-2")
def backup_of_a_large_context_on_busy_lanes(control):
    """A world of 100 MB can be backed up while each lane is busy with two clients, who make one short call at a time
    (P107).

    1. Three nodes have a core each. One context gets 6,000,000 small entries, which is within `STATE_BYTES`.
    2. Two clients at each node make calls that compute for a few milliseconds, in other contexts. They write next to
       nothing.
    3. `loom backup` must succeed. It has 150 s, and takes some seconds on the idle cluster.

    In the control the same entries are in 60 contexts."""
    with PinnedWorld() as world:
        halls = [world.make_at(f"hall{node}", node) for node in world.nodes]
        for hall in halls:
            world.make("clerk", hall)
        for first in range(0, ENTRIES, AT_ONCE):
            if control or first == 0:
                board = world.make(f"board{first}")
            world.do(board, "fill", {"first": first, "count": AT_ONCE, "width": 7, "bytes": 2}, timeout=30)
        time.sleep(3)
        work = {"room": "clerk", "clerk": "clerk", "questions": 1, "bytes": 40_000_000}
        with world.playing(halls, "survey", work) as longest:
            time.sleep(2)
            busy = world.shares_of_cores()
            succeeded, said, seconds = world.loom("backup", world.folder / "world.backup", limit=150)
            figure = f"cores were {busy} busy, and no call waited over {longest.value:.1f} s"
        return succeeded, f"{figure}; after {seconds:.0f} s: {said.replace(str(world.folder), '')}"
