"""Waits of over 10 s in a cluster that has idle nodes. A call computes for 2 ms, so a load is a share of a core on any
machine."""

import json
import re
import time

import marks
from lab import check, require
from support.cluster_rig import Rig
from support.computing_halls import PROMISED_S, Play, found, give_cores


def followers_of(cluster, node):
    """The other nodes that have a replica of this node's shard."""
    shard = next(shard for shard in cluster.status(node)["shards"] if shard["leader"] == f"n{node}")
    followers = {int(number) for number in re.findall(r'"n(\d+)"', json.dumps(shard))} - {node}
    require(len(followers) == 4, f"the shard has not five replicas: {shard}")
    return sorted(followers)


def shares_of_cores(cluster, nodes):
    before = [cluster.cpu_seconds(node) for node in nodes]
    time.sleep(2)
    return (
        "/".join(f"{(cluster.cpu_seconds(node) - then) * 50:.0f}" for node, then in zip(nodes, before, strict=False))
        + "%"
    )


@check
@marks.timed
def time_hot_hall_lands_beside_another(control):
    """Five of eight nodes each have one hall that takes 80% of a core, and three are idle. One of the five is killed,
    and the other four have its shard's replicas. No call may wait for 10 s (P39). The control has the same load and the
    same kill, but one of the idle nodes has a replica. It needs nine cores."""
    with Rig(
        size=8, program="computing_halls", allows_faults=True
    ) as cluster:  # Without TLS, two threads can share a socket.
        give_cores(cluster)
        victim = next(node for node in (3, 4) if node != cluster.where("/"))
        busy = followers_of(cluster, victim)
        idle = [node for node in cluster.nodes if node not in (victim, *busy)]
        if control:
            busy[0], idle[0] = idle[0], busy[0]
        halls = found(cluster, "lost", 1, victim) + [found(cluster, f"other{node}", 1, node)[0] for node in busy]
        # A shard chooses its heir when it gets busy, so the others are busy first.
        shares = dict.fromkeys(halls, lambda _: 0.8) | {halls[0]: lambda second: 0.8 * (second > 4)}
        play = Play(cluster, idle, shares, 32)
        play.await_second(12)
        cluster.kill(victim)
        play.await_second(18)
        used = shares_of_cores(cluster, busy + idle)
        play.finish()
    require(play.longest(before=10) < 2, "calls were late before the kill; is the machine busy?")
    wait, bystander = play.longest("/town:lost"), play.longest("/town:other")
    figure = f"the lost node's players waited {wait:.1f} s, and the others {bystander:.1f} s"
    return max(
        wait, bystander
    ) < PROMISED_S, f"{figure}; {play.late()} calls were late; 7 s after the kill the survivors were {used} busy"


def festival(makes_tickets):
    with Rig(size=7, program="computing_halls", allows_faults=True) as cluster:
        home = next(node for node in (3, 4) if node != cluster.where("/"))
        halls = found(cluster, "fair", 20, home)
        others = [node for node in cluster.nodes if node != home]
        play = Play(
            cluster,
            others,
            dict.fromkeys(halls, lambda second: min(2, 0.05 + max(0, second - 4) / 15) / 20),
            58,
            makes_tickets,
        )
        spread_at = None
        for second in range(4, 58):
            play.await_second(second)
            if spread_at is None and any(cluster.where(hall) != home for hall in halls):
                spread_at = time.monotonic() - play.began
        play.finish()
        hosts = len({cluster.where(hall) for hall in halls})
    require(play.longest(before=4) < 1, "calls were late before the festival; is the machine busy?")
    spread = f"the first hall had moved by second {spread_at:.0f}" if spread_at else "no hall moved"
    return (
        play.longest() < PROMISED_S,
        (
            f"a call waited {play.longest():.1f} s; {play.late()} were late; {spread}; {hosts} of 7 nodes had halls "
            f"in the end"
        ),
    )


@check
@marks.timed
def time_festival_with_new_contexts(control):
    """A town of 20 halls rises fortyfold in 30 s, to two cores, beside six idle nodes. Every other call creates a small
    context. The halls must spread, so that no call waits for 10 s (P57). In the control no call creates one."""
    return festival(makes_tickets=not control)
