"""Changes zones of cells at random under faults, and checks them against a model."""

import contextlib
import glob
import json
import os
import random
import shutil
import signal
import sys
import threading
import time

from lab import Cluster, Socket, now_ms, poll

MIXES = {
    "small": dict(ops=40, cells=6000, keys=12, bytes=300, deletes=40, clears=20, verifies=100, burst=4),
    "medium": dict(ops=20, cells=300, keys=400, bytes=3000, deletes=4, clears=10, verifies=30, burst=60),
    "maps": dict(ops=4, cells=8, keys=60_000, bytes=200, deletes=1, clears=2, verifies=5, burst=2000),
    "values": dict(ops=2, cells=12, keys=10, bytes=1 << 20, deletes=10, clears=20, verifies=30, burst=4),
    "huge_values": dict(ops=1, cells=2, keys=4, bytes=6 << 20, deletes=3, clears=10, verifies=100, burst=2),
    "huge_maps": dict(ops=1, cells=1, keys=1_000_000, bytes=100, deletes=0, clears=1, verifies=10, burst=100_000),
    "churn": dict(ops=40, cells=400, keys=4, bytes=1500, deletes=300, clears=300, verifies=150, burst=2),
}


class Client:
    """It has one call open at a time, and repeats it until it has an outcome."""

    def __init__(self, cluster, name, node=0):
        self.cluster, self.node, self.connection = cluster, node, None
        self.call = {"op": "call", "client": name, "seq": 0}
        self.is_stopping, self.longest, self.since, self.last_error = False, 0, None, None

    def ask(self, to, event, limit=1e9, **args):
        self.call |= {
            "seq": self.call["seq"] + 1,
            "ack": self.call["seq"],
            "at": now_ms(),
            "to": to,
            "event": event,
            "args": args,
        }
        self.since = time.monotonic()
        while not self.is_stopping and time.monotonic() < self.since + limit:
            try:
                node = self.node % len(self.cluster.nodes)
                self.connection = self.connection or Socket(self.cluster, node, self.cluster.server, "json", timeout=8)
                self.connection.send(self.call)
                while not (
                    replies := [reply for reply in self.connection.read() if reply.get("seq") == self.call["seq"]]
                ):
                    pass
                if "error" not in replies[0] or replies[0]["error"]["code"] not in ("unavailable", "overloaded"):
                    self.longest, self.since = max(self.longest, time.monotonic() - self.since), None
                    return replies[0]
                self.last_error = replies[0]["error"]
            except OSError:
                pass
            if self.connection:
                with contextlib.suppress(OSError):
                    self.connection.__exit__()
            self.connection, self.node = None, self.node + 1
            time.sleep(0.05)
        return None


class Zone(Client):
    def __init__(self, cluster, number, mix, seed):
        super().__init__(cluster, f"keeper{number}", number)
        self.path, self.mix, self.draw = f"/zone:z{number}", mix, random.Random(seed + number)
        self.steps, self.wrong, self.is_auditing, self.has_audited = 0, None, False, False

    def judge(self, reply):
        if reply is not None and reply.get("ok") != [self.steps, []]:
            self.wrong = self.wrong or f"{self.path} after {self.steps} steps answered {str(reply)[:600]}"

    def audit(self):
        stride = max(1, self.mix["cells"] // 30)
        for first in range(0, self.mix["cells"], stride):
            self.judge(self.ask(self.path, "audit", first=first, count=stride))

    def work(self):
        while not self.is_stopping and not self.wrong and not self.is_auditing:
            if self.draw.random() < 0.0005:
                self.audit()
            if self.draw.random() < 0.0005:
                time.sleep(self.draw.uniform(1, 12))
            reply = self.ask(self.path, "step", seed=self.draw.randrange(2**50), mix=self.mix)
            self.steps += reply is not None
            self.judge(reply)
        self.audit()
        self.has_audited = not self.is_stopping


def drop_cache(cluster):
    for path in glob.glob(f"{cluster.folder}/n*/pages/*/*.seg"):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def lines(cluster, *texts):
    logs = ((node, (cluster.folder / f"n{node}.log").read_text(errors="replace")) for node in cluster.nodes)
    return [
        f"n{node}: {line[:400]}"
        for node, log in logs
        for line in log.splitlines()
        if any(text in line for text in texts)
    ]


def is_whole(cluster):
    return all(
        (status := cluster.status(node)).get("ready") and status["tolerates"] == cluster.tolerate
        for node in cluster.processes
    )


def spoil(cluster, node, draw):
    """Harms one file of the log or of a page store."""
    kind = draw.choice(
        ["log/*.raftlog", "log/*.rewrite", "log/FLUSHED", "pages/*/manifest", *["pages/*/*.seg"] * 4, "pages/*"]
    )
    harm = draw.choice(["flip", "flip", "flip", "zero", "cut", "remove", "swap"])
    with contextlib.suppress(OSError, IndexError, ValueError):
        path = draw.choice(paths := list(cluster.data(node).glob(kind)))
        if setting("KEEP", ""):
            print("   ", harm, path.relative_to(cluster.folder), node in cluster.processes, file=sys.stderr, flush=True)
        if path.is_dir():
            return shutil.rmtree(path) if harm == "remove" else None
        at = draw.randrange(path.stat().st_size)
        with open(path, "r+b") as file:
            file.seek(at)
            old = file.read(4096)
            file.seek(at)
            if harm == "cut":
                file.truncate()
            elif harm == "remove":
                path.unlink()
            else:
                file.write(
                    {
                        "flip": bytes([old[0] ^ 4]),
                        "zero": bytes(len(old)),
                        "swap": draw.choice(paths).read_bytes()[at:][: len(old)],
                    }[harm]
                )


def strike(cluster, zones, draw, fault):
    nodes = draw.sample(cluster.nodes, draw.randint(1, max(1, cluster.tolerate)))
    zone = draw.choice(zones)
    if fault in ("kill", "term", "all", "wipe"):
        if fault == "wipe" and not poll(lambda: is_whole(cluster), 10):
            return
        nodes = list(cluster.nodes) if fault == "all" else nodes
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGTERM if fault == "term" else signal.SIGKILL)
        for node in nodes:
            cluster.stop(node, signal.SIGTERM if fault == "term" else signal.SIGKILL)
            if fault == "wipe":
                shutil.rmtree(cluster.data(node))
        time.sleep(draw.choice([0, 0.5, 2, 6]))
        for node in nodes:
            cluster.start(node)
        if fault == "wipe":
            time.sleep(3)
            poll(lambda: is_whole(cluster), 90)
    elif fault == "rot":
        # Always the same nodes, so that no more disks are lost than the cluster tolerates.
        node = draw.randrange(cluster.tolerate)
        if is_stopped := draw.random() < 0.4:
            cluster.stop(node, signal.SIGKILL)
        for _ in range(draw.randint(1, 3)):
            spoil(cluster, node, draw)
        if is_stopped:
            cluster.start(node)
    elif fault == "pause":
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(draw.uniform(0.3, 5))
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGCONT)
    elif fault == "move":
        path = zone.path + draw.choice(["", "", f"/cell:{draw.randrange(8)}"])
        cluster.http(
            nodes[0],
            "/v1/move",
            {"context": path, "node": f"n{draw.choice(cluster.nodes)}"},
            timeout=draw.choice([0.05, 5]),
        )
    elif fault == "travel":
        for _ in range(10):
            one, other = draw.sample(zones, 2)
            if one.mix is other.mix:
                cluster.call(
                    "/", "travel", {"cell": str(draw.randrange(8)), "from": one.path, "to": other.path}, limit=3
                )


def setting(name, default):
    return os.environ.get(f"STORE_{name}", default)


def play_stores(control):
    seed = int(setting("SEED", random.randrange(10**6)))
    draw, size = random.Random(seed), int(setting("NODES", 5))
    flags = setting(
        "FLAGS", "--memory-mib 256 --disk-mib 400 --resident-mib 2 --pending-mib 1 --erase-within 32"
    ).split()
    faults = [] if control else setting("FAULTS", "kill kill term all wipe pause move move move travel").split()
    mixes = setting("MIX", "small small medium medium maps values churn churn").split()
    with Cluster("store_model", size, min(2, size // 2), flags) as cluster:
        zones = [Zone(cluster, number, MIXES[mix], seed) for number, mix in enumerate(mixes)]
        for number, zone in enumerate(zones):
            cluster.do("/", "open", {"zone": f"z{number}"})
            cluster.http(0, "/v1/move", {"context": zone.path, "node": f"n{number % size}"})
        threads = [threading.Thread(target=zone.work, daemon=True) for zone in zones]
        for thread in threads:
            thread.start()

        def complaint():
            ended = [
                f"n{node} ended with {process.poll()}"
                for node, process in cluster.processes.items()
                if process.poll() is not None
            ]
            stuck = [
                f"{zone.path} waits for a minute: {zone.last_error}"
                for zone in zones
                if time.monotonic() - (zone.since or 1e18) > 60
            ]
            return "; ".join(
                [zone.wrong for zone in zones if zone.wrong]
                + ended
                + stuck
                + lines(cluster, "panicked", *["damaged"] * ("rot" not in faults))[:2]
            )

        deadline, strikes = time.monotonic() + float(setting("SECONDS", 70)), 0
        while time.monotonic() < deadline and not complaint():
            for _ in range(draw.randint(1, 8)):
                time.sleep(0.4)
                drop_cache(cluster)
            if faults:
                fault, strikes = draw.choice(faults), strikes + 1
                if setting("KEEP", ""):
                    print(time.strftime("%T"), fault, [zone.steps for zone in zones], file=sys.stderr, flush=True)
                strike(cluster, zones, draw, fault)
        for zone in zones:
            zone.is_auditing = True
        poll(lambda: complaint() or all(zone.has_audited for zone in zones), 90, step=1)
        fault = complaint() or ("" if all(zone.has_audited for zone in zones) else "the last audit did not end")
        fault = fault or ("" if poll(lambda: is_whole(cluster), 60) else "the cluster did not become whole")
        for zone in zones:
            zone.is_stopping = True
        if keep := setting("KEEP", ""):
            os.makedirs(keep, exist_ok=True)
            for node in cluster.nodes:
                shutil.copy(cluster.folder / f"n{node}.log", keep)
                with open(f"{keep}/status{node}.json", "w") as file:
                    json.dump(cluster.status(node), file, indent=1)
                with open(f"{keep}/metrics{node}.txt", "w") as file:
                    file.write(str(cluster.http(node, "/metrics")[1]))
            os.system(f"du -sm {cluster.folder}/n*/log {cluster.folder}/n*/pages/* > {keep}/du.txt")
    longest = max(zone.longest for zone in zones)
    return (
        not fault,
        (
            f"seed {seed}, {strikes} faults, steps {[zone.steps for zone in zones]}, longest wait {longest:.1f} s; "
            f"{fault or 'all is right'}"
        ),
    )
