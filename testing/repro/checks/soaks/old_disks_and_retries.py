"""Ordinary faults at random, against the rules about old disks, retries and the order of queries.

If `$OLD_PROGRAMS` is set, each cluster begins with the programs in that folder, and is upgraded."""

import collections
import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab
import marks
from lab import check, now_ms, outcome, poll, require
from support.cluster_rig import Rig
from support.members import is_whole, reboot
from support.sent_programs import FLAGS, program, replies

ROOMS = ["/room:a", "/room:b", "/room:c"]


def make_rig(size, tolerate):
    rig = Rig(size, tolerate, program="record_world", flags=FLAGS)
    rig.program = Path(os.environ.get("OLD_PROGRAMS", lab.programs)) / rig.program.name
    return rig


def open_rooms(rig):
    rig.do("/", "run", program(*(["create", "room", room[-1], []] for room in ROOMS)))
    for node, room in enumerate(ROOMS):
        rig.move(room, node)
    rig.await_health()
    rig.program = lab.programs / rig.program.name


def lose_in_blackout(rig, dice):
    """Destroys as many disks as are tolerated, and declares them lost. Gives what went wrong, if anything."""
    lost = dice.sample(rig.nodes, rig.tolerate)
    left = [node for node in rig.nodes if node not in lost]
    rig.kill(*rig.nodes)
    reboot(rig, *rig.nodes)
    rig.wipe(*lost)
    rig.start_some(*left)
    rig.await_meeting(left)
    answers = []

    def declare():
        answers.append(rig.http(dice.choice(left), "/v1/lost", {"nodes": [f"n{node}" for node in lost]}, timeout=20))
        return answers[-1][1].get("serving")

    if not poll(declare, 60, 0.5) or "old_disk" in str(answers):
        return f"the declaration of {lost} got {answers[-1]}"
    rig.start_some(*lost)
    return None


def restart_one(rig, fault, node):
    if "drain" in fault:
        require(rig.http(node, "/v1/drain", {"node": f"n{node}"}, timeout=60)[0] == 200, "a drain failed")
    rig.kill(node)
    if "reboot" in fault:
        reboot(rig, node)
    if "wipe" in fault:
        rig.wipe(node)
    if "drain" in fault:
        via = min(rig.processes)
        require(poll(lambda: rig.http(via, "/v1/forget", {"node": f"n{node}"})[0] == 200, 30), "it was not forgotten")
    rig.start(node)


def add_until(rig, room, done):
    count = 0
    while not done.wait(0.01):
        rig.do("/", "run", program(["at", room, [["add", 1]], 0]), limit=150)
        count += 1
    return count


@check
@marks.slow
def second_soak_of_true_declarations(control):
    """Blackouts with lost disks take turns with reboots, wipes and nodes that are drained and added again. No
    declaration may be refused, no node stop and no event be lost. In the control no disk is declared lost."""
    dice = random.Random(seed := int(os.environ.get("SEED", random.randrange(10**6))))
    done, trouble, faults = threading.Event(), None, []
    with make_rig(*dice.choice([(4, 1), (5, 1), (6, 2)])) as rig, ThreadPoolExecutor() as pool:
        open_rooms(rig)
        loads = [pool.submit(add_until, rig, room, done) for room in ROOMS]
        try:
            while len(faults) < (0 if control else 14) and not trouble:
                faults.append(
                    dice.choice(["kill", "reboot", "wipe", "drain wipe reboot"]) if len(faults) % 2 else "lost"
                )
                if faults[-1] == "lost":
                    trouble = lose_in_blackout(rig, dice)
                else:
                    restart_one(rig, faults[-1], dice.choice(rig.nodes))
                time.sleep(1)
                if not trouble and not poll(lambda: is_whole(rig), 60):
                    trouble = f"not whole: {rig.status(0).get('advice')}"
                time.sleep(1)
        finally:
            done.set()
        if trouble:
            return False, f"seed {seed}, after {faults}: {trouble}"
        counts = [load.result() for load in loads]
        sums = [int(rig.do(room, "ask", program(["sum"]))) for room in ROOMS]
        return counts == sums, f"seed {seed}, {dict(collections.Counter(faults))}: confirmed {counts}, stored {sums}"


def burst_of(dice, client, key):
    """Calls that write their `seq` under `key` in some room or read it there, each with the result that it must get."""
    calls, stored = [], dict.fromkeys(ROOMS, "-")
    rooms = dice.sample(ROOMS, dice.randint(1, 3))
    for seq in range(1, 31):
        room, event = dice.choice(rooms), dice.choice(["ask", "ask", "run"])
        step, result = ["look", key] if event == "ask" else ["put", key, seq], stored[room]
        stored[room] = result if event == "ask" else str(seq)
        if key % 2:
            room, step, result = "/", ["at", room, [step], 0], f"( {result} )"
        call = {"op": "call", "client": client, "seq": seq, "at": now_ms(), "to": room, "event": event}
        calls.append((call | {"args": program(step)}, result))
    return calls


def send_burst(rig, dice, role, calls, tally):
    """Sends each call once. Gives the writes that succeeded."""
    try:
        with lab.Socket(rig, dice.choice(rig.nodes), rig.token("ada", role), "json", timeout=40) as socket:
            socket.send([call for call, _ in calls])
            got = {reply["seq"]: reply for reply in replies(socket, len(calls))}
    except OSError as error:
        tally["hung" if isinstance(error, TimeoutError) else "cut off"] += 1
        return []
    for call, result in calls:
        reply = got[call["seq"]]
        tally[outcome(reply) if "ok" not in reply else f"right as {role}" if reply["ok"] == result else "wrong"] += 1
    return [(call, result) for call, result in calls if call["event"] == "run" and "ok" in got[call["seq"]]]


def send_bursts(rig, dice, keys, done):
    tally, written = collections.Counter(), []
    while not done.wait(0.02):
        key = next(keys)
        if writes := send_burst(rig, dice, "player", burst_of(dice, f"c{key}", key), tally):
            written.append(writes)
        if written and rig.is_upgraded:
            send_burst(rig, dice, dice.choice(["player", "server", "operator"]), dice.choice(written), tally)
    return tally


@check
@marks.slow
def second_soak_of_queries(control):
    """Bursts of queries and writes go on while nodes are killed and paused and rooms move. Each call must see just its
    client's earlier ones, and a retry in any higher role must get the first result. The control has no faults."""
    dice = random.Random(seed := int(os.environ.get("SEED", random.randrange(10**6))))
    done, keys = threading.Event(), itertools.count()
    with make_rig(3, 1) as rig, ThreadPoolExecutor() as pool:
        open_rooms(rig)
        rig.is_upgraded = False
        loads = [pool.submit(send_bursts, rig, random.Random(seed + n), keys, done) for n in range(4)]
        try:
            time.sleep(3)
            rig.stop_all()
            rig.start_all()
            rig.is_upgraded = True
            for _ in range(0 if control else 30):
                rig.await_health()
                time.sleep(0.5)
                node, fault = dice.choice(rig.nodes), dice.choice(["kill", "pause", "move"])
                if fault == "move":
                    rig.move(dice.choice(ROOMS), node)
                elif fault == "pause":
                    rig.signal(signal.SIGSTOP, node)
                    time.sleep(dice.uniform(0.1, 2))
                    rig.signal(signal.SIGCONT, node)
                else:
                    restart_one(rig, fault, node)
        finally:
            done.set()
        tally = sum((load.result() for load in loads), collections.Counter())
    harmless = ("right", "cut off", "unavailable", "overloaded")
    return all(kind.startswith(harmless) for kind in tally), f"seed {seed}: {dict(tally)}"
