"""Of three nodes one is down, and the leader's clock is a day ahead for 3 s, while a player dates a call 23 hours
ahead. Afterwards calls must be served, and a timer must not have fired early. In the control all three are up."""

import time
from pathlib import Path

from lab import Cluster, check, is_ok, now_ms, outcome, require
from support.shifted_clocks import environment, shift_clock, shift_file

HOUR_S = 3600


@check
def wrong_clock(control):
    with Cluster("probe", size=3, tolerate=1, environment=environment) as cluster:
        cluster.do("/", "open", {"zone": "z"})
        cluster.do("/zone:z", "alarm", {"slot": "s", "ms": 1000 * HOUR_S})
        leader = cluster.where("/")
        other, third = (leader + 1) % 3, (leader + 2) % 3
        mapped = Path(f"/proc/{cluster.processes[leader].pid}/maps").read_text()
        require(f"/{shift_file(cluster, leader).name}\n" in mapped, "the node did not load the shim")
        if not control:
            cluster.stop(third)
        time.sleep(12)  # The others forget its clock.
        require(cluster.where("/") == leader, "the leader changed")

        shift_clock(cluster, leader, 24 * HOUR_S)
        time.sleep(1)
        cluster.call("/", "wall", token=cluster.token("mallory"), node=other, limit=1, at=now_ms() + 23_000 * HOUR_S)
        time.sleep(2)
        shift_clock(cluster, leader, 0)
        if not control:
            cluster.start(third)
        cluster.await_health()
        time.sleep(5)

        reply = cluster.call("/", "wall", limit=10)
        code, zone = cluster.http(0, "/v1/inspect?context=/zone:z")
        require(code == 200 or not is_ok(reply), f"can't inspect the zone: {zone}")
        runs = zone["fields"]["rings"] if code == 200 else "unknown"
    answer = "ok" if is_ok(reply) else outcome(reply)
    return is_ok(reply) and runs == 0, f"a new call: {answer}; runs of a timer that is due in an hour: {runs}"
