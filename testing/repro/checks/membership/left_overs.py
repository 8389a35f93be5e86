"""What a node keeps of a shard that has moved on while the node was down."""

import time

import marks
from lab import check, poll, require
from support.cluster_rig import Rig
from support.erasure_markers import Markers
from support.members import ring

PERSON = "/town:t/person:p"
ERASE_WITHIN = 10


@check
@marks.slow
def quorum_erasure_at_a_returned_node(control):
    """n0 dies, a new node adopts its shard, and n0 returns. Only then is a value overwritten. It must leave the files
    of every running node within `--erase-within`. In the control n0 returns before the new node starts."""
    order, markers = ring(10), Markers()
    rig = Rig(10, program="store_erasure", flags=["--erase-within", str(ERASE_WITHIN)])
    rig.founders = [node for node in order if node != order[5]]
    with rig:
        rig.do("/", "found", {"town": "t"})
        rig.pin("/town:t", 0)
        rig.do("/town:t", "bear", {"person": "p"})
        rig.do(PERSON, "set", {"text": markers.new("value")})
        require(poll(lambda: markers.on_disks(rig), 5), "the marker is in no file")
        group = set(rig.place("/")[2])
        rig.kill(0)
        time.sleep(14)
        if not control:
            rig.start(order[5])
            require(poll(lambda: not set(rig.place("/")[2]) & group, 60, 0.5), "the shard did not move on")
        rig.start(0)
        time.sleep(5)
        if control:
            rig.start(order[5])
        rig.await_health()
        rig.do(PERSON, "set", {"text": "erased"})
        poll(lambda: not markers.on_disks(rig), 6 * ERASE_WITHIN, 2)
        files, status = [file for files in markers.on_disks(rig).values() for file in files], rig.status(0)
        return (
            not files,
            f"the old value is in {files}; `tolerates` is {status['tolerates']}, and the advice {status['advice']}",
        )
