"""The stamps that a mirror has after a restore."""

import tempfile
import time

from lab import Socket, check
from support.live_world import HALL, World


def stamp_of_mirror(cluster):
    with Socket(cluster, 0, cluster.server, "json") as client:
        return client.ask({"op": "mirror", "id": 1, "context": HALL})["stamp"]


@check
def slice_stamps_fall_at_second_restore(control):
    """A world is restored, played in for 5 s, and restored again from the same backup. A mirror must start at or above
    the stamp that it had before. In the control the world is restored once."""
    stamps = []
    with tempfile.TemporaryDirectory(prefix="loom-repro-") as folder:
        backup = f"{folder}/world.backup"
        with World() as cluster:
            cluster.must("backup", backup)
            stamps.append(stamp_of_mirror(cluster))
        for _ in range(1 if control else 2):
            with World(founded=False) as cluster:
                cluster.must("restore", backup, "--tolerate", "0")
                stamps.append(stamp_of_mirror(cluster))
                for number in range(50):
                    cluster.do(HALL, "begin", {"round": number})
                    time.sleep(0.1)
                stamps.append(stamp_of_mirror(cluster))
    return stamps == sorted(stamps), f"the mirror's stamps began with {', '.join(stamp[:16] for stamp in stamps)}"
