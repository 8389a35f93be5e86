"""Random changes of members and losses of machines under load, all within what the cluster tolerates."""

import os
import random
import shutil
import signal
import threading
import time

import marks
from lab import check, poll
from support.cluster_rig import Rig
from support.members import Load, is_whole, reboot


def soak(seed, seconds, say=lambda *_: None, keep=None):
    dice = random.Random(seed)
    size, tolerate, has_zones = dice.choice([5, 6, 7, 8, 9]), dice.choice([2, 2, 1]), dice.random() < 0.4
    settings = {node: {"zone": "abc"[node % 3]} if has_zones else {} for node in range(90)}
    with Rig(90, tolerate, founders=size, settings=settings, flags=["--disk-mib", "512"]) as rig:
        rig.nodes = range(size)
        for node in range(size):
            rig.do("/", "open_bank", {"bank": f"b{node}"})
            rig.move(f"/bank:b{node}", node)
        load, images, fresh = Load(rig, [f"/bank:b{node}" for node in range(size)]), {}, iter(range(size, 90))

        def later(*arguments):
            threading.Thread(target=rig.http, args=arguments, kwargs={"timeout": 20}, daemon=True).start()

        def start(node):
            rig.settings[node]["seeds"] = sorted(members)
            rig.start(node)

        def add():
            members.add(node := next(fresh))
            start(node)
            say("add", node)

        def failure(what):
            load.ends = True
            if keep:
                keep(rig)
            return False, f"seed {seed}: {load.faults or what}"

        members, rounds, deadline = set(range(size)), 0, time.monotonic() + seconds
        while time.monotonic() < deadline:
            rounds += 1
            node = dice.choice(sorted(members))
            rig.kill(node)
            if node in images:
                shutil.rmtree(rig.folder / images[node])
            images[node] = f"image{node}-{rounds}"
            os.system(f"cp -a --sparse=always {rig.data(node)} {rig.folder / images[node]}")
            rig.settings[node]["cores"] = dice.choice([1, 1, 2])
            start(node)
            if not poll(lambda: is_whole(rig), 60):
                return failure("not whole after a restart")
            draining = []
            for _ in range(dice.randrange(4)):
                step = dice.choice(["add", "drain", "move"])
                if step == "add" and len(members) < 11:
                    add()
                elif step == "drain":
                    draining.append(dice.choice(sorted(members)))
                    say("drain", draining[-1])
                    later(load.node(), "/v1/drain", {"node": f"n{draining[-1]}"})
                else:
                    for bank in dice.sample(sorted(load.confirmed), 3):
                        later(load.node(), "/v1/move", {"context": bank, "node": f"n{dice.choice(sorted(members))}"})
            time.sleep(dice.choice([0, 0, 0, 3]) + dice.random() * dice.choice([0.05, 0.3, 0.6]))
            victims = dice.sample(sorted(members), tolerate)
            is_blackout = dice.random() < 0.4
            fates = {
                node: dice.choice(["kill", "wipe", "old", "old", "gone", "gone" if is_blackout else "pause"])
                for node in victims
            }
            say("round", rounds, sorted(members), fates, "blackout" * is_blackout)
            paused = [node for node in victims if fates[node] == "pause"]
            rig.signal(signal.SIGSTOP, *paused)
            if is_blackout and dice.random() < 0.5:
                rig.kill(*members)
            else:
                rig.kill(*(node for node in victims if node not in paused))
                if is_blackout:
                    time.sleep(dice.choice([6, 10]) + dice.random() * 0.5)
                    rig.kill(*rig.processes)
                elif stalled := load.stalled(20):
                    return failure(f"{stalled} stall without {victims}")
                else:
                    time.sleep(dice.choice([0, 0, 5, 9]) + dice.random() * 1.5)
            gone = [node for node in victims if fates[node] == "gone"]
            if is_blackout:
                reboot(rig, *members)
            members -= set(gone)
            for node in victims:
                if fates[node] in ("wipe", "gone") or fates[node] == "old" and node in images:
                    shutil.rmtree(rig.data(node), ignore_errors=True)
                    rig.settings[node]["data"] = images.pop(node) if fates[node] == "old" else f"empty{node}-{rounds}"
                if dice.random() < 0.5 and node not in paused:
                    reboot(rig, node)
            rig.signal(signal.SIGCONT, *paused)
            for node in members - set(rig.processes):
                start(node)
            if is_blackout and gone:
                answers = []

                def declare(answers=answers, gone=gone):
                    via = load.node()
                    known = {it["name"] for it in rig.status(via).get("nodes", [])}
                    answers.append(
                        rig.http(via, "/v1/lost", {"nodes": [f"n{node}" for node in gone if f"n{node}" in known]})
                    )
                    return answers[-1][0] == 200 and answers[-1][1]["serving"] or rig.status(via).get("ready")

                time.sleep(2)
                if not poll(declare, 30, 0.5):
                    return failure(f"`lost` answers {answers[-1]}")
            if stalled := load.stalled(30):
                return failure(f"{stalled} stall at the end of a round")
            for node in set(draining) & members:
                rig.stop(node)
                start(node)
            while len(members) < size:
                add()
            if not poll(lambda: is_whole(rig), 60) or load.faults:
                return failure("not whole at the end of a round")
        load.ends = True
        return True, f"seed {seed}: {rounds} rounds, {sum(load.confirmed.values())} deposits"


@check
@marks.slow
def member_soak(control):
    """Nodes join, drain, lose power and come back with old or empty disks. No deposit is lost, and no read is stale."""
    return soak(random.randrange(1 << 30), 0 if control else 90)
