"""A machine that boots with an old volume, and is then given its right one."""

import shutil
import time

from lab import check, poll, require
from support.cluster_rig import Rig
from support.members import reboot

BANK = "/bank:b"


def prepare(rig, nodes):
    """The bank has 107 gold, and 7 in the old images of these nodes."""
    rig.do("/", "open_bank", {"bank": "b"})
    rig.do(BANK, "deposit", {"gold": 7})
    for node in nodes:
        rig.stop(node)
        shutil.copytree(rig.data(node), rig.folder / f"image{node}")
        rig.start(node)
        rig.await_health()
    require(rig.do(BANK, "deposit", {"gold": 100}) == 107, "the second deposit failed")


def boot_with_wrong_disks(rig, nodes, are_empty):
    reboot(rig, *nodes)
    for node in nodes:
        rig.settings[node]["data"] = f"empty{node}" if are_empty else f"image{node}"
    rig.start_some(*nodes)
    rig.await_meeting(list(rig.processes))
    time.sleep(2)
    for node in nodes:
        rig.stop(node)
        del rig.settings[node]["data"]
    rig.start_some(*nodes)


def verdict(rig):
    gold = rig.ask(0, BANK, "gold", limit=20)
    stale = [node for node in rig.nodes if "recovery_status=Stale" in rig.log(node)]
    return (
        gold == 107,
        f"a read got {gold}; taken for old: {stale}; advice: {[line[:150] for line in rig.status(0)['advice']]}",
    )


@check
def quorum_right_disk_after_a_reboot(control):
    """Two machines are destroyed. A third reboots with an old volume, votes for nobody, and is given its right one.
    Once the two are declared lost, the bank must be served. In the control the wrong volume is empty."""
    with Rig() as rig:
        prepare(rig, [2])
        rig.kill(2, 3, 4)
        time.sleep(3)
        boot_with_wrong_disks(rig, [2], control)
        poll(lambda: rig.http(0, "/v1/lost", {"nodes": ["n3", "n4"]})[1].get("serving"), 15, 0.5)
        return verdict(rig)


@check
def quorum_right_disks_after_a_blackout(control):
    """After a blackout, the first three machines boot with old volumes, and get their right ones before the others are
    back. No disk is lost, so the bank must be served. In the control the wrong volumes are empty."""
    with Rig() as rig:
        prepare(rig, [0, 1, 2])
        rig.kill(*rig.nodes)
        boot_with_wrong_disks(rig, [0, 1, 2], control)
        reboot(rig, 3, 4)
        rig.start_some(3, 4)
        if (result := verdict(rig))[0]:
            return result
        rig.kill(*rig.nodes)
        reboot(rig, *rig.nodes)
        rig.start_all()
        return False, f"{result[1]}; after another reboot of all, a read got {rig.ask(0, BANK, 'gold')}"
