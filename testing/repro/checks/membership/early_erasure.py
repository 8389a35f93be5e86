"""A removed replica erases itself before the voters that stay have stored that its removal is committed."""

import threading
import time
from types import SimpleNamespace

import lab
import marks
from lab import check, poll, require
from support.cluster_rig import Rig
from support.faulty_disks import HEAD, PAGE, Disk
from support.members import Load, reboot, ring


def blackout_during_drain(control, tolerate, flush_ms):
    order = ring(2 * tolerate + 2)
    lost, drained, kept = order[:tolerate], order[tolerate], order[tolerate + 1 :]
    disks = {}

    def variables(rig, node):
        if node in disks:
            return {}
        rig.data(node).mkdir()
        disks[node] = Disk(rig.data(node), rig.folder / f"journal{node}")
        (rules := rig.folder / f"control{node}").write_bytes(HEAD.pack(False, 1000, 0, 0).ljust(PAGE, b"\0"))
        slow = rig.slow_disk("fdatasync", rig.folder / "slow", flush_ms if node in kept else 0)
        shims = f"{slow['LD_PRELOAD']} {lab.programs / 'diskfault.so'}"
        return slow | {
            "LD_PRELOAD": shims,
            "FAULT_CONTROL": rules,
            "FAULT_DATA": rig.data(node),
            "FAULT_JOURNAL": disks[node].journal,
        }

    with Rig(len(order), tolerate, flags=["--disk-mib", "256"], environment=variables) as rig:
        banks = [f"/bank:b{node}" for node in rig.nodes]
        for node in rig.nodes:
            rig.do("/", "open_bank", {"bank": f"b{node}"})
            rig.move(banks[node], node)
        shard, load = rig.place(banks[0])[0], Load(rig, banks)
        (rig.folder / "slow").touch()
        time.sleep(4)

        def is_removed():
            return any(
                shard.lstrip("0") in line and "removed from its group" in line for line in rig.log(drained).splitlines()
            )

        threading.Thread(target=rig.http, args=(0, "/v1/drain", {"node": f"n{drained}"}), daemon=True).start()
        require(poll(is_removed, 60, 0.001), "the replica did not move")
        time.sleep(3 if control else 0.02)
        rig.kill(*rig.nodes)
        for disk in (disks[node] for node in [drained, *kept]):
            disk.read_journal()
            disk.lose_power(SimpleNamespace(choice=lambda _: "nothing", randint=lambda *_: 0))
            disk.write_out()
        reboot(rig, *rig.nodes)
        rig.wipe(*lost)
        rig.start_all()
        stalled = load.stalled(30)
        load.ends = True
        advice = [line[:160] for line in rig.status(kept[0])["advice"]]
        figure = f"not served: {stalled}; wrong: {load.faults}; advice: {advice}"
        return not stalled and not load.faults, figure


def tries(control, tolerate, flush_ms, count=4):
    for _ in range(1 if control else count):
        if not (result := blackout_during_drain(control, tolerate, flush_ms))[0]:
            break
    return result


@check
@marks.slow
def quorum_blackout_during_drain(control):
    """Six machines, one of which drains. Just as one of its replicas has moved, all lose power, and two return with
    empty disks. Every bank must be served again. Three disks take 150 ms for a flush. In the control the power fails
    three seconds later."""
    return tries(control, 2, 150)


@check
@marks.slow
def quorum_blackout_during_drain_of_four(control):
    """The same with four machines, `tolerate` 1, and one empty disk."""
    return tries(control, 1, 150)
