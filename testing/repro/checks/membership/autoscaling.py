"""Nodes that come, go, restart and change addresses, as under an autoscaler or an orchestrator."""

import os
import random
import resource
import shutil
import signal
import time

import marks
from lab import check, is_ok, poll, require
from support.elastic_cluster import TOWNS, Load, Towns, whole


def join(cluster, node, seeds):
    cluster.settings[node]["seeds"] = seeds
    cluster.start(node)
    require(poll(lambda: cluster.status(node).get("ready"), 30), f"n{node} did not join: {cluster.log(node)[-300:]}")


def drain(cluster, node):
    for _ in range(4):
        code, text = cluster.loom("drain", f"n{node}", limit=60)
        if code == 0:
            return None
    return f"the drain of n{node} ended with {code}: {text[-300:]}"


@check
@marks.timed
def field_every_machine_is_replaced(control):
    """An instance refresh: each old node is drained and destroyed. Then all new ones restart, with seeds that are
    gone."""
    with Towns() as cluster, Load(cluster) as load:
        complaints = []
        for old in [] if control else range(5):
            join(cluster, old + 5, [old])
            complaints.append(drain(cluster, old))
            cluster.stop(old, signal.SIGKILL)
            shutil.rmtree(cluster.data(old))
        nodes = cluster.live()
        cluster.stop_all(signal.SIGKILL)
        for node in nodes:
            cluster.start(node)
        return whole(cluster, load, *complaints)


@check
@marks.timed
def field_old_machines_come_back(control):
    """All founders die and are replaced in turn. Later somebody starts them again, with their old disks, first
    alone."""
    with Towns() as cluster, Load(cluster) as load:
        for old in range(5):
            join(cluster, old + 5, cluster.live())
            cluster.stop(old, signal.SIGKILL)
            poll(lambda old=old: cluster.loom("lost", f"n{old}", "--yes")[0] == 0, 10)
            require(cluster.heals(), "a dead node was not replaced")
        for old in [] if control else range(5):
            cluster.loom("forget", f"n{old}")
        for old in [] if control else range(5):
            cluster.start(old)
        time.sleep(8)
        return whole(cluster, load)


@check
@marks.timed
def field_scale_up_and_down_with_the_same_names(control):
    """A stateful set goes from 5 to 8 and back, four times. The disks of the extra nodes are kept, wiped or
    forgotten."""
    with Towns(flags=["--drain-on-stop", "30"]) as cluster, Load(cluster) as load:
        for turn in range(0 if control else 4):
            for node in (5, 6, 7):
                cluster.settings[node] |= {"cores": 1 + turn % 2, "slot": node + 10 * (turn % 2)}
                join(cluster, node, range(5))
            for town in TOWNS[:5]:
                cluster.http(0, "/v1/move", {"context": town, "node": f"n{random.choice((5, 6, 7))}"})
            for node in (5, 6, 7):
                cluster.processes[node].send_signal(signal.SIGTERM)
            for node in (5, 6, 7):
                cluster.processes.pop(node).wait(45)
                if turn in (1, 2):
                    shutil.rmtree(cluster.data(node))
                if turn in (0, 2):
                    poll(lambda node=node: cluster.loom("forget", f"n{node}")[0] == 0, 5)
        return whole(cluster, load)


@check
@marks.timed
def field_scale_down_without_waiting(control):
    """Three of eight nodes are told to drain at once, and killed 0.3 s later, and 12 s after that two others die."""
    with Towns(size=8, flags=["--drain-on-stop", "30"]) as cluster, Load(cluster) as load:
        for node in [] if control else (0, 1):
            cluster.processes[node].send_signal(signal.SIGTERM)
        time.sleep(0.3)
        for node in [] if control else (0, 1):
            cluster.stop(node, signal.SIGKILL)
        healed = cluster.heals()
        cluster.stop(2, signal.SIGKILL)
        return whole(cluster, load, not healed and "no repair")


@check
@marks.timed
def field_addresses_are_swapped(control):
    """Two nodes restart at each other's addresses, and then all five move on by one."""
    with Towns() as cluster, Load(cluster) as load:
        for nodes in ((0, 1), range(5), (2, 4), range(5)):
            slots = [cluster.settings[node].get("slot", node) for node in nodes]
            for node in nodes:
                cluster.stop(node, signal.SIGKILL)
            for node, slot in zip(nodes, slots if control else slots[1:] + slots[:1], strict=False):
                cluster.settings[node]["slot"] = slot
            for node in nodes:
                cluster.start(node)
            if not cluster.heals(20):
                break
        return whole(cluster, load)


@check
@marks.timed
def field_restart_loop(control):
    """Two nodes are killed at some moment of each start, 150 times."""
    with Towns() as cluster, Load(cluster) as load:
        for _ in range(0 if control else 150):
            for node in (0, 1):
                cluster.stop(node, random.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)))
                cluster.start(node)
            time.sleep(random.choice((0.005, 0.02, 0.05, 0.1, 0.5)) * random.random())
        files = sum(1 for _ in cluster.data(0).rglob("*"))
        return whole(cluster, load, files > 200 and f"{files} files")


@check
@marks.timed
def field_restart_loop_on_empty_disks(control):
    """A node without a lasting volume is killed and wiped at some moment of each start, 60 times."""
    with Towns() as cluster, Load(cluster) as load:
        for _ in range(0 if control else 60):
            for node in (0, 1):
                cluster.stop(node, signal.SIGKILL)
                shutil.rmtree(cluster.data(node), ignore_errors=True)
                cluster.start(node)
            time.sleep(random.choice((0.05, 0.1, 0.5, 1.5)) * random.random())
        return whole(cluster, load)


def unmounted(control, nodes, **size):
    with Towns(**size) as cluster, Load(cluster) as load:
        cluster.stop_all(signal.SIGKILL)
        for node in [] if control else nodes:
            cluster.settings[node]["data"] = f"mount-point{node}"
        cluster.start_all()
        time.sleep(13)
        for node in nodes:
            cluster.stop(node)
        for node in nodes:
            cluster.settings[node].pop("data", None)
            cluster.start(node)
        return whole(cluster, load, most_wait=60)


@check
@marks.timed
def field_three_volumes_are_mounted_late(control):
    """Three nodes run for a while on their empty mount points, and then on their disks again."""
    return unmounted(control, (0, 1, 2))


@check
@marks.timed
def field_all_volumes_are_mounted_late(control):
    """All five nodes run for a while on their empty mount points, and then on their disks again."""
    return unmounted(control, range(5))


@check
@marks.timed
def field_two_volumes_are_mounted_late(control):
    """Two nodes run for a while on their empty mount points, and then on their disks again."""
    return unmounted(control, (0, 1))


@check
@marks.timed
def field_only_volume_is_mounted_late(control):
    """A lone node runs for a while on its empty mount point, and then on its disk again."""
    return unmounted(control, (0,), size=1, tolerate=0)


def short_of_files(control, nodes, **size):
    with (
        Towns(flags=["--pending-mib", "1", "--resident-mib", "1"], **size) as cluster,
        Load(cluster, note_bytes=4000) as load,
    ):
        time.sleep(3)
        pids = [cluster.processes[node].pid for node in nodes]
        limit = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)
        for spare in [] if control else (2, 0, -10):
            for pid in pids:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")) + spare, limit[1]))
            time.sleep(6)
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
        time.sleep(3)
        damaged = [f"n{node}" for node in nodes if "set aside" in cluster.log(node) or "vanished" in cluster.log(node)]
        return whole(cluster, load, damaged and f"{damaged} took it for damage", most_wait=40)


@check
@marks.timed
def field_all_nodes_run_out_of_descriptors(control):
    """Five nodes can open few files or none for 18 s, under load."""
    return short_of_files(control, range(5))


@check
@marks.timed
def field_only_node_runs_out_of_descriptors(control):
    """A lone node can open few files or none for 18 s, under load."""
    return short_of_files(control, (0,), size=1, tolerate=0)


@check
@marks.slow
def field_shared_memory_is_swept(control):
    """A cleaner of /dev/shm removes the rollback guards of running nodes. Then two machines are lost, and a third node
    restarts."""
    with Towns() as cluster, Load(cluster) as load:
        for node in [] if control else range(5):
            shutil.rmtree(cluster.folder / f"witness{node}")
        time.sleep(3)
        cluster.stop(0, signal.SIGKILL)
        for node in (1, 2, 3):
            cluster.stop(node, signal.SIGKILL)
        for node in (1, 2, 3):
            cluster.start(node)
        served = all(is_ok(cluster.call(town, "books", limit=12)) for town in TOWNS)
        cluster.start(0)
        return whole(cluster, load, not served and "four nodes did not serve", most_wait=30)
