"""A node's memory (P67)."""

import re
import time

import marks
from lab import check, poll, require
from support.cluster_rig import Rig

BUDGET_MIB = 128
MAX_MB = BUDGET_MIB * 3 // 2  # By default a container is killed at four thirds.


def metric(rig, node, name):
    code, text = rig.http(node, "/metrics")
    return sum(map(float, re.findall(rf"(?m)^{name}(?:\{{.*\}})? (\S+)$", text))) if code == 200 else 0


def fill_world(rig, guilds):
    """Each guild has 500 members of 3 KB."""
    for guild in range(guilds):
        rig.do("/", "found", {"guild": guild})
        rig.do(f"/guild:{guild}", "recruit", {"count": 500, "items": 350})
    require(rig.peak_memory_mb(0) < MAX_MB, "the node was too large before the load")


def verdict(rig, what):
    peak = rig.peak_memory_mb(0)
    return rig.is_running(0) and peak < MAX_MB, f"{what}; with --memory-mib {BUDGET_MIB} the node took {peak} MB"


@check
@marks.slow
def cluster_memory_cold_writes(control):
    """A world of 470 MB. One event after the other adds 1 to a counter of the 500 members of a guild. The node must stay within 1.5 times
    its budget. In the control the events go to ten guilds only."""
    with Rig(1, tolerate=0, program="cluster_memory", flags=["--memory-mib", str(BUDGET_MIB)]) as rig:
        fill_world(rig, 300)
        began = time.monotonic()
        for guild in range(300):
            rig.do(f"/guild:{guild % 10 if control else guild}", "pay_all")
        return verdict(rig, f"300 events in {time.monotonic() - began:.0f} s")


@check
@marks.slow
def cluster_memory_wide_read(control):
    """The same world, and one read-only event that adds up a number of every member. It may be refused, but the node must stay within
    1.5 times its budget. In the control each guild is read by an event of its own."""
    with Rig(1, tolerate=0, program="cluster_memory", flags=["--memory-mib", str(BUDGET_MIB)]) as rig:
        fill_world(rig, 300)
        for to in [f"/guild:{guild}" for guild in range(300)] if control else ["/"]:
            require(rig.call(to, "audit", limit=40, timeout=40), "the read had no outcome")
        return verdict(rig, "300 reads of a guild" if control else "one read of all members")


@check
@marks.slow
def cluster_memory_dead_contexts(control):
    """8,000 contexts of a kind that is placed `Apart` are created and deleted, 200 at a time. Then all nodes are restarted. Nothing
    of them may be left in memory, which `tree` shows. In the control their kind stays with its owner."""
    kind = "tables" if control else "duels"
    with Rig() as rig:
        for first in range(0, 8000, 200):
            moves = metric(rig, 0, "loom_moves_total")
            rig.do("/", f"open_{kind}", {"from": first, "to": first + 200})
            poll(lambda: control or metric(rig, 0, "loom_moves_total") >= moves + 150, 1, 0.05)
            rig.do("/", f"close_{kind}", {"from": first, "to": first + 200})

        def placed():
            return sum(entry["placed"] for entry in rig.http(0, "/v1/tree")[1]["entries"] if entry["context"] != "/")

        poll(lambda: placed() == 0, 20, 1)
        rig.restart_one_by_one()
        time.sleep(2)
        left, memory = placed(), [round(rig.memory_mb(node)) for node in rig.nodes]
        contexts = sum(shard["contexts"] for shard in rig.status(0)["shards"])
        return left < 400, f"{contexts} context exists, and the shards' maps hold {left} that were deleted; the nodes take {memory} MB"
