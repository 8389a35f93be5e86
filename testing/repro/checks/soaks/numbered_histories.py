"""Binary clients, tasks, large pages and frequent renewals, under the faults of `record_rig`, with a second checker.

With `--control` there are no faults or moves. `TALLY_SEED` and `TALLY_SECONDS` choose the run, and `TALLY_KEEP` names a
folder for the record and the logs of one that fails. It needs root, `ip` and `nft`. Waits are told, and not judged.
"""

import asyncio
import collections
import os
import pickle
import random
import threading
import time
from pathlib import Path

import lab
import marks
from lab import poll, require
from support import record_rig
from support.history_clients import HALLS, NAMES, Clients, any_path, deed
from support.history_judge import Judge

CRASHES = ["kill", "kill", "term", "pause", "pause"]
CUTS = ["isolate", "deaf", "mute", "link"]
DISKS = ["wipe", "old_disk", "old_disk", "reboot", "power", "drain", "add"]
RENEWING = ["--erase-within", "16", "--pending-mib", "1"]
USUAL = {"nodes": 3, "tolerate": 1, "clients": 8, "rest": 0.1, "goods": [(10, 200), (3000, 20)], "moves": 2}
PROFILES = {
    "all_faults": {"nodes": 5, "tolerate": 2, "spare": 1, "faults": CRASHES + CUTS + DISKS},
    "renewals": {
        "flags": [*RENEWING, "--resident-mib", "1"],
        "window": 20,
        "spare": 1,
        "faults": CRASHES + DISKS,
    },
    "large_pages": {
        "goods": [(20, 8000), (100_000, 30)],
        "calls": {"travel": 0.5, "banish": 0.05},
        "flags": [*RENEWING, "--resident-mib", "32", "--memory-mib", "1024"],
        "disk": 2048,
        "clients": 3,
        "rest": 0.3,
        "moves": 0.5,
        "faults": [*CRASHES, "isolate", "wipe"],
    },
    "larger_pages": {
        "goods": [(30, 100_000), (200_000, 40)],
        "calls": {"travel": 0.3, "spawn": 0, "banish": 0},
        "flags": ["--erase-within", "16", "--memory-mib", "2048"],
        "disk": 4096,
        "clients": 2,
        "rest": 0.5,
        "moves": 0.5,
        "faults": [*CRASHES, "isolate"],
    },
    "restless": {
        "calls": {"travel": 25, "spawn": 3, "banish": 2},
        "deeds": {"task": 8, "send": 15},
        "moves": 15,
        "cores": 2,
        "faults": [*CRASHES, *CUTS, "stutter"],
    },
    "slow_disks": {
        "calls": {"travel": 15, "spawn": 2, "banish": 1},
        "flags": [*RENEWING, "--resident-mib", "1"],
        "goods": [(10, 2000), (30_000, 20)],
        "window": 6,
        "moves": 8,
        "faults": ["slow", "slow", "lossy", "kill_all", "tangle"],
    },
    "outages": {
        "tolerate": 0,
        "calls": {"travel": 10, "spawn": 6, "banish": 4, "both": 1, "census": 0.05},
        "deeds": {"task": 5, "send": 25},
        "clients": 40,
        "rest": 1,
        "moves": 8,
        "faults": [*CRASHES, *CUTS],
    },
    "blackouts": {"flags": RENEWING, "disk": 256, "faults": ["blackout", "pause"], "rest": 0.3},
}


class Cluster(record_rig.Cluster):
    def start(self, node):
        self.program = lab.programs / "numbered_halls"
        lab.Cluster.start(self, node, lambda: os.setgid(record_rig.GROUPS + node))


class Run(record_rig.Run):
    def ask(self, to, event, args):
        call = self.clients.new_call(f"s{next(self.clients.numbers)}", 1, {"to": to, "event": event, "args": args})
        return asyncio.run(asyncio.wait_for(self.clients.once(call), 60))

    def everywhere(self, sort, *numbers):
        for path in HALLS + [f"{hall}/pawn:{name}" for hall in HALLS for name in NAMES]:
            self.ask(path, "act", {"deed": deed(f"{sort}{path}", sort, *numbers)})

    def operate(self):
        """Moves contexts, and retries parked tasks."""
        cluster = self.cluster
        while self.clients.is_playing and not self.control:
            time.sleep(random.expovariate(self.options["moves"]))
            move = {
                "context": random.choice([any_path()] * 20 + ["/loom.feed:lines"]),
                "node": f"n{cluster.any_node()}",
            }
            self.note("move", code=cluster.http(cluster.any_node(), "/v1/move", move, timeout=3)[0])
            if random.random() < 1 / self.options["moves"]:
                tasks = cluster.http(cluster.any_node(), "/v1/tasks?limit=200", timeout=2)[1].get("tasks", [])
                ids = [task["id"] for task in tasks if not task["orphaned"]]
                cluster.http(cluster.any_node(), "/v1/tasks/retry", {"ids": ids}, timeout=2)

    def read_feed(self):
        """Reads until nothing has come for 8 s."""
        records, place, since = [], {"consumer": "judge"}, time.time()
        while time.time() - since < 8:
            batch = self.cluster.do("/loom.feed:lines", "loom.feed.read", place)
            records += batch["records"]
            place["cursor"] = batch["cursor"]
            since = time.time() if batch["records"] else since
            time.sleep(0 if batch["behind"] else 0.3)
        return records

    def disturb(self):
        until = time.time() + float(os.environ.get("TALLY_SECONDS", "30"))
        while time.time() < until:
            time.sleep(self.random.uniform(0.3, 4))
            self.watch_nodes()
            if not self.control:
                self.fault(self.random.choice(self.options["faults"]))

    def play(self):
        record_rig.own_network()
        self.cluster = cluster = Cluster(self.options)
        self.clients = clients = Clients(cluster, self.options)
        cluster.cut([])
        with cluster:
            for n, hall in enumerate(HALLS):
                self.ask("/", "open", {"id": f"h{n}", "name": f"h{n}"})
                for name in random.sample(NAMES, 2):
                    self.ask(hall, "spawn", {"id": f"{name}{n}", "name": name})
            for job in (self.operate, lambda: asyncio.run(clients.run())):
                threading.Thread(target=job, daemon=True).start()
            self.disturb()
            clients.is_playing, record = False, clients.record
            record["is_whole"] = poll(lambda: self.watch_nodes() or cluster.is_whole(), 60)
            require(poll(lambda: record["played"], 60), f"calls stay open: {cluster.http(0, '/v1/waits')}")
            self.everywhere("hush")
            self.everywhere("weigh", 0, 1 << 40)
            record["feed"], clients.is_watching = self.read_feed(), False
            record["dead_letters"] = self.listing("/v1/dead-letters", "dead_letters")
            record["parked"] = [it["input"]["id"] for it in self.listing("/v1/tasks", "tasks")]
            record["tries"] = [line.split() for line in (cluster.folder / "tries").read_text().splitlines()]
            record["logs"], record["notes"] = list(map(cluster.log, cluster.processes)), self.record
        return record


def soak(name, control):
    seed = int(os.environ.get("TALLY_SEED") or random.randrange(1 << 20))
    options = USUAL | PROFILES[name] | {"seed": seed}
    random.seed(seed)
    record = Run(options, control).play()
    if keep := os.environ.get("TALLY_KEEP"):
        Path(keep, f"{name}.{seed}").write_bytes(pickle.dumps(record))
    judge = Judge(record, options.get("window", 600))
    judge.hold("P6 P14 P50", record["is_whole"], "the cluster did not become whole")
    panics = [line for log in record["logs"] for line in log.splitlines() if "panicked" in line]
    judge.hold("P49", not (ends := panics + [it for it in record["notes"] if it["is"] == "crash"]), ends[:2])
    if keep and not judge.broken:
        Path(keep, f"{name}.{seed}").unlink()
    faults = collections.Counter(it.get("sort", "move") for it in record["notes"] if it.get("code", 200) == 200)
    wait = max(call["answered"] - call["sent"] for call in judge.done)
    figure = (
        f"seed {seed}, {len(judge.done)} calls, {judge.cases.total()} cases, {dict(faults)}, longest wait {wait:.1f} s"
    )
    broken = [f"{promise} {len(cases)} times: {str(cases[0])[:900]}" for promise, cases in judge.broken.items()]
    return not broken, "; ".join([figure, *broken])


def register(name):
    def run(control):
        return soak(name, control)

    run.__name__ = f"tally_soak_{name}"
    lab.check(marks.slow(run))


for profile in PROFILES:
    register(profile)


@lab.check
@marks.slow
def tally_checker(_):
    """The checker passes a true record, and notices each falsification of it."""
    saved = pickle.dumps(Run(USUAL | {"seed": 1, "faults": []}, control=True).play())
    require(not Judge(pickle.loads(saved), 600).broken, "the true record is refused")

    def fact(record, sort):
        return next(it for it in record["feed"] if it["data"]["sort"] == sort)

    def output(record):
        return next(it for it in record["subscriptions"][0][1] if it["op"] == "output")

    def call(record):
        return [it for it in record["calls"] if it["to"] == HALLS[0] and it["event"] == "act"][-1]

    falsifications = {
        "P1 P17 P28 P154": lambda it: it["feed"].append(fact(it, "touch")),
        "P1 P26": lambda it: fact(it, "weigh")["data"].update(saw="1"),
        "P19 P20 P151": lambda it: call(it).update(sent=1.0, answered=2.0),
        "P70 P71 P72": lambda it: output(it).update(stamp="0"),
        "P78 P82": lambda it: it["mirrors"][0][1][5][1].update(h0=0),
        "P89": lambda it: it["feed"].remove(fact(it, "mail")),
        "P95": lambda it: it["tries"].append(["none", "0", "0", "0"]),
        "P96": lambda it: it["feed"].remove(fact(it, "finished")),
        "P152": lambda it: it["feed"].remove(fact(it, "leave")),
    }
    missed = []
    for promise, falsify in falsifications.items():
        falsify(record := pickle.loads(saved))
        missed += [] if promise in Judge(record, 600).broken else [promise]
    return not missed, f"of {len(falsifications)} falsifications it missed {missed}"
