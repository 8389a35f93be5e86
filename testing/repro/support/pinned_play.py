"""Emberfall's own load against nodes that each have cores of their own, with their metrics sampled every second.

The nodes take the first of the processors that this process may use, and the runner takes the rest."""

import collections
import contextlib
import http.client
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab
from lab import poll, require
from testing.harness.launcher import NodeCommand

MIX = "{ walk = 55, trade = 25, say = 8, inspect = 9, look = 1, travel = 1.6, travel_far = 0.2, grant = 0.2 }"
REGION_MIX = "{ walk = 55, trade = 25, say = 8, inspect = 9, look = 1, travel = 1.8, grant = 0.2 }"
ROOM_MIX = "{ walk = 56, trade = 26, say = 8, inspect = 9, look = 1 }"


def world(seconds, regions, players, rooms=200, crowd=0, audience=0):
    return f"""seed = 55
seconds = {seconds}
[world]
regions = {regions}
rooms_per_region = {rooms}
players = {players}
gold = 1_000_000
item_kinds = 80
crowding = 0.5
treasury = 4_000_000_000
{f'crowd = {{ "/region:0/room:0" = {crowd} }}' if crowd else ""}
[watch]
rooms = 20
{f'audience = {{ "/region:0/room:0" = {audience} }}' if audience else ""}
[clients]
duplicate = 0.001
"""


def stream(name, within, rate, mix=None):
    mix = mix or (MIX if within == "/" else ROOM_MIX if "room" in within else REGION_MIX)
    skew = "" if "room" in within else "skew = 0.5\n"
    return f'[[stream]]\nname = "{name}"\nwithin = "{within}"\nrate = {json.dumps(rate)}\n{skew}mix = {mix}\n'


def total(sample, prefix, node=None):
    """The sum of the series that begin so, over all nodes or at one."""
    pages = sample["nodes"] if node is None else [sample["nodes"][node]]
    return sum(value for page in pages for name, value in page.items() if name.startswith(prefix))


class Rig(contextlib.ExitStack):
    """`environment(rig, node)` gives further variables for a node."""

    def __init__(self, size=5, lanes=1, flags=(), environment=None, tolerate=2, program=None, folder=None, cpus=None):
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="loom-repro-", dir=folder)))
        self.runner = lab.programs / "emberfall"
        self.program = program or self.runner
        self.nodes, self.lanes, self.flags, self.tolerate = range(size), lanes, flags, tolerate
        self.environment = environment or (lambda rig, node: {})
        self.cpus = sorted(os.sched_getaffinity(0))
        require(cpus or len(self.cpus) > size * lanes, f"this needs {size * lanes + 1} processors")
        self.node_cpus = cpus or [self.cpus[node * lanes :][:lanes] for node in self.nodes]
        self.spare_cpus = [cpu for cpu in self.cpus if all(cpu not in own for own in self.node_cpus)]
        pid = os.getpid()
        self.host = f"127.{64 + (pid >> 16)}.{pid >> 8 & 255}.{pid & 255}"
        self.processes, self.samples = {}, []
        self.pool = self.enter_context(ThreadPoolExecutor(size))

    def keep(self, process):
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start(self, node):
        command = NodeCommand(
            program=self.program,
            name=f"n{node}",
            address=f"{self.host}:{23100 + node}",
            peer_address=f"{self.host}:{23200 + node}",
            seeds=[f"{self.host}:{23200 + seed}" for seed in self.nodes],
            cores=self.lanes,
            data=self.folder / f"n{node}",
            rollback_guard=self.folder / f"witness{node}",
            flags=["--machine", f"n{node}", "--insecure", *self.flags],
            variables=self.environment(self, node),
        )

        def prepare():
            lab.end_with_parent()
            os.sched_setaffinity(0, self.node_cpus[node])

        self.processes[node] = self.keep(command.start(self.folder / f"n{node}.log", prepare=prepare))

    def found(self):
        for node in self.nodes:
            self.start(node)
        os.sched_setaffinity(0, self.spare_cpus)
        self.callback(os.sched_setaffinity, 0, self.cpus)
        require(poll(lambda: len(self.get("/v1/status").get("nodes", [])) == len(self.nodes), 30), "no nodes met")
        self.ask(0, "/v1/init", json.dumps({"tolerate": self.tolerate}), 30)

        def is_whole():
            status = self.get("/v1/status")
            has_all = len(status.get("shards", [])) == len(self.nodes) * self.lanes
            return has_all and status.get("ready") and status["tolerates"] == self.tolerate

        require(poll(is_whole, 60), "no cluster formed")

    def ask(self, node, path, body=None, timeout=3):
        """The answer's text, which is empty if none came."""
        connection = http.client.HTTPConnection(self.host, 23100 + node, timeout=timeout)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST" if body else "GET", path, body)
            return connection.getresponse().read().decode()
        return ""

    def get(self, path, node=0):
        return json.loads(self.ask(node, path) or "{}")

    def log(self, node):
        return (self.folder / f"n{node}.log").read_text()

    def sample(self, second):
        """A node that does not answer keeps its last values."""
        nodes = []
        for node, page in enumerate(self.pool.map(lambda node: self.ask(node, "/metrics", timeout=2), self.nodes)):
            lines = (line.rpartition(" ") for line in page.splitlines() if not line.startswith("#"))
            series = {name: float(value) for name, _, value in lines}
            nodes.append(series or (self.samples[-1]["nodes"][node] if self.samples else {}))
        self.samples.append({"second": second, "at": time.time(), "nodes": nodes})

    def play(self, scenario, seconds, set_up=10, flags=(), each_second=lambda second: None):
        """Returns the runner's figures. `samples[n]` is then from second n of the play."""
        (self.folder / "scenario.toml").write_text(scenario)
        self.begins = int(time.time()) + set_up
        command = [self.runner, "play", self.folder / "scenario.toml", "--cluster", f"{self.host}:23100"]
        command += ["--start-at", str(self.begins), "--json", self.folder / "figures.json", *flags]
        with open(self.folder / "play.log", "w") as log:
            runner = self.keep(subprocess.Popen(command, stdout=log, stderr=log, preexec_fn=lab.end_with_parent))
        for second in range(seconds + 1):
            time.sleep(max(0, self.begins + second - time.time()))
            if runner.poll() == 2:
                break
            each_second(second)
            self.sample(second)
        runner.wait(180)
        self.report = (self.folder / "play.log").read_text()
        require(runner.returncode in (0, 1), f"the play could not be made: {self.report[-500:]}")
        return json.loads((self.folder / "figures.json").read_text())

    def growth(self, prefix, first, last, node=None):
        return total(self.samples[last], prefix, node) - total(self.samples[first], prefix, node)

    def lane_shares(self, first, last):
        """For each node and lane, the share of those seconds that went to each activity."""
        shares = collections.defaultdict(collections.Counter)
        for node in self.nodes:
            before, after = (self.samples[second]["nodes"][node] for second in (first, last))
            for name, value in after.items():
                if name.startswith("loom_lane_seconds_total"):
                    labels = dict(label.split("=") for label in name.partition("{")[2][:-1].replace('"', "").split(","))
                    shares[node, labels["lane"]][labels["activity"]] = value - before.get(name, 0)
        return {lane: {it: part / (own.total() or 1) for it, part in own.items()} for lane, own in shares.items()}


class PacedRig(Rig):
    """Its nodes keep their data in memory, and each of their flushes takes as long as `flush_in` last said."""

    def __init__(self, size, flags, **options):
        def environment(rig, _):
            return {"LD_PRELOAD": lab.programs / "paced_disk.so", "FLUSH_MICROS": rig.folder / "flush"}

        super().__init__(
            size, flags=["--memory-mib", "2048", *flags], environment=environment, folder="/dev/shm", **options
        )
        (self.folder / "flush").write_bytes(bytes(4))

    def flush_in(self, ms):
        with open(self.folder / "flush", "r+b") as file:
            file.write((ms * 1000).to_bytes(4, sys.byteorder))


def moves_in_play(figures):
    return [move for move in figures["raw"]["observations"]["moves"] if move["ended"] > 0]


def broken_checks(rig):
    """Those of the runner's checks that judge answers, and not waits."""
    broken = {line.split()[1] for line in rig.report.splitlines() if line.startswith("BROKEN")}
    return sorted(broken - {"waits", "bystanders", "moves"})
