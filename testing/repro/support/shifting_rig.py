"""`record_rig`, with a cluster that grows, shrinks and changes its cores amid the other faults, and with further
faults."""

import multiprocessing
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time

import lab
from lab import poll
from support import record_rig
from support.record_rig import now

PROXY = "import ctypes, sys; ctypes.CDLL(sys.argv[1]).serve(*map(str.encode, sys.argv[2:5]), int(sys.argv[5]))"


class Cluster(record_rig.Cluster):
    def __init__(self, options):
        super().__init__(options)
        self.options, self.proxies = options, {}
        for own in self.settings.values():
            own["cores"] = random.choice(options.get("some_cores", [options.get("cores", 1)]))
        self.front = self.host.replace("127.", "127.1", 1)
        if "late" in options["faults"]:
            self.flags = [*self.flags, "--advertise", self.front]

    def variables(self, cluster, node):
        variables = super().variables(cluster, node)
        old = str(lab.programs / "clockshift.so")
        return variables | {
            "LD_PRELOAD": str(variables["LD_PRELOAD"]).replace(old, str(lab.programs / "clocknudge.so"))
        }

    def step_clock(self, node, seconds):
        super().step_clock(node, int(seconds * 1000))

    def start(self, node):
        if "late" in self.options["faults"] and node not in self.proxies:
            if not (file := self.folder / "delays").exists():
                file.write_bytes(bytes(800))
            command = [sys.executable, "-c", PROXY, lab.programs / "late_proxy.so", file, self.front, self.host]
            command.append(str(self.peer_ports + node))
            self.proxies[node] = subprocess.Popen(command, preexec_fn=lab.end_with_parent)
        super().start(node)

    def delay(self, node, inward, outward):
        with open(self.folder / "delays", "r+b") as file:
            file.seek(node * 8)
            file.write(struct.pack("ii", inward, outward))

    def rules(self, rules):
        text = "flush ruleset\ntable ip cuts {\nchain out {\ntype filter hook output priority 0\n%s\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=(text % "\n".join(rules)).encode(), check=True)

    def __exit__(self, *_):
        for proxy in self.proxies.values():
            proxy.kill()
        super().__exit__()


class Run(record_rig.Run):
    def __init__(self, options, control):
        super().__init__(options, control)
        record_rig.Cluster, self.drains, self.gone = Cluster, {}, set()
        self.is_lively = threading.Event()
        self.is_lively.set()

    def tree(self):
        self.is_lively.wait()
        return super().tree()

    def set_up(self):
        cluster = self.cluster
        super().set_up()
        for n in range(4 * ("bursts" in self.options)):
            self.run("/", [["create", "room", f"q{n}", [["seat", hero, 1] for hero in record_rig.PLAYERS]]])
        if "feed_is_away" in self.options:  # Facts carry the shards' clocks to and fro, which keeps those in step.
            time.sleep(1)
            cluster.pin(record_rig.FEED, last := self.options["nodes"] - 1)
            cluster.stop(last)
        cluster.nodes = range(len(cluster.settings))
        for own in cluster.settings.values():
            own["seeds"] = list(cluster.nodes)

    def note(self, what, **fields):
        if what in ("move", "letter", "backup"):
            self.is_lively.wait()
        if what == "healed":
            texts = [str(self.cluster.http(node, "/metrics")[1]) for node in list(self.cluster.processes)]
            counts = re.findall(r"^loom_\w*handed_over\w*(?:{.*})? (\d+)", "".join(texts), re.MULTILINE)
            fields["handed_over"] = sum(map(int, counts))
        if what == "healed" and "feed_is_away" in self.options:
            self.cluster.start(self.options["nodes"] - 1)
        return super().note(what, **fields)

    def load(self, file):
        self.cluster.settings[0].pop("seeds")
        self.drains = {}
        return super().load(file)

    def staying(self):
        return [node for node in self.cluster.processes if node not in self.drains]

    def watch_nodes(self):
        """Destroys each node whose drain has succeeded, unless it has restarted since."""
        cluster = self.cluster
        for node, (process, answer) in list(self.drains.items()):
            if cluster.processes.get(node) is not process or answer and answer[0][0] != 200:
                del self.drains[node]
                if cluster.processes.get(node) is process:
                    self.note("fault", sort="undrain", nodes=[node], ended=now() + 1, answer=answer)
                    cluster.stop(node)
                    cluster.start(node)
            elif answer:
                del self.drains[node]
                self.note("fault", sort="shrunk", nodes=[node], ended=now(), code=200)
                self.destroy(node)
        super().watch_nodes()

    def destroy(self, node):
        self.cluster.stop(node, signal.SIGKILL)
        self.gone.add(node)
        if self.random.random() < 0.7:
            shutil.rmtree(self.cluster.data(node))
            shutil.rmtree(self.cluster.folder / f"witness{node}", ignore_errors=True)

    def fault(self, sort):
        cluster, r = self.cluster, self.random
        nodes, least = list(cluster.processes), 2 * cluster.tolerate + 1
        one, length = r.choice(nodes), r.choice(self.options.get("lengths", [0.05, 0.3, 0.7, 1.5, 3, 5]))
        others = [node for node in nodes if node != one] or nodes
        if sort in ("shrink", "vanish") and (len(self.staying()) <= least or one in self.drains):
            return
        if sort == "vanish" and not poll(cluster.is_whole, 8):
            return
        if sort not in (
            "grow",
            "shrink",
            "vanish",
            "recore",
            "away",
            "reset",
            "blind",
            "late",
            "nudge",
            "spread",
            "lull",
        ):
            return super().fault(sort)
        entry = self.note("fault", sort=sort, nodes=[one], length=length)
        if sort == "grow":
            absent = [node for node in cluster.settings if node not in nodes]
            absent = [node for node in absent if node not in self.gone or r.random() < self.options.get("return", 0.3)]
            entry["nodes"] = r.sample(absent, min(len(absent), r.choice([1, 1, 2])))
            for node in entry["nodes"]:
                cluster.start(node)
        elif sort == "spread":
            cluster.http(one, "/v1/spread", {}, timeout=2)
        elif sort == "shrink":
            answer, body = [], {"node": f"n{one}"}
            self.drains[one] = cluster.processes[one], answer
            asked = r.choice(nodes)
            threading.Thread(target=lambda: answer.append(cluster.http(asked, "/v1/drain", body, timeout=40))).start()
        elif sort == "vanish":
            cluster.stop(one, signal.SIGKILL)
            shutil.rmtree(cluster.data(one))
            self.gone.add(one)
            declare = lambda: cluster.http(r.choice(others), "/v1/lost", {"node": f"n{one}"})[0] == 200  # noqa: E731
            entry["declared"] = poll(declare, 6)
        elif sort in ("recore", "away"):
            if sort == "away":
                cluster.http(r.choice(nodes), "/v1/away", {"node": f"n{one}", "seconds": r.choice([3, 60])}, timeout=2)
            cluster.stop(one, r.choice([signal.SIGTERM, signal.SIGKILL]))
            if cluster.disks:
                cluster.disks[one].read_journal()
            entry["cores"] = cluster.settings[one]["cores"] = r.choice(self.options.get("some_cores", [1, 2, 3]))
            time.sleep(length / 2)
            cluster.start(one)
        elif sort == "reset":
            entry["nodes"], ports = nodes, f"{cluster.peer_ports}-{cluster.peer_ports + 99}"
            chance = f"numgen random mod 1000 < {r.choice([2, 10, 40])} reject with tcp reset"
            cluster.rules([f"tcp {way} {ports} tcp flags & rst == 0 {chance}" for way in ("dport", "sport")])
            time.sleep(length)
            cluster.cut([])
        elif (
            sort == "blind"
        ):  # Calls still arrive and replies don't, or calls arrive only after their clients have left.
            entry["nodes"] = r.sample(nodes, min(len(nodes), 2))
            cluster.rules([f"tcp {r.choice(['sport', 'dport'])} {23100 + node} drop" for node in entry["nodes"]])
            time.sleep(length)
            cluster.cut([])
        elif sort == "late":
            entry["nodes"], most = nodes, r.choice([0, 5, 20, 20, 60, 250])
            for node in cluster.settings:
                cluster.delay(node, *(r.randrange(most + 1) * (r.random() < 0.4) for _ in range(2)))
            if most > 20:
                time.sleep(length)
                self.fault(r.choice(["none", "kill", "nudge"]))
                for node in cluster.settings:
                    cluster.delay(node, 0, 0)
        elif sort == "lull":  # All clients rest. Shards that then change leader lose that time from their clocks.
            entry["nodes"], clients = nodes, multiprocessing.active_children()
            self.is_lively.clear()
            for client in clients:
                os.kill(client.pid, signal.SIGSTOP)
            for node in r.sample(nodes, 2):
                time.sleep(r.uniform(1.5, 3.5))
                cluster.stop(node, r.choice([signal.SIGTERM, signal.SIGKILL]))
                cluster.start(node)
            time.sleep(0.5)
            for client in clients:
                os.kill(client.pid, signal.SIGCONT)
            self.is_lively.set()
        elif sort == "nudge":
            entry["step"] = r.choice([-1.9, -0.3, -0.03, 0.03, 0.3, 1.9, 2.2, 9])
            cluster.step_clock(one, entry["step"])
            time.sleep(length)
            cluster.step_clock(one, 0)
        entry["ended"] = now()
