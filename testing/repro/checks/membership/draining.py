"""Draining several nodes, and repair where zones have come and gone."""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import check, poll
from support.cluster_rig import Rig
from support.members import drain_and_stop, open_banks


@check
def cluster_drain_three_of_five(control):
    """Every node whose `drain` has returned 200 is stopped. No client may notice. In the control only two are drained."""
    with Rig() as rig:
        open_banks(rig)
        codes = drain_and_stop(rig, [3, 4] if control else [2, 3, 4], 0)
        gold = rig.ask(0, "/bank:b0", "gold", limit=15)
        return gold == 7, f"the drains got {codes}; with those nodes stopped a read got {gold}"


@check
def cluster_drain_old_zones(control):
    """A cluster in three zones is moved to five new machines in one other zone. Each old node is drained, and those whose `drain` has
    returned 200 are destroyed. In the control the new machines are in the old zones."""
    zones = dict(enumerate("aabbc" + ("aabbc" if control else "ddddd")))
    with Rig(10, founders=5, settings={node: {"zone": zone} for node, zone in zones.items()}) as rig:
        open_banks(rig)
        rig.start_some(*range(5, 10))
        rig.await_meeting(rig.nodes)
        time.sleep(5)
        rig.await_health()
        with ThreadPoolExecutor(5) as pool:
            codes = list(pool.map(lambda node: rig.http(9, "/v1/drain", {"node": f"n{node}"}, timeout=40)[0], range(5)))
        left = [node["copies"] for node in rig.status(9)["nodes"][:5]]
        rig.kill(*(node for node, code in enumerate(codes) if code == 200))
        gold = [rig.ask(9, f"/bank:b{node}", "gold", limit=5) for node in range(5)]
        return gold == [7] * 5, f"the drains got {codes}, with {left} replicas still on those nodes; then reads got {gold}"


@check
def cluster_repair_after_a_zone_is_retired(control):
    """Seven nodes in two zones, and an eighth in a third, which is drained and stopped for good. Then a machine dies. Six are left, so
    `tolerates` must return to 2. In the control the eighth is in one of the two zones."""
    zones = dict(enumerate("aaaabbb" + ("b" if control else "c")))
    with Rig(8, settings={node: {"zone": zone} for node, zone in zones.items()}) as rig:
        codes = drain_and_stop(rig, [7], 0)
        rig.kill(3)
        time.sleep(3)
        poll(lambda: rig.status(0).get("tolerates") == 2, 50, 1)
        status = rig.status(0)
        return status["tolerates"] == 2, f"the drain got {codes[0]}; with six nodes up the cluster tolerates {status['tolerates']}; advice: {status['advice']}"


@check
def cluster_drain_before_all_have_joined(control):
    """Five old machines are replaced, and two of the five new ones have joined so far. The old ones are drained together, and those
    whose `drain` has returned 200 are destroyed. Then the other new ones join. In the control all five have joined before."""
    with Rig(10, founders=5, settings={node: {"seeds": range(10)} for node in range(5, 10)}) as rig:
        open_banks(rig)
        early = range(5, 10 if control else 7)
        rig.start_some(*early)
        rig.await_meeting([*range(5), *early])
        time.sleep(5)
        with ThreadPoolExecutor(5) as pool:
            codes = list(pool.map(lambda node: rig.http(5, "/v1/drain", {"node": f"n{node}"}, timeout=30)[0], range(5)))
        left = [node["copies"] for node in rig.status(5)["nodes"][:5]]
        rig.kill(*(node for node, code in enumerate(codes) if code == 200))
        rig.start_some(*range(early.stop, 10))
        gold = [rig.ask(5, f"/bank:b{node}", "gold", limit=5) for node in range(5)]
        return gold == [7] * 5, f"the drains got {codes}, with {left} replicas still on those nodes; then reads got {gold}"
