"""Interrupts the restore of a busy region again and again, with `apps/backup_world.rs`. `$SEED` and `$ROUNDS` vary a
run."""

import collections
import json
import os
import random
import signal
import threading
import time

import marks
from lab import check, is_ok, poll
from support.backup_world import World

TOWNS = [f"/region:east/town:t{number}" for number in range(6)]
NAMES = [f"a{number}" for number in range(48)]
COINS = 1000


def play(world, rng, homes, done, stop):
    while not stop.is_set():
        name, id, sort = rng.choice(list(homes)), f"{rng.getrandbits(48):x}", rng.random()
        account = f"{homes[name]}/account:{name}"
        if sort < 0.45:
            call = account, "pay", {"id": id, "to": rng.choice(NAMES)}
        elif sort < 0.55:
            call = rng.choice(TOWNS), "sell", {"id": id}
        elif sort < 0.65:
            call = account, "lend", {"id": id, "ms": rng.randrange(2000)}
        elif sort < 0.7:
            call = account, "buy", {"id": id, "ms": rng.randrange(500)}
        elif sort < 0.75:
            world.call(rng.choice(TOWNS), "loom.attend")
            continue
        else:
            call = (
                "/",
                "travel",
                {
                    "id": id,
                    "name": name,
                    "from": homes[name],
                    "to": rng.choice([it for it in TOWNS if it != homes[name]]),
                },
            )
        if is_ok(reply := world.call(*call, node=rng.choice(world.nodes))):
            done.append((reply["stamp"], id))
            if call[1] == "travel":
                homes[name] = call[2]["to"]


def move_one(world, rng):
    place = rng.choice([*TOWNS, "/region:east", "/"])
    world.http(
        rng.choice(world.nodes), "/v1/move", {"context": place, "node": f"n{rng.choice(world.nodes)}"}, timeout=3
    )


def back_up_amid_play(world, rng):
    """Returns the ids of the events that the last of four backups has."""
    for town in TOWNS:
        world.town("east", town.rpartition(":")[2])
        world.do(town, "stock_up", {"first": 0, "count": 6, "bytes": 300_000})
    homes = {name: rng.choice(TOWNS) for name in NAMES}
    for name, town in homes.items():
        world.do("/", "sign_up", {"town": town, "name": name, "coins": COINS})
    done, stop = [], threading.Event()
    shares = [{name: homes[name] for name in NAMES[number::12]} for number in range(12)]
    players = [
        threading.Thread(target=play, args=(world, random.Random(rng.random()), it, done, stop), daemon=True)
        for it in shares
    ]
    for player in players:
        player.start()
    for number in range(4):
        for _ in range(4):
            move_one(world, rng)
        if number == 2:
            world.stop(1, signal.SIGKILL)
            world.start(1)
            world.await_health()
        stamp = json.loads(world.must("backup", "--to", world.folder / "series", "--json"))["stamp"]
    stop.set()
    for player in players:
        player.join()
    return [id for its_stamp, id in done if its_stamp < stamp]


def stage(world):
    return (world.do("/region:east", "loom.restore.progress", token=world.operator) or {}).get("stage")


def restore_with_breaks(world, rng, story):
    source = ["restore", world.folder / "series", "--context", "/region:east"]
    for _ in range(6):
        if not stage(world):
            world.do("/", "raze", {"region": "east"})
        wanted = rng.choice(["checking", "naming", "loading", "loading", "listing", "waking"])
        command = world.spawn(*source, *(["--resume"] if stage(world) else []))
        poll(lambda command=command, wanted=wanted: command.poll() is not None or stage(world) == wanted, 40, 0)
        time.sleep(rng.random() * (0.1 if wanted == "loading" else 0.005))
        command.kill()
        command.communicate()
        time.sleep(0.3)
        story.append(str(stage(world)))
        for _ in range(rng.randrange(3)):
            move_one(world, rng)
        if rng.random() < 0.3:
            world.stop(node := rng.choice(world.nodes), signal.SIGKILL)
            world.start(node)
            world.await_health()
            story.append("kill")
        if rng.random() < 0.4 and world.do("/", "raze", {"region": "east"}):
            story.append("raze")
    if stage(world):
        resumed, said = world.loom(*source, "--resume")
        if not resumed and "deleted or moved" not in said:
            return said
    if not world.do("/region:east", "loom.restore.probe", token=world.operator):
        restored, said = world.loom(*source)
        return None if restored else said


def faults_of(world, wanted):
    towns = world.do("/", "audit", timeout=20)
    accounts = [account for town in towns for account in town["accounts"]]
    faults = [fault for it in towns + accounts for fault in it["faults"]]
    done, wanted = collections.Counter(id for it in towns + accounts for id in it["done"]), collections.Counter(wanted)
    if done != wanted:
        faults.append(f"{(wanted - done).total()} events are missing, and {(done - wanted).total()} are extra")
    if (coins := sum(account["coins"] for account in accounts)) != COINS * len(NAMES) or any(
        it["held"] for it in accounts
    ):
        faults.append(
            f"the coins are off by {coins - COINS * len(NAMES)}, and {sum(it['held'] for it in accounts)} are held"
        )
    faults += [
        f"{it['path']} has {it['joined']} joins and {it['left']} leaves"
        for it in towns
        if it["joined"] != it["left"] or it["present"]
    ]
    faults += [
        f"a value of {it} is cut"
        for it in TOWNS
        for key in range(6)
        if world.do(it, "stocked_bytes", {"key": key}) != 300_000
    ]

    # A rejection that went after its sender has a new number, so the next restore leaves it, and marks it.
    def is_expected(letter):
        has_lost_sender = letter["why"].startswith("the context that it is for is no longer at")
        return letter["event"] == "loom.feed.append" or (has_lost_sender and letter["may_be_applied"])

    faults += [f"a dead letter: {it}" for it in world.listed("dead-letters") if not is_expected(it)]
    for path in [account["path"] for account in accounts] + TOWNS:
        kind, name = path.rpartition("/")[2].split(":")
        if (found := world.do("/", "loom.find", {"kind": kind, "name": name})["paths"]) != [path]:
            faults.append(f"{path} is found at {found}")
    return faults


@check
@marks.slow
def restore_soak(control):
    """A region is backed up four times into a series, amid payments, timers, tasks, visits, changes of owner, moves and
    a kill. It is deleted, and its restore is killed at each stage and resumed, with moves, kills and deletions between.
    Once its tasks are retried, it must have just the backup's events, and all coins and names. In the control no
    restore is interrupted."""
    seed = int(os.environ.get("SEED", random.randrange(10**6)))
    rng, story = random.Random(seed), []
    with World(3, 1) as world:
        wanted = back_up_amid_play(world, rng)
        for _ in range(int(os.environ.get("ROUNDS", 3))):
            world.do("/", "raze", {"region": "east"})
            if control:
                world.must("restore", world.folder / "series", "--context", "/region:east")
            elif failure := restore_with_breaks(world, rng, story):
                return False, f"seed {seed}, after {' '.join(story[-12:])}: {failure[:300]}"
            world.loom("tasks", "retry", "--from", "/region:east")
            if not poll(lambda: not faults_of(world, wanted), 20, 1):
                return (
                    False,
                    f"seed {seed}, after {' '.join(story[-12:])}: {'; '.join(faults_of(world, wanted)[:4])[:900]}",
                )
    return True, f"seed {seed}: {len(wanted)} events, and the breaks {dict(collections.Counter(story))}"
