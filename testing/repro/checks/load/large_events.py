"""A timer writes 32 MiB, half of what one event may. Each link carries 250 Mbit/s, as when four share a port of 1 Gbit/s, so that
takes a second to send. It must be applied within 30 s, and its zone must answer again. In the control, 32 timers write 1 MiB each."""

import os
import time

import marks
from lab import Cluster, check, outcome, poll

ZONE = "/zone:z"
MIB = int(os.environ.get("EVENT_MIB", 32))
LINK_MBIT = os.environ.get("LINK_MBIT", "250")


@check
@marks.timed
def raft_large_event(control):
    def environment(cluster, node):
        return {"LD_PRELOAD": cluster.program.parent / "raft_link_rate.so", "LINK_MBIT": LINK_MBIT}

    events = MIB if control else 1
    with Cluster("raft_big", environment=environment) as cluster:
        cluster.do("/", "open", {"zone": "z"})
        cluster.pin(ZONE, 0)
        terms, began = cluster.terms(), time.monotonic()
        for done in range(events):
            cluster.do(ZONE, "fill_later", {"vault": f"v{done}", "kib": (MIB << 10) // events, "ms": 200})
            is_done = poll(lambda: outcome(cluster.call(ZONE, "fills", node=1, limit=2, timeout=2)) == done + 1, 30)
            if not is_done:
                break
        took, new_terms = time.monotonic() - began, (cluster.terms() or terms) - terms
        answer = outcome(cluster.call(ZONE, "fills", limit=5))
    state = "applied after" if is_done else "not applied after"
    return bool(is_done), f"{state} {took:.0f} s, {new_terms} new terms; a read of its zone then gets: {answer}"
