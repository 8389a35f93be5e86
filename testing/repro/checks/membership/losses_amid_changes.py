"""Losses of machines while replicas move."""

import threading
import time

from lab import check, poll
from support.cluster_rig import Rig
from support.members import open_banks, ring


def slow_flushes(rig, _):
    return rig.slow_disk("fdatasync", rig.folder / "slow", 150)


def lose_during_move(rig, control, drained, label, labels):
    """Drains a node, and kills the nodes with these `labels` once they are half of a shard's voters, or else when the
    drain has ended."""
    open_banks(rig)
    (rig.folder / "slow").touch()
    found, lost = [], [node for node in rig.nodes if rig.settings[node][label] in labels]

    def watch(node):
        while not found and drain.is_alive():
            for shard in rig.status(node).get("shards", []):
                voters = [int(name[1:]) for name in shard["copies"]]
                if len(voters) == 6 and drained in voters and len(set(voters) & set(lost)) == 3:
                    found.append(shard)

    drain = threading.Thread(target=rig.http, args=(0, "/v1/drain", {"node": f"n{drained}"}), kwargs={"timeout": 30})
    drain.start()
    for node in rig.nodes:
        threading.Thread(target=watch, args=(node,), daemon=True).start()
    poll(lambda: found or not drain.is_alive(), 30, 0.001)
    if control:
        drain.join()
        time.sleep(2)
    rig.kill(*lost)
    (rig.folder / "slow").unlink()
    via = min(rig.processes)
    time.sleep(3)
    poll(lambda: rig.status(via).get("ready"), 25)
    gold = [rig.ask(via, f"/bank:b{node}", "gold", limit=2) for node in rig.nodes]
    declared = rig.http(via, "/v1/lost", {"nodes": [f"n{node}" for node in lost]})
    status = rig.status(via)
    stuck = [shard["copies"] for shard in status["shards"] if shard["state"] == "unavailable"]
    return set(gold) == {
        7
    }, f"without {sorted(labels)} reads got {gold}; `lost` got {declared}; no leader among {stuck}"


@check
def member_zone_lost_during_move(control):
    """Nine nodes in three zones. One node drains, and its zone is lost meanwhile. Every bank must still be served. In
    the control the zone is lost after the drain."""
    settings = {node: {"zone": "abc"[at // 3]} for at, node in enumerate(ring(9))}
    with Rig(9, settings=settings, environment=slow_flushes) as rig:
        return lose_during_move(rig, control, ring(9)[3], "zone", {"b"})


@check
def member_two_machines_lost_during_move(control):
    """Seven nodes on five machines. One node drains, and its machine and one other are lost meanwhile. Every bank must
    still be served. In the control they are lost after the drain."""
    settings = {node: {"machine": machine} for node, machine in enumerate("abcdeed")}
    with Rig(7, settings=settings, environment=slow_flushes) as rig:
        drained = max(
            [4, 5], key=lambda node: next(it["copies"] for it in rig.status(0)["nodes"] if it["name"] == f"n{node}")
        )
        return lose_during_move(rig, control, drained, "machine", {"e", "c"})


@check
def member_fast_disks_zone_lost(control):
    """As `member_zone_lost_during_move`, with two cores a node and disks as they are. The zone is lost when the first
    replica has moved."""
    order = ring(9)
    with Rig(9, settings={node: {"zone": "abc"[at // 3], "cores": 2} for at, node in enumerate(order)}) as rig:
        time.sleep(3)
        drain = threading.Thread(
            target=rig.http, args=(0, "/v1/drain", {"node": f"n{order[3]}"}), kwargs={"timeout": 30}
        )
        drain.start()
        poll(lambda: "was removed from its group" in rig.log(order[3]) or not drain.is_alive(), 30, 0.001)
        if control:
            drain.join()
            time.sleep(2)
        rig.kill(*order[3:6])
        time.sleep(3)
        is_ready = poll(lambda: rig.status(0).get("ready"), 20)
        return bool(is_ready), f"without the zone {rig.status(0)['unavailable_shards']} shards have no leader"
