"""Which side stops when a declaration has revived old disks, and which old disks a declaration knows."""

import shutil
import time

import marks
from lab import check, poll, require
from support.cluster_rig import Rig
from support.members import drain_and_stop, reboot

BANK = "/bank:b"
FLAGS = ["--disk-mib", "256"]


def open_bank(rig):
    """The bank's leader, and then its followers."""
    rig.do("/", "open_bank", {"bank": "b"})
    rig.do(BANK, "deposit", {"gold": 7})
    _, leader, replicas = rig.place(BANK)
    return leader, *(node for node in replicas if node != leader)


def declare_after_reboot(rig, nodes, lost):
    reboot(rig, *nodes)
    rig.start_some(*nodes)
    rig.await_meeting(nodes)
    time.sleep(3)
    return rig.http(nodes[0], "/v1/lost", {"nodes": [f"n{lost}"]}, timeout=20)


@check
@marks.slow
def second_revival_stops_the_real_cluster(control):
    """A blackout leaves an unconfirmed deposit on the leader's disk, which is declared lost. New nodes take over.
    Later that disk and an image are revived, and meet the real cluster, which must go on. In the control there is no
    unconfirmed deposit."""
    with Rig(6, 1, flags=FLAGS, founders=3) as rig:
        leader, restored, retired = open_bank(rig)
        new = [3, 4, 5]
        time.sleep(1)
        if control:
            rig.kill(leader, restored, retired)
        else:
            rig.kill(restored, retired)
            rig.ask(leader, BANK, "deposit", {"gold": 1}, limit=0.5)
            rig.kill(leader)
        shutil.copytree(rig.data(restored), rig.folder / "image")
        require(declare_after_reboot(rig, [restored, retired], leader)[0] == 200, "the true declaration failed")
        rig.start_some(*new)
        rig.await_health()
        require(drain_and_stop(rig, [restored, retired], 3, 60) == [200] * 2, "a drain failed")
        for node in range(3):
            body = {"node": f"n{node}"}
            require(poll(lambda body=body: rig.http(3, "/v1/forget", body)[0] == 200, 30), "a node was not forgotten")
        require(rig.do(BANK, "deposit", {"gold": 100}) == 107, "the second deposit failed")
        time.sleep(6)
        rig.kill(*new)

        rig.settings[restored]["data"] = "image"
        answer = declare_after_reboot(rig, [leader, restored], retired)
        time.sleep(2)
        rig.start_some(*new)
        time.sleep(10)
        ended = {node: process.poll() for node, process in rig.processes.items() if not rig.is_running(node)}
        reads = {node: rig.ask(node, BANK, "gold", limit=3) for node in rig.processes}
        figure = f"the false `lost` got {answer}; exit codes {ended}; reads {reads}"
        return all(reads[node] == 107 for node in new), figure


@check
@marks.slow
def second_image_of_a_fellow_follower(control):
    """A follower's image is taken while it runs, and 50 more deposits commit beside the other follower. New nodes take
    over. The other follower and the image must not serve. In the control the leader starts beside the image."""
    with Rig(6, 1, flags=FLAGS, founders=3) as rig:
        retired, restored, away = open_bank(rig)
        if control:
            retired, away = away, retired
        time.sleep(2)
        shutil.copytree(rig.data(restored), rig.folder / "image")
        for _ in range(50):
            rig.do(BANK, "deposit", {"gold": 1})
            time.sleep(0.2)
        rig.kill(away)
        rig.start_some(3, 4, 5)
        rig.await_meeting(list(rig.processes))
        rig.http(3, "/v1/lost", {"nodes": [f"n{away}"]})
        rig.await_health()
        require(drain_and_stop(rig, [restored, retired], 3, 60) == [200] * 2, "a drain failed")
        require(rig.do(BANK, "deposit", {"gold": 100}) == 157, "the last deposit failed")
        rig.kill(3, 4, 5)
        rig.settings[restored]["data"] = "image"
        code, _ = declare_after_reboot(rig, [away, restored], retired)
        gold = rig.ask(away, BANK, "gold", limit=5)
        return gold != 57, f"`lost` got {code}, and a read {gold}, where 157 was confirmed"
