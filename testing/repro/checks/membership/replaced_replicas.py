"""Replicas that were replaced while their nodes were down, and that nobody is left to tell so."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, poll, require
from support.cluster_rig import Rig
from support.members import is_whole, reboot, ring


@contextlib.contextmanager
def one_old_disk(control, tolerate):
    """A cluster whose bank has 107 gold, just after one machine was restored from an image. Also gives the old group's
    majority."""
    replicas = 2 * tolerate + 1
    order = ring(2 * replicas + tolerate - 1)
    group, newcomers = order[:replicas], order[replicas : replicas + tolerate]
    away, restored = group[:tolerate], group[tolerate]
    rig = Rig(len(order), tolerate)
    rig.founders = [node for node in order if node not in newcomers]
    with rig:
        rig.do("/", "open_bank", {"bank": "b"})
        rig.pin("/bank:b", 0)
        rig.do("/bank:b", "deposit", {"gold": 7})
        require(rig.place("/bank:b")[2] == sorted(group), "the replicas are not where the ring calls for")
        rig.stop(restored)
        shutil.copytree(rig.data(restored), rig.folder / "image")
        rig.start(restored)
        rig.await_health()

        rig.kill(*away)
        time.sleep(13)
        rig.start_some(*newcomers)
        require(
            poll(lambda: not set(rig.place("/bank:b", order[-1])[2]) & set(group), 60, 0.5), "the shard did not move on"
        )
        require(rig.do("/bank:b", "deposit", {"gold": 100}) == 107, "the second deposit failed")
        rig.start_some(*away)
        time.sleep(12)
        require(poll(lambda: is_whole(rig), 60), "the cluster is not whole")

        rig.kill(restored)
        reboot(rig, restored)
        if not control:
            rig.settings[restored]["data"] = "image"
        rig.start(restored)
        time.sleep(5)
        yield rig, [*away, restored]


def reads(rig):
    with ThreadPoolExecutor(len(rig.nodes)) as pool:
        return list(pool.map(lambda node: rig.ask(node, "/bank:b", "gold", limit=4), rig.nodes))


def splits(control, tolerate):
    with one_old_disk(control, tolerate) as (rig, _):
        whole = poll(lambda: is_whole(rig), 30)
        gold = reads(rig)
        statuses = [rig.status(node) for node in rig.nodes]
        refusing = [it["node"] for it in statuses if any("another history" in line for line in it["advice"])]
        figure = (
            f"reads got {gold}; `tolerates` is {[it['tolerates'] for it in statuses]}; {refusing} refuse other nodes"
        )
        return bool(whole) and set(gold) == {107} and not refusing, figure


@check
@marks.slow
def member_old_group_splits(control):
    """Two nodes of eleven are down while their shard moves on, and return. Once `tolerates` is 2 again, one machine is
    restored from an old image. The cluster must become whole again, and every node must serve. In the control that
    machine only reboots."""
    return splits(control, 2)


@check
@marks.slow
def member_old_group_of_three_splits(control):
    """The same with six nodes and `tolerate` 1, and one node that was down."""
    return splits(control, 1)


@check
@marks.slow
def member_old_group_serves(control):
    """As `member_old_group_splits`, and then nodes are restarted, one at a time. No read may miss a confirmed
    deposit."""
    with one_old_disk(control, 2) as (rig, old):
        for restarts, node in enumerate(old * 2, 1):
            rig.stop(node)
            rig.start(node)
            time.sleep(3)
            if 7 in (gold := reads(rig)):
                deposit = rig.ask(gold.index(7), "/bank:b", "deposit", {"gold": 1})
                return (
                    False,
                    (
                        f"after {restarts} restarts reads got {gold}; a deposit of 1 got {deposit}; then reads got "
                        f"{reads(rig)}"
                    ),
                )
        return True, f"reads got {gold}"
