"""Recovery elections beside replicas that can't write, and changes of bans and rules beside nodes that are away."""

import errno
import random
import signal
import time

import marks
from lab import CommandedCluster, check, require
from support.faulty_disks import ALLOCATE, ALWAYS, WRITE, FaultyCluster, complaint, load


@check
@marks.timed
@marks.slow
def assent_soak(control):
    """Five nodes lose power under load, again and again. One or two come back with disks that take no write, and the
    power may fail again before those do. No confirmed write may be lost or repeated. In the control all disks work."""
    draw, served, rounds = random.Random(), 0, 12
    with FaultyCluster("--disk-mib", "256") as cluster:
        shelves = cluster.open_shelves(5)
        with load(shelves):
            for number in range(rounds):
                time.sleep(draw.random())
                cluster.kill(cluster.nodes, draw)
                mute = draw.sample(cluster.nodes, 0 if control else draw.randint(1, 2))
                for node in mute:
                    cluster.rule(node, [WRITE, ALLOCATE], "", errno.ENOSPC, ALWAYS)
                cluster.start_all()
                # A shard waits if a failing disk has its longest log.
                is_served = not complaint(cluster, shelves, 4)
                served += is_served
                if not is_served or number % 2:
                    for node in mute:
                        cluster.rule(node)
                    if fault := complaint(cluster, shelves):
                        return False, f"round {number}: {fault}"
        ended = [node for node in cluster.nodes if not cluster.is_running(node)] + cluster.lines("panicked")
    writes = sum(shelf.writes for shelf in shelves)
    return not ended, f"{writes} writes were kept; all shards served at once in {served} of {rounds}; ended: {ended}"


@check
@marks.timed
def assent_bans_and_rules_take_effect(control):
    """`loom ban`, `unban` and `rules` go through one node after another, while two nodes are away. Each must succeed,
    and every node must list its effect once those are back. In the control no node is away."""
    draw = random.Random()
    with CommandedCluster("cluster_game", flags=["--disk-mib", "256"]) as cluster:
        for number in range(12):
            subject, target = [("mallory", "bank"), ("12345", "/bank:b"), ("a+b c&d=%41", "/bank:7")][number // 4]
            ban = [["ban", subject], ["unban", subject], ["ban", subject, "--for", "1h"], ["unban", subject]]
            place = ["apart", "default", "with_owner", "default"][number % 4]
            away = draw.sample(cluster.nodes, 0 if control else 2)
            for node in away:
                cluster.stop(node, signal.SIGKILL)
            for command in (ban[number % 4], ["rules", target, place]) * 2:
                code, text = cluster.command(*command, nodes=[draw.choice(list(cluster.processes))])
                if code != 0:
                    return False, f"{command}: {text}"
            for node in away:
                cluster.start(node)
            cluster.await_health()
            for node in cluster.nodes:
                for topic in ("bans", "rules"):
                    code, listed = cluster.http(node, f"/v1/{topic}")
                    if code != 200 or len(listed[topic]) != 1 - number % 2:
                        return False, f"round {number}: n{node} lists {listed}"
    return True, "48 commands took effect, and nothing came back"


@check
@marks.timed
def assent_beside_a_lost_node(control):
    """After a loss of power, one of five nodes stays away and another can't write. A true `loom lost` must bring back
    all that was confirmed. In the control that disk works."""
    with FaultyCluster("--disk-mib", "256") as cluster:
        shelves = cluster.open_shelves(5)
        with load(shelves):
            time.sleep(1)
            cluster.kill([3], random.Random())  # So its logs are not the longest.
            require(not complaint(cluster, shelves), "four nodes did not serve")
            time.sleep(1)
            cluster.kill(cluster.nodes, random.Random())
            cluster.rule(3, [] if control else [WRITE, ALLOCATE], "", errno.ENOSPC, ALWAYS)
            for node in range(4):
                cluster.start(node)
            time.sleep(4)
            require(cluster.is_running(3), f"n3 did not start: {cluster.log(3)[-300:]}")
            answer = cluster.http(0, "/v1/lost", {"nodes": ["n4"]}, timeout=30)
            fault = complaint(cluster, shelves, 20)
    return answer[0] == 200 and not fault, f"`lost` got {answer}; {fault or 'nothing was lost'}"
