"""The load of `apps/deploy_ledger.rs`, and its judge."""

import collections
import json
import os
import random
import time
from pathlib import Path

from lab import Socket, end_with_parent, is_ok, now_ms, outcome, poll, require

TOWNS = [f"/region:{region}/town:{town}" for region in ("eu", "us", "asia") for town in ("east", "west")]
NAMES = [f"a{number}" for number in range(60)]
WORKERS = 4


def old_programs():
    require(os.environ.get("OLD_PROGRAMS"), "set OLD_PROGRAMS to a folder with programs of release 0.1.0")
    return Path(os.environ["OLD_PROGRAMS"])


def play(cluster, number, seed, places, is_over, file):
    end_with_parent()
    dice, seq, socket, history = random.Random(seed), 0, None, []

    def path(index):
        return f"{TOWNS[places[index]]}/account:{NAMES[index]}"

    while not is_over.value:
        batch, travellers = {}, {}
        for _ in range(dice.choice([1, 8, 24])):
            seq += 1
            id, roll, one, other = (
                seq * WORKERS + number,
                dice.random(),
                dice.randrange(len(NAMES)),
                dice.randrange(len(NAMES)),
            )
            own = one // WORKERS * WORKERS + number
            if roll < 0.05 and own not in [it for it, _ in travellers.values()]:
                there = dice.choice([it for it in range(len(TOWNS)) if it != places[own]])
                travellers[seq] = own, there
                call = "/", "travel", {"name": NAMES[own], "from": TOWNS[places[own]], "to": TOWNS[there]}
            elif roll < 0.45:
                call = "/", "transfer", {"id": id, "from": path(one), "to": path(other)}
            elif roll < 0.6:
                call = path(one), "pay_name", {"id": id, "to": NAMES[other]}
            elif roll < 0.75:
                call = path(one), "pay_address", {"id": id, "to": path(other)}
            elif roll < 0.86:
                call = path(one), "lend", {"id": id, "ms": dice.choice([0, 20, 900, 4000])}
            elif roll < 0.98:
                call = path(one), "buy", {"id": id, "ms": dice.choice([0, 30, 300])}
            else:
                call = path(one), "adopt", {"id": id}
            batch[seq] = dict(
                zip(("to", "event", "args"), call, strict=False), op="call", client=f"c{number}", seq=seq, at=now_ms()
            )
        replies, deadline = {}, time.monotonic() + 90
        while len(replies) < len(batch) and time.monotonic() < deadline:
            try:
                socket = socket or Socket(
                    cluster, dice.randrange(len(cluster.nodes)), cluster.server, "json", timeout=6
                )
                waiting = {it for it in batch if it not in replies}
                socket.send([batch[it] for it in sorted(waiting)])
                while waiting:
                    for reply in socket.read():
                        if reply.get("seq") in waiting:
                            waiting.remove(reply["seq"])
                            if not reply.get("error", {}).get("retry"):
                                replies[reply["seq"]] = reply | {"received": now_ms()}
                if len(replies) < len(batch):
                    time.sleep(0.03)
            except OSError:
                socket = None
                time.sleep(0.03)
        for it, (own, there) in travellers.items():
            if is_ok(replies.get(it)):
                places[own] = there
        history += [(batch[it], replies.get(it)) for it in batch]
    file.write_text(json.dumps(history))


def shuffle(cluster, places, dice, is_over):
    while not is_over.value:
        index, town = dice.randrange(len(NAMES)), dice.choice(TOWNS)
        account = f"{TOWNS[places[index]]}/account:{NAMES[index]}"
        path = dice.choice(
            [town, town, town.rpartition("/")[0], account, account, f"/loom.names:{dice.randrange(256)}"]
        )
        code, _ = cluster.http(
            dice.choice(cluster.nodes),
            "/v1/move",
            {"context": path, "node": f"n{dice.choice(cluster.nodes)}"},
            timeout=2,
        )
        time.sleep(dice.uniform(0, 0.02) if code else 0.2)


def judge(cluster, history, until=None):
    """What is wrong once all has come to rest. The state may lack the calls that were answered after the Unix ms
    `until`."""
    is_whole = until is None

    def faults():
        reports = cluster.do("/", "audit", limit=40, timeout=20)
        wrong, marks = [fault for report in reports for fault in report["faults"]], collections.Counter()
        for report in reports:
            marks.update(dict(report["marks"]))
            if report["total"] != sum(count for _, count in report["marks"]):
                wrong.append(f"the total of {report['path']} is off")
        if sorted(report["path"].rpartition(":")[2] for report in reports) != sorted(NAMES):
            wrong.append(f"there are {len(reports)} accounts")
        for call, reply in history:
            if reply is None or "error" in reply:
                wrong.append(f"{call} got {reply}")
            elif id := call["args"].get("id"):
                found = marks[id * 2], marks[id * 2 + 1]
                if found != ((1, 1) if is_ok(reply) else (0, 0)) and (
                    is_whole or reply["received"] < until or found != (0, 0)
                ):
                    wrong.append(f"{call} got {outcome(reply)} and left {found}")
        for report in [] if wrong else reports:
            wanted = [
                ("account", report["path"]),
                *(("pet", f"{report['path']}/pet:{pet}") for pet in report["pets"][-2:]),
            ]
            for kind, path in wanted:
                found = cluster.do("/", "loom.find", {"kind": kind, "name": path.rpartition(":")[2]})["paths"]
                if found != [path]:
                    wrong.append(f"{path} is found at {found}")
        return wrong

    wrong = [] if poll(lambda: not faults(), 25, 1) else faults()
    wrong += [f"a dead letter: {letter}" for letter in cluster.listed("dead-letters")]
    wrong += [f"a parked task: {task}" for task in cluster.listed("tasks")]
    wrong += [f"{town} has {count} of its ballast" for town in TOWNS if (count := cluster.do(town, "ballast")) != 2000]
    held = [(call, reply) for call, reply in history if reply and (is_whole or reply["received"] < until)]
    for call, reply in random.sample(held, min(300, len(held))):
        fields = {key: call[key] for key in ("client", "seq", "at")}
        again = cluster.call(call["to"], call["event"], call["args"], **fields)
        if (outcome(again), again and again.get("stamp")) != (outcome(reply), reply.get("stamp")):
            wrong.append(f"{call} got {reply}, and its retry {again}")
    return wrong
