"""A deploy with a new version is rolled out under load and moves, turned back halfway, and rolled out again, with
kills. `loom upgrade` follows. Each operation must be whole, each upgrade must have run once, and the feed and the
directory must be true. The control has no kills."""

import collections
import json
import multiprocessing
import os
import random
import signal
import threading
import time

import marks
from lab import check, outcome, poll
from support.features_world import World
from support.ledger_load import NAMES, TOWNS, WORKERS, judge, play, shuffle


def read_feed(cluster):
    records, cursor = {}, None
    for _ in range(10_000):
        batch = cluster.do("/loom.feed:marks", "loom.feed.read", {"consumer": "judge", "cursor": cursor})
        records |= {record["id"]: record["data"] for record in batch["records"]}
        cursor = batch["cursor"]
        if not batch["behind"]:
            break
    return collections.Counter(records.values())


def look(cluster, places, dice, is_over):
    """Reads in the ways that may set off an upgrade."""
    while not is_over.value:
        index, node = dice.randrange(len(NAMES)), dice.randrange(5)
        account = f"{TOWNS[places[index]]}/account:{NAMES[index]}"
        cluster.call(*dice.choice([(account, "total")] * 9 + [("/", "audit")]), node=node, limit=3)
        cluster.http(node, f"/v1/inspect?context={account}", timeout=2)
        time.sleep(0.02)


@check
@marks.slow
def deploy_rolling_soak(control):
    seed = int(os.environ.get("UPGRADE_SEED", random.randrange(10**6)))
    dice, forking = random.Random(seed), multiprocessing.get_context("fork")
    places, is_over = (
        forking.RawArray("i", [number % len(TOWNS) for number in range(len(NAMES))]),
        forking.RawValue("i", 0),
    )
    with World("deploy_rolling", 5, 2, ["--disk-mib", "2048"], memory_mib=512) as cluster:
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
            threading.Thread(target=shuffle, args=(cluster, places, random.Random(seed + n), is_over)) for n in range(2)
        ]
        workers.append(threading.Thread(target=look, args=(cluster, places, random.Random(seed), is_over)))
        for worker in workers:
            worker.start()

        def replace(node, build):
            cluster.stop(node, signal.SIGTERM if control else dice.choice([signal.SIGKILL, signal.SIGTERM]))
            cluster.variables[node] = {"BUILD": build}
            cluster.start(node)
            cluster.await_health()
            time.sleep(dice.uniform(0, 1))

        try:
            time.sleep(3)
            early = dice.sample(range(5), dice.randrange(5))
            for node, build in [(node, build) for build in ("second", "first") for node in early]:
                replace(node, build)
            for node in dice.sample(range(5), 5):
                replace(node, "second")
            said = []
            upgrading = threading.Thread(target=lambda: said.append(cluster.loom("upgrade", "--rate", "50", limit=60)))
            upgrading.start()
            replace(dice.randrange(5), "second")
            upgrading.join()
        finally:
            is_over.value = 1
            for worker in workers:
                worker.join()
        history = [entry for file in files for entry in json.loads(file.read_text())]
        wrong = [f"`loom upgrade`: {text}" for succeeded, text in said if not succeeded]
        wrong += [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "panicked" in line]
        wrong += judge(cluster, history)
        reports = cluster.do("/", "audit")
        wrong += [
            f"{report['path']} was upgraded {report['upgrades']} times" for report in reports if report["upgrades"] != 1
        ]
        wrong += [
            f"{count} upgrades were announced" for count in [cluster.do(TOWNS[0], "upgraded")] if count != len(NAMES)
        ]
        marks = collections.Counter({mark: count for report in reports for mark, count in report["marks"]})
        wrong += [] if poll(lambda: read_feed(cluster) == marks, 5) else ["the feed differs from the state"]
        pets = {pet: f"{report['path']}/pet:{pet}" for report in reports for pet in report["pets"]}
        for pet in {str(call["args"]["id"]) for call, _ in history if call["event"] == "adopt"}:
            found = cluster.do("/", "loom.find", {"kind": "pet", "name": pet})["paths"]
            if found != ([pets[pet]] if pet in pets else []):
                wrong.append(f"pet {pet} is at {pets.get(pet)}, and is found at {found}")
        failed = sum(outcome(reply) == "handler_failed" for _, reply in history)
    return (
        not wrong,
        f"seed {seed}: {len(history)} calls, of which {failed} failed; {len(wrong)} faults {str(wrong[:3])[:1500]}",
    )
