"""Storms of cut links, kills, pauses and reboots, amid changes of members and snapshots. No more disks are lost than is
tolerated."""

import os
import random
import re
import shutil
import signal
import threading
import time

import marks
from lab import check, poll
from support import record_rig
from support.cluster_rig import Rig
from support.members import Load, is_whole, reboot

ALARMS = re.compile("panicked|is damaged|another history|gives up its contents|set aside")


class CutRig(Rig):
    """It needs a network namespace of its own."""

    cut = record_rig.Cluster.cut

    def start(self, node):
        super().start(node, lambda: os.setgid(record_rig.GROUPS + node))


def soak(seed, seconds, say=lambda *_: None, keep=None):
    record_rig.own_network()
    dice = random.Random(seed)
    tolerate = dice.choice([2, 2, 1])
    size = 2 * tolerate + dice.choice([1, 2, 2, 3])
    flags = ["--disk-mib", "512", "--memory-mib", "384", "--pending-mib", dice.choice(["1", "4"])]

    def slow(rig, node):
        return rig.slow_disk("fdatasync,fsync", rig.folder / f"slow{node}", random.choice([20, 60, 150]))

    rig = CutRig(size, tolerate, flags=flags, environment=slow)
    rig.cut([])
    with rig:
        banks = [f"/bank:b{node}" for node in range(size)]
        for node in range(size):
            rig.do("/", "open_bank", {"bank": f"b{node}"})
            rig.move(banks[node], node)
        load, spares, paused = Load(rig, banks), {}, set()

        def store():
            while not load.ends:
                call = {
                    "to": random.choice(banks[:2]),
                    "event": "store",
                    "args": {"key": random.randrange(100), "kib": 40},
                }
                rig.http(load.node(), "/v1/call", call, rig.server, 0.5)
                time.sleep(0.06)

        def later(*arguments):
            threading.Thread(target=rig.http, args=arguments, kwargs={"timeout": 20}, daemon=True).start()

        def alarms():
            ended = [f"n{node} ended: {rig.log(node)[-300:]}" for node in rig.processes if not rig.is_running(node)]
            return (
                ended
                + [
                    f"n{node}: {line}"
                    for node in rig.nodes
                    for line in rig.log(node).splitlines()
                    if ALARMS.search(line)
                ][:3]
            )

        def failure(what):
            load.ends = True
            if keep:
                keep(rig)
            return False, f"seed {seed}: {load.faults or alarms() or what}"

        def kill(*nodes):
            rig.kill(*(node for node in nodes if node in rig.processes))
            paused.difference_update(nodes)

        threading.Thread(target=store, daemon=True).start()
        rounds, deadline = 0, time.monotonic() + seconds
        while time.monotonic() < deadline:
            rounds += 1
            victims, drained = dice.sample(rig.nodes, tolerate), set()
            for _ in range(dice.randrange(8, 30)):
                sort = dice.choice(
                    (
                        "cut cut isolate heal heal kill start start start pause reboot disk disk drain drain move "
                        "slow term blackout"
                    ).split()
                )
                node = dice.choice(victims if sort == "disk" else rig.nodes)
                say(sort, node)
                if sort == "cut":
                    rig.cut([dice.sample(rig.nodes, 2) for _ in range(dice.randrange(1, size))])
                elif sort == "isolate":
                    side = dice.sample(rig.nodes, dice.randrange(1, tolerate + 2))
                    rig.cut(
                        [
                            pair
                            for one in side
                            for other in rig.nodes
                            if other not in side
                            for pair in ((one, other), (other, one))
                        ]
                    )
                elif sort == "heal":
                    rig.cut([])
                    rig.signal(signal.SIGCONT, *paused)
                    paused.clear()
                elif sort == "kill":
                    kill(node)
                elif sort == "start":
                    rig.start_some(*(it for it in rig.nodes if it not in rig.processes and dice.random() < 0.8))
                elif sort == "pause" and node in rig.processes:
                    rig.signal(signal.SIGSTOP, node)
                    paused.add(node)
                elif sort == "term" and node in rig.processes:
                    rig.signal(signal.SIGTERM, node)
                    time.sleep(dice.random() * 0.1)
                    kill(node)
                    rig.start(node)
                elif sort in ("reboot", "blackout"):
                    nodes = dice.sample(rig.nodes, dice.randrange(2, size + 1)) if sort == "blackout" else [node]
                    kill(*nodes)
                    reboot(rig, *nodes)
                    rig.start_some(*nodes)
                elif sort == "disk":
                    kill(node)
                    own, old = dict(rig.settings[node]), rig.data(node)
                    if node in spares:
                        rig.settings[node] = spares.pop(node)
                        if dice.random() < 0.5:
                            spares[node] = own
                        else:
                            shutil.rmtree(old, ignore_errors=True)
                    else:
                        spares[node] = own
                        rig.wipe(node)
                        if dice.random() < 0.5 and old.exists():
                            os.system(f"cp -a --sparse=always {old} {rig.data(node)}")
                        if dice.random() < 0.7:
                            reboot(rig, node)
                    rig.start(node)
                elif sort == "drain":
                    drained.add(node)
                    later(load.node(), "/v1/drain", {"node": f"n{node}"})
                elif sort == "move":
                    later(load.node(), "/v1/move", {"context": dice.choice(banks), "node": f"n{node}"})
                elif sort == "slow":
                    (rig.folder / f"slow{node}").touch()
                time.sleep(
                    dice.random() * dice.choice([0.05, 0.3, 0.3, 1, 1, 2])
                    + (dice.choice([6, 10]) if dice.random() < 0.06 else 0)
                )
            say("calm")
            rig.cut([])
            rig.signal(signal.SIGCONT, *paused)
            paused.clear()
            rig.start_some(*(it for it in rig.nodes if it not in rig.processes))
            began = time.monotonic()
            if stalled := load.stalled(45):
                return failure(f"{stalled} stall")
            say("served after", round(time.monotonic() - began, 1))
            for node in rig.nodes:
                (rig.folder / f"slow{node}").unlink(missing_ok=True)
            for node in drained:
                kill(node)
                rig.start(node)
            if not poll(lambda: is_whole(rig), 75) or load.faults or alarms():
                return failure("not whole")
            time.sleep(1)
            poll(lambda: is_whole(rig), 30)
            say("whole after", round(time.monotonic() - began, 1))
        load.ends = True
        return True, f"seed {seed}: {rounds} rounds, {sum(load.confirmed.values())} deposits"


@check
@marks.slow
def quorum_soak(control):
    """Links are cut, and nodes are killed, paused, rebooted, drained and given other disks. No deposit is lost, and no
    read is stale."""
    return soak(random.randrange(1 << 30), 0 if control else 90)
