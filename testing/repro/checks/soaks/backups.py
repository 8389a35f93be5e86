"""Takes backups while players use every feature and nodes fail, and holds each restored world against the replies.

`$SEED`, `$SOAK_S` and `$NODE_FLAGS` vary a run.
"""

import json
import multiprocessing
import os
import random
import signal
import threading
import time

import marks
from lab import check, poll
from support.backup_load import COINS, NAMES, PLAYERS, TOWNS, faults_of, play, retry_faults
from support.backup_world import World, offline, scratch


def disturb(cluster, rng, stop):
    while not stop.value:
        sort, node = rng.random(), rng.choice(cluster.nodes)
        if sort < 0.85:
            town = rng.choice(TOWNS)
            place = rng.choice(
                [town, town, town.rpartition("/")[0], "/loom.feed:sales", f"/loom.names:{rng.randrange(256)}", "/"]
            )
            cluster.http(rng.choice(cluster.nodes), "/v1/move", {"context": place, "node": f"n{node}"}, timeout=2)
        elif sort < 0.95:
            cluster.stop(node, signal.SIGKILL)
            time.sleep(rng.random())
            cluster.start(node)
            time.sleep(1)
        else:
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(2 * rng.random())
            cluster.processes[node].send_signal(signal.SIGCONT)
        time.sleep(0.1)


def keep_backing_up(cluster, folder, is_series, stop, taken, failures):
    while not stop.value:
        file = folder / f"{len(taken)}.backup"
        code, said = cluster.command(
            "backup", "--json", *(["--to", folder / "series"] if is_series else [file]), limit=70
        )
        if code:
            failures.append(said)
        elif code == 0:
            report = json.loads(said.splitlines()[-1])
            at = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(report["at"] // 1000)) + f".{report['at'] % 1000:03}Z"
            taken.append((report["stamp"], [folder / "series", "--at", at] if is_series else [file]))
        time.sleep(1 if is_series else 3)


def restored_faults(rng, source, sure, possible):
    size = rng.choice([1, 3, 4])
    with World(size=size, tolerate=min(1, size - 1), build=rng.choice(["plain", "apart"]), founded=False) as cluster:
        command = cluster.spawn("restore", *source, "--tolerate", str(cluster.tolerate))
        if size == 4 and poll(lambda: cluster.status(0).get("ready"), 20, 0.02):
            time.sleep(rng.random() * 0.7)
            cluster.stop(node := rng.randrange(1, size), signal.SIGKILL)
            cluster.start(node)
        said = command.communicate(timeout=100)[0]
        if command.returncode:
            return [said]
        cluster.give_id()
        time.sleep(2.5)
        poll(lambda: not faults_of(cluster, sure, possible), 15, 1)
        cluster.restart_one_by_one()
        return retry_faults(cluster, sure) + faults_of(cluster, sure, possible)


@check
@marks.slow
def backup_soak(control):
    """In the control no node fails, and nothing is moved."""
    seed = int(os.environ.get("SEED", random.randrange(10**6)))
    rng, forking = random.Random(seed), multiprocessing.get_context("fork")
    stop, taken, failures = forking.RawValue("i", 0), [], []
    with scratch() as folder:
        world = World(size=6, tolerate=2, disk_mib=800, flags=os.environ.get("NODE_FLAGS", "").split())
        for node in world.nodes:
            world.settings[node]["cores"] = rng.choice([1, 1, 2, 3])
        with world as cluster:
            for town in TOWNS:
                cluster.town(*(segment.split(":")[1] for segment in town.split("/")[1:]))
            homes = {name: rng.choice(TOWNS) for name in NAMES}
            for name, town in homes.items():
                cluster.do("/", "sign_up", {"town": town, "name": name, "coins": COINS})
            players = []
            for player in range(PLAYERS):
                own = {name: town for name, town in homes.items() if name.startswith(f"p{player}a")}
                players.append(
                    forking.Process(
                        target=play, args=(cluster, player, own, rng.random(), stop, folder / f"{player}.log")
                    )
                )
                players[-1].start()
            threads = [
                threading.Thread(target=keep_backing_up, args=(cluster, folder, it, stop, taken, failures))
                for it in (0, 1, 1)
            ]
            for thread in threads:
                thread.start()
            threading.Timer(float(os.environ.get("SOAK_S", 25)), lambda: setattr(stop, "value", 1)).start()
            # Nodes end with the thread that started them, so this one does.
            poll(lambda: stop.value, 600) if control else disturb(cluster, rng, stop)
            for it in threads + players:
                it.join()
            settled = [json.loads(line) for player in range(PLAYERS) for line in open(folder / f"{player}.log")]
            settled = [it for it in settled if it[1]]

            # Play goes on, with moves, until every node is killed at once.
            stop.value = 0
            towns = cluster.do("/", "audit", timeout=20)
            homes = {it["path"].rpartition(":")[2]: town["path"] for town in towns for it in town["accounts"]}
            players = []
            for player in range(PLAYERS):
                own = {name: town for name, town in homes.items() if name.startswith(f"p{player}a")}
                players.append(
                    forking.Process(
                        target=play, args=(cluster, player + 10, own, rng.random(), stop, folder / f"{player}.last")
                    )
                )
                players[-1].start()
            time.sleep(2)
            for town in rng.sample(TOWNS, 6):
                move = {"context": town, "node": f"n{rng.choice(cluster.nodes)}"}
                threading.Thread(target=cluster.http, args=(0, "/v1/move", move)).start()
            time.sleep(rng.random() * 0.06)
            for process in cluster.processes.values():
                process.kill()
            stop.value = 2
            cluster.stop_all(signal.SIGKILL)
            for player in players:
                player.join()
            last = [json.loads(line) for player in range(PLAYERS) for line in open(folder / f"{player}.last")]
            disks = [cluster.data(node) for node in rng.sample(cluster.nodes, rng.choice([4, 5, 6]))]
            code, said = offline("rescue", folder / "rescued", *disks)
        answered = {call["args"].get("id") for call, reply in last if reply}
        open_calls = [call for call, _ in last if call["args"].get("id") not in answered]
        faults = [f"a backup failed: {it}" for it in failures]
        faults += [f"the rescue ended with {code}: {said}"] if code else []
        rescued = restored_faults(rng, [folder / "rescued"], settled + [it for it in last if it[1]], open_calls)
        faults += [f"the rescued world: {it}" for it in rescued]
        chosen = rng.sample(taken, min(int(os.environ.get("RESTORES", 4)), len(taken)))
        for stamp, source in chosen:
            sure = [it for it in settled if it[1]["stamp"] < stamp]
            faults += [f"the backup {stamp}: {it}" for it in restored_faults(rng, source, sure, [])]
    figure = (
        f"seed {seed}: {len(settled)} calls, {len(taken)} backups of which {len(chosen)} were restored, and a rescue"
    )
    return not faults, "; ".join([figure, *faults[:6]])
