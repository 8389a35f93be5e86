"""Replaces machines under load, in a world of `apps/backup_world.rs` that is rescued or restored again and again.

`$SEED`, `$GENERATIONS` and `$ROUNDS` vary a run.
"""

import json
import multiprocessing
import os
import random
import signal
import sys
import time

import marks
from lab import check, poll, require
from support.backup_load import COINS, NAMES, TOWNS, faults_of, play, retry_faults
from support.backup_world import World, offline, scratch
from support.members import destroy

PLAYERS = 2


def replace_machines(cluster, rng):
    """Drains one or two at once, perhaps while another crashes. Each is destroyed once its drain succeeds."""
    leaving = rng.sample(cluster.nodes, rng.choice([1, 2]))
    staying = [node for node in cluster.nodes if node not in leaving]
    drains, drained = {node: cluster.spawn("drain", f"n{node}") for node in leaving}, 0
    if rng.random() < 0.5:
        time.sleep(2 * rng.random())
        cluster.stop(crashed := rng.choice(staying), signal.SIGKILL)
        cluster.start(crashed)
    while drains:
        for node in [node for node, drain in drains.items() if drain.poll() is not None]:
            if (drain := drains.pop(node)).returncode:
                print(drain.stdout.read().strip(), file=sys.stderr)
                cluster.stop(node)
            else:
                destroy(cluster, node)
                drained += 1
        time.sleep(0.005)
    for node in leaving:
        if rng.random() < 0.5:
            cluster.loom("forget", f"n{node}", nodes=staying)
        cluster.settings[node]["cores"] = rng.choice([1, 1, 2])
        cluster.start(node)
    cluster.await_health()
    return drained


def live(cluster, rng, generation, folder):
    """Gives the calls with their replies, and how many machines were replaced."""
    towns = cluster.do("/", "audit", timeout=20)
    homes = {it["path"].rpartition(":")[2]: town["path"] for town in towns for it in town["accounts"]}
    forking = multiprocessing.get_context("fork")
    stop, players, logs = forking.RawValue("i", 0), [], [folder / f"{player}.log" for player in range(PLAYERS)]
    for player, log in enumerate(logs):
        own = {name: town for name, town in homes.items() if name in (f"p{player}a{it}" for it in range(4))}
        players.append(
            forking.Process(
                target=play, args=(cluster, 10 * generation + player, own, rng.random(), stop, log), daemon=True
            )
        )
        players[-1].start()
    replaced = 0
    for number in range(int(os.environ.get("ROUNDS", 3))):
        require(poll(lambda number=number: cluster.loom("ban", f"cheat{number}")[0], 30), "nobody can be banned")
        replaced += replace_machines(cluster, rng)
    stop.value = 1
    for player in players:
        player.join(60)
        require(not player.is_alive(), "a call has no outcome")
    return [it for log in logs for it in map(json.loads, log.read_text().splitlines()) if it[1]], replaced


def settled_faults(cluster, answered):
    """`faults_of` counts only the first page of dead letters."""

    def faults():
        return [fault for fault in faults_of(cluster, answered, []) if "dead letters" not in fault]

    poll(lambda: not faults(), 20, 1)
    dead, letters = (
        len(cluster.listed("dead-letters")),
        sum(call["event"] == "write_to_nobody" and "ok" in reply for call, reply in answered),
    )
    return (
        faults() + retry_faults(cluster, answered) + [f"{dead} dead letters for {letters} letters"] * (dead != letters)
    )


@check
@marks.slow
def ops_soak(control):
    """No answered event and no ban is lost by a drain, nor any event by a rescue or a restore. In the control there is
    one generation."""
    seed = int(os.environ.get("SEED", random.randrange(10**6)))
    rng, answered, faults, lives = random.Random(seed), [], [], []
    with scratch() as folder:
        file = folder / "world"
        for generation in range(1 if control else int(os.environ.get("GENERATIONS", 3))):
            tolerate = rng.choice([0, 1, 2])
            with World(
                2 * tolerate + 3, tolerate, rng.choice(["plain", "apart"]), founded=not generation, disk_mib=400
            ) as cluster:
                if generation:
                    cluster.must("restore", file, "--tolerate", str(tolerate))
                    cluster.give_id()
                    poll(lambda: cluster.loom("tasks", "retry", "--from", "/")[0], 20)
                    faults += [f"as generation {generation} began: {it}" for it in settled_faults(cluster, answered)]
                else:
                    for town in TOWNS:
                        cluster.town(*(segment.split(":")[1] for segment in town.split("/")[1:]))
                    for name in NAMES:
                        cluster.do("/", "sign_up", {"town": rng.choice(TOWNS), "name": name, "coins": COINS})
                calls, replaced = live(cluster, rng, generation, folder)
                answered += calls
                lives.append(f"{replaced} at tolerate {tolerate}")
                # Timers, follow-ups and tasks are still under way.
                cluster.must("backup", file, "--force")
                faults += [f"as generation {generation} ended: {it}" for it in settled_faults(cluster, answered)]
                bans = {len(cluster.http(node, "/v1/bans")[1]["bans"]) for node in cluster.nodes}
                faults += [f"the nodes have {bans} bans"] * (bans != {int(os.environ.get("ROUNDS", 3))})
                if rng.random() < 0.5:
                    cluster.stop_all(signal.SIGKILL)
                    disks = rng.sample(cluster.nodes, len(cluster.nodes) - tolerate)
                    code, said = offline("rescue", file, "--force", *map(cluster.data, disks))
                    faults += [f"the rescue ended with {code}: {said}"] * bool(code)
    return not faults, "; ".join(
        [f"seed {seed}: {len(answered)} calls; machines replaced: {', '.join(lives)}", *faults[:6]]
    )
