"""A cluster of release 0.1.0 runs under load and moves, is stopped or killed, and is started with this build. Clients
go on throughout, with the same ids. $OLD_PROGRAMS is a folder with `deploy_ledger` and `loom` as that release builds
them. $UPGRADE_SEED, $UPGRADE_HOW (some of HOWS), $UPGRADE_CORES and $UPGRADE_SECONDS vary it. In the control the first
build is this one too."""

import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import lab
import marks
from lab import check, is_ok, now_ms, poll, require
from support.features_world import World
from support.ledger_load import NAMES, TOWNS, WORKERS, judge, old_programs, play, shuffle

HOWS = [
    "kill",
    "term",
    "staggered",
    "reboot",
    "interrupted",
    "straggler",
    "behind",
    "two_wiped",
    "backup",
    "repair",
    "drain",
    "lone",
    "three",
]
HOWS += ["one_by_one", "halves", "back", "rescue", "fork"]
SHAPES = {"halves": (8, 1), "repair": (7, 2), "drain": (7, 2), "lone": (1, 0), "three": (3, 1)}


def stop_together(cluster, how):
    for process in cluster.processes.values():
        process.send_signal(how)
    cluster.stop_all(how)


def upgrade(cluster, how, dice, new):
    late, gone, old = [], [], cluster.program
    if how in ("one_by_one", "halves"):
        cluster.program = new
        for number, node in enumerate(dice.sample(cluster.nodes, len(cluster.nodes))):
            cluster.stop(node, dice.choice([signal.SIGKILL, signal.SIGTERM]))
            cluster.start(node)
            time.sleep(dice.uniform(0, 4) if how == "one_by_one" else 18 * (number == 3))
        return
    if how == "back":
        stop_together(cluster, signal.SIGTERM)
        cluster.program, tried = new, dice.sample(range(5), 2)
        for node in tried:
            cluster.start(node)
        time.sleep(dice.uniform(1, 4))
        stop_together(cluster, signal.SIGTERM)
        for node in tried:
            shutil.rmtree(cluster.data(node))
        cluster.program = old
        cluster.start_all()
        time.sleep(dice.uniform(1, 6))
    if how == "repair":
        gone = dice.sample(range(1, 7), 2)
        for node in gone:
            cluster.stop(node, signal.SIGKILL)
        time.sleep(dice.uniform(10, 12.5))
    if how == "drain":
        cluster.http(0, "/v1/drain", {"node": f"n{dice.randrange(1, 7)}"}, timeout=dice.uniform(0.05, 2))
    if how == "behind":
        for node in dice.sample(range(5), 2):
            cluster.stop(node, signal.SIGKILL)
            time.sleep(dice.uniform(0.2, 2))
    if how == "staggered":
        cluster.stop_all(signal.SIGTERM)
    elif how == "straggler":
        late = dice.sample(range(5), dice.choice([1, 2]))
        for node in set(cluster.nodes) - set(late):
            cluster.stop(node, signal.SIGKILL)
    else:
        stop_together(cluster, signal.SIGTERM if how == "term" else signal.SIGKILL)
    if how == "reboot":
        for node in cluster.nodes:
            shutil.rmtree(cluster.folder / f"witness{node}")
    if how == "two_wiped":
        for node in dice.sample(range(5), 2):
            shutil.rmtree(cluster.data(node))
    if how == "rescue":
        disks = [cluster.data(node) for node in dice.sample(range(5), dice.choice([3, 4, 5]))]
        cluster.must("rescue", cluster.folder / "backup", *disks)
    for node in cluster.nodes if how == "fork" else []:
        subprocess.run(
            [new, "fork", "--data", cluster.data(node), "--label", "staging"], check=True, capture_output=True
        )
    cluster.program = new
    for _ in range(8 if how == "interrupted" else 0):
        cluster.start_all()
        time.sleep(dice.choice([0.01, 0.03, 0.1, 0.3, 1, 2]) * dice.uniform(0.5, 1.5))
        stop_together(cluster, signal.SIGKILL)
    for node in set(cluster.nodes) - set(late) - set(gone):
        cluster.start(node)
    for node in late:
        time.sleep(dice.uniform(2, 8))
        cluster.stop(node)
        cluster.start(node)


@check
@marks.slow
def deploy_upgrade_soak(control):
    seed = int(os.environ.get("UPGRADE_SEED", random.randrange(10**6)))
    dice, new = random.Random(seed), lab.programs / "deploy_ledger"
    how = dice.choice(os.environ.get("UPGRADE_HOW", "").split() or HOWS)
    forking = multiprocessing.get_context("fork")
    places, is_over = (
        forking.RawArray("i", [number % len(TOWNS) for number in range(len(NAMES))]),
        forking.RawValue("i", 0),
    )
    flags = ["--disk-mib", "2048", *os.environ.get("UPGRADE_FLAGS", "").split()]
    cluster = World(
        new if control else old_programs() / "deploy_ledger", *SHAPES.get(how, (5, 2)), flags, memory_mib=512
    )
    for node in cluster.nodes:
        cluster.settings[node]["cores"] = int(os.environ.get("UPGRADE_CORES", 3 if how in ("lone", "three") else 1))
    with cluster:
        for town in TOWNS:
            cluster.do("/", "found", dict(segment.split(":") for segment in town.split("/")[1:]))
            cluster.do(town, "load", {"count": 2000})
        for name, place in zip(NAMES, places, strict=False):
            cluster.do("/", "sign_up", {"town": TOWNS[place], "name": name})
        files = [cluster.folder / f"history{number}" for number in range(WORKERS)]
        workers = [
            forking.Process(target=play, args=(cluster, n, seed + n, places, is_over, files[n])) for n in range(WORKERS)
        ]
        workers += [
            threading.Thread(target=shuffle, args=(cluster, places, random.Random(seed + n), is_over)) for n in range(3)
        ]
        for worker in workers:
            worker.start()
        try:
            time.sleep(dice.uniform(0.3, 1) * float(os.environ.get("UPGRADE_SECONDS", 6)))
            until = now_ms()
            if how == "backup":
                variables = {
                    "LOOM_ADDRESS": "{}:{}".format(*cluster.address(0)),
                    "LOOM_TOKEN": cluster.operator,
                    "LOOM_CA": cluster.folder / "keys/ca.pem",
                }
                command = [(lab.programs if control else old_programs()) / "loom", "backup", cluster.folder / "backup"]
                done = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True, timeout=60)
                require(done.returncode == 0, f"no backup: {done.stderr}")
            upgrade(cluster, how, dice, new)
            began = time.monotonic()
            is_served = is_ok(cluster.call(TOWNS[0], "ballast", limit=40))
            took = time.monotonic() - began
            time.sleep(2)
        finally:
            is_over.value = 1
            for worker in workers:
                worker.join()
        history = [entry for file in files for entry in json.loads(file.read_text())]
        wrong = [
            f"n{node} ended: {cluster.log(node)[-400:]}" for node in cluster.processes if not cluster.is_running(node)
        ]
        wrong += [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "panicked" in line]
        try:
            wrong += judge(cluster, history) if is_served else ["the cluster does not serve"]
            cluster.await_health()
        except lab.SetUpError as error:
            wrong.append(f"{error}; waits: {cluster.http(0, '/v1/waits')[1]}")
        if wrong and os.environ.get("UPGRADE_KEEP"):
            (cluster.folder / "status").write_text(json.dumps(cluster.status(0), indent=1))
            stop_together(cluster, signal.SIGKILL)
            subprocess.run(
                ["cp", "-a", "--sparse=always", cluster.folder, Path(os.environ["UPGRADE_KEEP"]) / str(seed)],
                check=False,
            )
        elif how in ("backup", "rescue"):
            stop_together(cluster, signal.SIGKILL)
            with World(new, 3, 1, flags, memory_mib=512) as restored:
                restored.must("restore", cluster.folder / "backup")
                require(
                    poll(lambda: restored.loom("tasks", "retry", "--from", "/")[0], 10), "the tasks can't be retried"
                )
                wrong += [f"restored: {fault}" for fault in judge(restored, history, until)]
    return (
        not wrong,
        (
            f"seed {seed}, {how}: {len(history)} calls, served after {took:.1f} s; {len(wrong)} faults "
            f"{str(wrong[:3])[:1500]}"
        ),
    )
