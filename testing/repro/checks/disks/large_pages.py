"""Large pages must stay whole through checkpoints, evictions, moves and failovers."""

import random
import signal
import threading
import time

import marks
from lab import Cluster, check, is_ok, outcome, require

ZONES = [f"z{n}" for n in range(6)]


def soak(flags, control):
    stop, steps, audits, doubts = threading.Event(), [], [], []

    def write(cluster):
        while not stop.is_set():
            (one, other), seed, node = random.sample(ZONES, 2), random.getrandbits(50), random.randrange(3)
            to, event, args, zones = random.choice(
                [
                    *[(f"/zone:{one}", "churn", {"seed": seed, "coins": 0}, [one])] * 6,
                    (f"/zone:{one}", "churn_and_fail", {"seed": seed}, []),
                    ("/", "pay", {"from": one, "to": other, "seed": seed}, [one, other]),
                ]
            )
            answer = outcome(cluster.call(to, event, args, node=node, timeout=2))
            (steps.extend(zones) if answer == ({} if zones else "undone") else doubts.append(answer))

    def audit(cluster):
        while not stop.wait(0.3):
            if is_ok(reply := cluster.call("/", "audit", timeout=2)):
                audits.append(all(zone[0] for zone in reply["ok"]) and sum(zone[2] for zone in reply["ok"]) == 0)

    def move(cluster):
        while not stop.wait(0.15) and not control:
            order = {"context": f"/zone:{random.choice(ZONES)}", "node": f"n{random.randrange(3)}"}
            cluster.http(random.randrange(3), "/v1/move", order, timeout=2)

    with Cluster("core_pages", size=3, tolerate=1, flags=flags) as cluster:
        [cluster.do("/", "open", {"zone": zone}) for zone in ZONES]
        threads = [threading.Thread(target=work, args=(cluster,), daemon=True) for work in [write] * 8 + [audit, move]]
        [each.start() for each in threads]
        end = time.monotonic() + 40
        while time.monotonic() < end:
            time.sleep(random.uniform(1, 3))
            if not control:
                cluster.stop(
                    node := random.randrange(3), random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
                )
                cluster.start(node)
                cluster.await_health()
        stop.set()
        [each.join() for each in threads]
        last = cluster.do("/", "audit")
        panics = sum(cluster.log(node).count("panicked") for node in cluster.nodes)
    require(not doubts, f"some calls had no clear outcome: {doubts[:3]}")
    counted = [zone[:2] for zone in last] == [[True, steps.count(zone)] for zone in ZONES]
    figure = (
        f"{len(steps)} steps, all there: {counted}; {audits.count(False)} of {len(audits)} audits wrong; {panics} "
        f"panics"
    )
    return counted and all(audits) and not panics, figure


@check
@marks.slow
def core_pages_resident(control):
    """Six zones of about 1 MB are written, cleared and audited amid frequent checkpoints, moves and kills. The control
    has no moves or kills."""
    return soak(["--pending-mib", "1"], control)


@check
@marks.slow
def core_pages_evicted(control):
    """The same with too little memory for the zones."""
    return soak(["--pending-mib", "1", "--resident-mib", "1"], control)
