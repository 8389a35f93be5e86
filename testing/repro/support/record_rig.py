"""Plays one profile of `record_all` on a cluster, under faults, and gives the record."""

import collections
import contextlib
import ctypes
import json
import multiprocessing
import os
import pickle
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from lab import poll, require
from support.faulty_disks import HEAD, PAGE, Disk
from support.record_clients import DESKS, FEED, HEROES, PLAYERS, work

GROUPS = 7000
now = time.time


def own_network():
    """Moves this process to a network namespace of its own, in which it may cut links."""
    require(ctypes.CDLL(None).unshare(0x40000000) == 0, "this needs the right to make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Cluster(lab.CommandedCluster):
    """Each node has a group id, by which the firewall knows it, and a clock that can be stepped."""

    def __init__(self, options):
        flags = ["--disk-mib", str(options.get("disk", 1024)), *options.get("flags", [])]
        flags += [] if "--memory-mib" in flags else ["--memory-mib", str(256 * options.get("cores", 1) + 128)]
        flags += ["--retry-window", str(options["window"])] if "window" in options else []
        super().__init__("record_world", options["nodes"], options.get("tolerate", 2), flags, self.variables)
        most = max(options["nodes"] + options.get("spare", 0), options.get("high_tide", 0))
        self.settings = {node: {"cores": options.get("cores", 1)} for node in range(most)}
        self.deployed, self.disks = set(), {} if "blackout" in options["faults"] else None

    def variables(self, _, node):
        shift = self.folder / f"shift{node}"
        if not shift.exists():
            shift.write_bytes(bytes(8))
        if self.disks is not None:  # Each disk keeps a journal, from which a loss of power is worked out.
            control, journal = self.folder / f"control{node}", self.folder / f"journal{node}"
            if node not in self.disks:
                self.data(node).mkdir(exist_ok=True)
                self.disks[node] = Disk(self.data(node), journal)
            control.write_bytes(HEAD.pack(False, 1000, 0, 0).ljust(PAGE, b"\0"))
            return {
                "TRIES": self.folder / "tries",
                "LD_PRELOAD": lab.programs / "diskfault.so",
                "RUST_BACKTRACE": "0",
                "FAULT_CONTROL": control,
                "FAULT_DATA": self.data(node),
                "FAULT_JOURNAL": journal,
            }
        slow = self.slow_disk(
            random.choice(["fdatasync", "pread64", "fdatasync,fsync,pread64"]),
            self.folder / f"slow{node}",
            random.choice([10, 40, 150]),
        )
        return slow | {
            "TRIES": self.folder / "tries",
            "LD_PRELOAD": f"{lab.programs / 'clockshift.so'} {slow['LD_PRELOAD']}",
            "SHIFT_FILE": shift,
            "RUST_BACKTRACE": "0",
        }

    def start(self, node):
        self.program = lab.programs / ("record_next" if node in self.deployed else "record_world")
        super().start(node, lambda: os.setgid(GROUPS + node))

    def step_clock(self, node, seconds):
        with open(self.folder / f"shift{node}", "r+b") as file:
            file.write(struct.pack("q", seconds))

    def cut(self, pairs, percent=100):
        """Drops packets from the first node of each pair to the second."""
        drop = "drop" if percent == 100 else f"numgen random mod 100 < {percent} drop"
        rules = [f"meta skgid {GROUPS + node} ct state new ct mark set {node + 1}" for node in self.settings]
        for sender, receiver in pairs:
            rules.append(f"meta skgid {GROUPS + sender} tcp dport {self.peer_ports + receiver} {drop}")
            rules.append(f"tcp sport {self.peer_ports + sender} ct mark {receiver + 1} {drop}")
        text = "flush ruleset\ntable ip cuts {{\nchain out {{\ntype filter hook output priority 0\n{}\n}}\n}}\n".format(
            "\n".join(rules)
        )
        subprocess.run(["nft", "-f", "-"], input=text.encode(), check=True)

    def any_node(self):
        return random.choice(list(self.processes) or [0])

    def is_whole(self):
        statuses = [self.status(node) for node in list(self.processes)]
        return all(status.get("ready") and status["tolerates"] == self.tolerate for status in statuses)


class Run:
    def __init__(self, options, control):
        self.options, self.control, self.record, self.random = options, control, [], random.Random(options["seed"])
        self.is_playing, self.old_disks, self.subscriptions = True, {}, []

    def note(self, what, **fields):
        self.record.append({"is": what, "time": now(), **fields})
        return self.record[-1]

    def call(self, to, event, args, **options):
        entry = {
            "is": "call",
            "who": "game-server",
            "client": os.urandom(8).hex(),
            "seq": 1,
            "at": lab.now_ms(),
            "to": to,
            "event": event,
            "args": args,
            "sent": now(),
            "copies": 2,
        }
        entry["reply"] = self.cluster.call(to, event, args, client=entry["client"], at=entry["at"], **options)
        self.record.append(entry | {"answered": now()})
        return entry["reply"] or {}

    def run(self, to, program, event="run", **extra):
        return self.call(to, event, {"id": "i" + os.urandom(6).hex(), "program": json.dumps(program), **extra})

    def set_up(self):
        seats = [["seat", hero, n % 3] for n, hero in enumerate(PLAYERS)]
        for n in range(6):
            self.run("/", [["create", "room", f"r{n}", [*seats, ["create", "room", f"s{n % 3}", seats]]]])
        for n, hero in enumerate(HEROES):
            self.run("/", [["born", f"{DESKS[n % 4]}/hero:{hero}", [["create", "bag", "b0", []]], n]])
        for rule in self.options.get("rules", []):
            self.cluster.http(0, "/v1/rules", rule)
        for n, desk in enumerate(DESKS):
            self.cluster.http(0, "/v1/move", {"context": desk, "node": f"n{n % len(self.cluster.nodes)}"})

    # What operators do meanwhile.

    def tree(self):
        reply = self.cluster.call(
            "/", "ask", {"id": "", "program": '[["tree"]]'}, node=self.cluster.any_node(), limit=5, timeout=2
        )
        return (reply or {}).get("ok", "").split()

    def move(self):
        paths, known = DESKS, 0
        while self.is_playing:
            if now() - known > 2.5:
                paths, known = self.tree() or paths, now()
            path = random.choice([*paths, FEED] if self.options.get("moves_feed", True) else paths)
            code, answer = self.cluster.http(
                self.cluster.any_node(), "/v1/move", {"context": path, "node": f"n{self.cluster.any_node()}"}, timeout=3
            )
            self.note("move", path=path, code=code, pause_ms=answer.get("pause_ms") if code == 200 else None)
            time.sleep(random.expovariate(self.options.get("moves", 3)))

    def back_up(self):
        while self.is_playing:
            time.sleep(random.uniform(2, 8))
            file, began = self.cluster.folder / f"backup-{os.urandom(8).hex()}", now()
            where = ["--to", self.cluster.folder / "series"] if (in_series := random.random() < 0.4) else [file]
            code, output = self.cluster.command(
                "backup", *where, "--json", nodes=list(self.cluster.processes), limit=30
            )
            if code == 0:
                if in_series:
                    shutil.copytree(self.cluster.folder / "series", file, copy_function=os.link)
                self.note(
                    "backup",
                    file=file,
                    began=began,
                    in_series=in_series,
                    stamp=json.loads(output.splitlines()[0])["stamp"],
                )
            else:
                self.note("no_backup", why=output[-300:])

    def operate(self):
        """Retries dead letters and parked tasks, at times twice, and discards some dead letters."""
        while self.is_playing:
            time.sleep(0.3)
            page = self.cluster.http(self.cluster.any_node(), "/v1/dead-letters?limit=200", timeout=2)[1].get(
                "dead_letters", []
            )
            for letter in random.sample(page, min(len(page), 2)):
                if letter["args"] and letter["event"] in ("mail", "ring") and self.is_playing:
                    self.note(
                        "letter",
                        id=letter["args"]["id"],
                        deed=(deed := random.choice(["retry", "retry", "discard"])),
                        letter=letter,
                    )
                    for _ in range(random.choice([1, 2])):
                        self.cluster.http(
                            self.cluster.any_node(), f"/v1/dead-letters/{deed}", {"ids": [letter["id"]]}, timeout=2
                        )
            for task in self.cluster.http(self.cluster.any_node(), "/v1/tasks?limit=50", timeout=2)[1].get("tasks", []):
                if not task["orphaned"] and self.is_playing:
                    self.cluster.http(self.cluster.any_node(), "/v1/tasks/retry", {"ids": [task["id"]]}, timeout=2)

    def read_backup(self, entry):
        entry["contexts"], paths = {}, ["/"]
        while paths:
            path = paths.pop()
            done = subprocess.run(
                [lab.programs / "loom", "inspect", path, "--from", entry["file"], "--json"],
                capture_output=True,
                text=True,
            )
            shown = json.loads(done.stdout) if done.returncode == 0 else {"error": done.stderr[-200:]}
            shown["fields"] = {
                name: value for name, value in shown.get("fields", {}).items() if name not in ("ballast", "freight")
            }
            entry["contexts"][path] = shown
            paths += [
                f"{path.rstrip('/')}/{child}" for child in shown.get("children", []) if not child.startswith("loom.")
            ]

    # Faults. Each mends what it has done.

    def fault(self, sort):
        cluster, r = self.cluster, self.random
        nodes = list(cluster.processes)
        few = r.sample(nodes, min(r.choice([1, 1, 2]), max(cluster.tolerate, 1), self.options.get("at_once", 2)))
        one, others = few[0], [node for node in nodes if node not in few]
        length = r.choice(self.options.get("lengths", [0.05, 0.3, 0.7, 1.5, 3, 5]))
        loses_disks = sort in ("wipe", "old_disk", "reboot", "power", "drain", "three_disks")
        if loses_disks and not poll(cluster.is_whole, 15):
            return
        entry = self.note("fault", sort=sort, nodes=nodes if sort in ("power", "kill_all") else few, length=length)
        if sort in ("kill", "term", "wipe", "old_disk", "reboot", "power", "kill_all"):
            for node in entry["nodes"] if sort != "term" else ():
                cluster.processes[node].kill()
            for node in entry["nodes"]:
                cluster.stop(node, signal.SIGTERM if sort == "term" else signal.SIGKILL)
                if sort in ("wipe", "reboot", "power") and (sort != "wipe" or r.random() < 0.5):
                    shutil.rmtree(cluster.folder / f"witness{node}", ignore_errors=True)
                if sort == "wipe" or sort == "old_disk" and node in self.old_disks:
                    shutil.rmtree(cluster.data(node))
                    if sort == "old_disk":
                        self.old_disks.pop(node).rename(cluster.data(node))
                        entry["rewound"] = True
                elif "old_disk" in self.options["faults"] and node not in self.old_disks:
                    self.old_disks[node] = cluster.folder / f"old{node}"
                    subprocess.run(
                        ["cp", "-a", "--sparse=always", cluster.data(node), self.old_disks[node]], check=True
                    )
            time.sleep(length)
            for node in entry["nodes"]:
                cluster.start(node)
        elif sort == "pause":
            for how in (signal.SIGSTOP, signal.SIGCONT):
                for node in few:
                    cluster.processes[node].send_signal(how)
                time.sleep(length * (how == signal.SIGSTOP))
        elif sort in ("isolate", "deaf", "mute", "link", "tangle"):
            outward = [(node, other) for node in few for other in others]
            inward = [(other, node) for node, other in outward]
            pairs = {
                "isolate": outward + inward,
                "deaf": inward,
                "mute": outward,
                "link": outward[:1] + inward[: r.randrange(2)],
                "tangle": [(a, b) for a in nodes for b in nodes if a != b and r.random() < 0.2],
            }[sort]
            entry["nodes"] = nodes if sort == "tangle" else few + [outward[0][1]] * (sort == "link")
            cluster.cut(pairs)
            time.sleep(length)
            cluster.cut([])
        elif sort == "blackout":
            entry["nodes"] = r.sample(nodes, r.choice([1, len(nodes) - 1, len(nodes), len(nodes)]) or 1)
            for node in entry["nodes"]:
                cluster.processes[node].kill()
            for node in entry["nodes"]:
                cluster.stop(node, signal.SIGKILL)
                cluster.disks[node].read_journal()
                cluster.disks[node].lose_power(r)
                cluster.disks[node].write_out()
                shutil.rmtree(cluster.folder / f"witness{node}", ignore_errors=True)
            for node in entry["nodes"]:
                cluster.start(node)
        elif sort == "three_disks":
            entry["nodes"] = r.sample(nodes, 3)
            for is_away in (True, False):
                for node in entry["nodes"]:
                    cluster.processes[node].kill()
                for node in entry["nodes"]:
                    cluster.stop(node, signal.SIGKILL)
                    away = cluster.folder / f"away{node}"
                    if is_away:
                        cluster.data(node).rename(away)
                    else:
                        shutil.rmtree(cluster.data(node), ignore_errors=True)
                        away.rename(cluster.data(node))
                entry["away" if is_away else "back"] = now()
                for node in entry["nodes"]:
                    cluster.start(node)
                time.sleep(length * is_away)
        elif sort == "lossy":
            entry["nodes"] = nodes
            cluster.cut([(a, b) for a in nodes for b in nodes if a != b], r.choice([2, 10, 25]))
            time.sleep(length)
            cluster.cut([])
        elif sort == "stutter":
            entry["nodes"], until = nodes, now() + length
            while now() < until:
                (process := cluster.processes[r.choice(nodes)]).send_signal(signal.SIGSTOP)
                time.sleep(r.choice([0.02, 0.12, 0.25, 0.45]))
                process.send_signal(signal.SIGCONT)
        elif sort == "slow":
            entry["nodes"] = r.sample(nodes, r.randint(1, len(nodes)))
            for node in entry["nodes"]:
                (cluster.folder / f"slow{node}").touch()
            time.sleep(length / 2)
            self.fault(r.choice(["kill", "pause", "isolate", "none"]))
            time.sleep(1)
            for node in entry["nodes"]:
                (cluster.folder / f"slow{node}").unlink()
        elif sort == "clock":
            entry["step"] = r.choice([-3600, -30, -3, 3, 30, 3600])
            cluster.step_clock(one, entry["step"])
            self.fault(r.choice(["pause", "kill", "isolate", "none"]))
            time.sleep(1)
            cluster.step_clock(one, 0)
        elif sort == "drain":
            entry["code"] = cluster.http(others[0], "/v1/drain", {"node": f"n{one}"}, timeout=15)[0]
            cluster.stop(one, signal.SIGKILL)
            if entry["code"] == 200:
                shutil.rmtree(cluster.data(one))
            cluster.start(one)
        elif sort == "deploy" and (old := [node for node in nodes if node not in cluster.deployed]):
            entry["nodes"] = [one := r.choice(old)]
            cluster.stop(one, r.choice([signal.SIGTERM, signal.SIGKILL]))
            cluster.deployed.add(one)
            cluster.start(one)
        elif sort == "add" and (new := [node for node in cluster.settings if node not in nodes]):
            cluster.start(new[0])
        elif sort == "tide":
            entry["nodes"] = [node for node in cluster.settings if node not in nodes]
            self.rise_and_fall(entry["nodes"])
        entry["ended"] = now()

    def rise_and_fall(self, new):
        """Adds these nodes, spreads the world over them, and drains and destroys them all at once, as an autoscaler
        would. The cluster must then come back to the shards that it had."""
        cluster = self.cluster

        def shards():
            return {shard["id"] for shard in cluster.status(0).get("shards", []) if shard["state"] == "serving"}

        def drain(node):
            return poll(lambda: cluster.http(node % 5, "/v1/drain", {"node": f"n{node}"}, timeout=60)[0] == 200, 180)

        require(poll(cluster.is_whole, 60), "the cluster was not whole at low tide")
        before = shards()
        for node in new:
            cluster.start(node)
        require(poll(lambda: len(shards()) >= len(before) + len(new), 120), "the cluster did not grow")
        cluster.command("spread", limit=60)
        time.sleep(10)
        with ThreadPoolExecutor(len(new)) as pool:
            require(all(pool.map(drain, new)), "a drain failed")
        self.watch_nodes()
        for node in new:
            cluster.stop(node, signal.SIGKILL)
            shutil.rmtree(cluster.data(node))
        if not poll(lambda: {shard["id"] for shard in cluster.status(0).get("shards", [])} == before, 180):
            self.note("not_whole", status=cluster.status(0))

    def watch_nodes(self):
        for node in list(self.cluster.processes):
            if not self.cluster.is_running(node):
                self.note(
                    "crash", node=node, code=self.cluster.processes[node].returncode, log=self.cluster.log(node)[-1500:]
                )
                self.cluster.start(node)

    # The end.

    def listing(self, path, field):
        items, after = [], ""
        for _ in range(300):
            code, page = self.cluster.http(self.cluster.any_node(), f"{path}?limit=1000{after}")
            if code != 200 or page["missing"] or page["missing_shards"]:
                time.sleep(0.2)
                continue
            items += page[field]
            if not page["next"]:
                return items
            after = f"&after={page['next']}"
        return None

    def come_to_rest(self):
        """Stops the repeating timers, and waits until the feed has not grown for longer than a visit's grace."""
        for _ in range(3):
            for path in self.tree():
                self.run(path, [["cancel", "beat"]])
            size, since, began = None, now(), now()
            while now() - since < 5 and now() - began < 15:
                shown = self.cluster.http(self.cluster.any_node(), f"/v1/inspect?context={FEED}")[1].get("fields", {})
                if shown.get("records") != size:
                    size, since = shown.get("records"), now()
                time.sleep(0.3)
            if now() - since >= 5:
                return
        self.note("restless")

    def read_the_end(self):
        whole = [
            ["get"],
            ["sum"],
            ["range", 0, 1 << 40, 1 << 20],
            ["page", 1, 1 << 20],
            ["recent"],
            ["units"],
            ["visits"],
            ["table"],
        ]
        whole += [["weigh", key] for key in range(self.options.get("loads", 4))]
        self.note("rest")
        if self.cluster.deployed and self.cluster.nodes == range(self.options["nodes"]):
            self.note("upgraded", answer=self.cluster.command("upgrade", nodes=list(self.cluster.processes), limit=40))
        for path in self.run("/", [["tree"]], "ask").get("ok", "").split():
            self.run(path, whole, "ask")
            self.note(
                "inspected",
                path=path,
                fields=self.cluster.http(self.cluster.any_node(), f"/v1/inspect?context={path}")[1].get("fields"),
            )
            try:
                with lab.Socket(self.cluster, self.cluster.any_node(), self.cluster.server, "json") as socket:
                    self.note("count", path=path, next=socket.ask({"op": "subscribe", "context": path}).get("next"))
            except OSError:
                pass
        for kind, name in [("hero", hero) for hero in HEROES] + [
            ("room", name) for name in ("s0", "s1", "s2", "r4", "r5")
        ]:
            self.call("/", "loom.find", {"kind": kind, "name": name})
            self.note(
                "searched",
                name=f"{kind}:{name}",
                answer=self.cluster.http(self.cluster.any_node(), f"/v1/find?name={kind}:{name}&limit=100")[1],
            )
        self.note("dead_letters", items=self.listing("/v1/dead-letters", "dead_letters"))
        self.note("parked", items=self.listing("/v1/tasks", "tasks"))
        self.note("waits", items=self.cluster.http(self.cluster.any_node(), "/v1/waits")[1])
        records, place, missed = [], {"consumer": "last"}, 0
        while (batch := self.cluster.do(FEED, "loom.feed.read", place))["records"] or batch["behind"]:
            records += batch["records"]
            missed += batch["missed"]
            place["cursor"] = batch["cursor"]
        self.note("feed", records=records, missed=missed)
        tries = self.cluster.folder / "tries"
        self.note("tries", lines=[line.split() for line in tries.read_text().splitlines()] if tries.exists() else [])

    def read_logs(self):
        for node in self.cluster.processes:
            lines = self.cluster.log(node).splitlines()
            self.note(
                "log",
                node=node,
                lines=[
                    line[:400]
                    for line in lines
                    if (" ERROR " in line or "panicked" in line)
                    and "as asked" not in line
                    and "record_parts.in" not in line
                ][:30],
            )
            if keep := os.environ.get("RECORD_KEEP"):
                shutil.copy(
                    self.cluster.folder / f"n{node}.log",
                    f"{keep}/{self.options['name']}.{self.options['seed']}.n{node}.log",
                )

    def play(self):
        options, forking = self.options, multiprocessing.get_context("fork")
        own_network()
        self.cluster = cluster = Cluster(options)
        cluster.cut([])
        phase, workers = forking.RawValue("i", 0), []
        with cluster:
            try:
                self.set_up()
                workers = [
                    forking.Process(target=work, args=(cluster, n, options, phase), daemon=True)
                    for n in range(options["workers"] + 2)
                ]
                jobs = (
                    [self.move] * (options.get("moves", 3) > 0) * options.get("movers", 1)
                    + [self.back_up] * options.get("backups", 1)
                    + [self.operate]
                )
                threads = [threading.Thread(target=job, daemon=True) for job in jobs * (not self.control)]
                for each in workers + threads:
                    each.start()
                until, rounds = now() + options["seconds"], 0
                while now() < until or rounds < options.get("rounds", 0):
                    rounds += 1
                    time.sleep(self.random.uniform(0.3, options.get("calm", 2.5)))
                    self.watch_nodes()
                    if options["faults"] and not self.control:
                        self.fault(self.random.choice(options["faults"]))
                if "ending" in options:
                    return None, self.crash(phase, workers)
                while (
                    "deploy" in options["faults"] and not self.control and cluster.processes.keys() - cluster.deployed
                ):
                    self.fault("deploy")
                    time.sleep(2)
                self.note("why", answer=cluster.http(cluster.any_node(), "/v1/why?seconds=30&limit=5")[1])
                self.is_playing, phase.value = False, 1
                self.note("healed")
                if not poll(lambda: self.watch_nodes() or cluster.is_whole(), 60):
                    self.note("not_whole", status=cluster.status(cluster.any_node()))
                poll(lambda: all((cluster.folder / f"done{n}").exists() for n in range(len(workers))), 30)
                for thread in threads:
                    thread.join(30)
                self.come_to_rest()
                self.note("closed")
                phase.value = 2
                for n, worker in enumerate(workers):
                    worker.join(30)
                    require(worker.exitcode == 0, "a process of clients failed")
                    self.record += pickle.loads((cluster.folder / f"record{n}").read_bytes())
                self.read_the_end()
                self.watch_nodes()
                backups = [entry for entry in self.record if entry["is"] == "backup"]
                for entry in self.random.sample(backups, min(len(backups), 4)):
                    self.read_backup(entry)
            finally:
                self.read_logs()
                for worker in workers:
                    worker.kill()
            record = self.record
            restored = self.restore(self.random.choice(backups)) if backups and options.get("restore", True) else None
        return record, restored

    def crash(self, phase, workers):
        """Kills every node in the midst of play, and goes on with a rescue or a fork of the disks. Gives the record of
        both clusters."""
        cluster = self.cluster
        is_whole = poll(cluster.is_whole, 60)
        statuses = map(cluster.status, cluster.processes)
        health = [(it.get("tolerates"), [shard["healthy"] for shard in it.get("shards", [])]) for it in statuses]
        require(is_whole, f"the cluster did not become whole: {health}")
        if self.options["faults"] and not self.control and self.random.random() < 0.5:
            cluster.processes[cluster.any_node()].send_signal(signal.SIGSTOP)
            time.sleep(self.random.choice([0.1, 0.5, 0.8, 2]))
        nodes = list(cluster.processes)
        for node in nodes:
            cluster.processes[node].kill()
        cluster.stop_all(signal.SIGKILL)
        self.is_playing, phase.value = False, 2
        for n, worker in enumerate(workers):
            worker.join(30)
            require(worker.exitcode == 0, "a process of clients failed")
            self.record += pickle.loads((cluster.folder / f"record{n}").read_bytes())
        self.record = [
            entry | {"is_old": True, "dropped": True}
            for entry in self.record
            if entry["is"] in ("call", "mirror", "fault", "crash", "letter")
        ]
        cluster.take_id()
        if self.options["ending"] == "fork":
            for node in nodes:
                done = subprocess.run(
                    [cluster.program, "fork", "--data", cluster.data(node), "--label", "copy"],
                    capture_output=True,
                    text=True,
                )
                require(done.returncode == 0, f"no fork: {done.stderr}")
            cluster.flags = [*cluster.flags, "--cluster", re.search("[0-9a-f]{16}", done.stdout)[0]]
            self.note("restored", stamp="0", by="N142")
            for node in nodes:
                cluster.start(node)
            if not poll(cluster.is_whole, 60):
                self.note("no_restore", why=f"the fork is not whole: {cluster.status(0)}")
                return self.record
            return self.go_on()
        file, disks = (
            cluster.folder / "rescued",
            self.random.sample(nodes, len(nodes) - self.random.randint(0, cluster.tolerate)),
        )
        code, output = cluster.command("rescue", file, *map(cluster.data, disks), limit=60)
        if code != 0:
            self.note("no_rescue", code=code, disks=disks, nodes=nodes, why=output[-1500:])
            return self.record
        self.note(
            "restored",
            stamp=json.loads(cluster.command("restore", file, "--check", "--json")[1])["stamp"],
            by="P105 N137",
        )
        return self.load(file)

    def restore(self, backup):
        """Restores a backup into new nodes. Gives the record of that cluster, with the old one's calls up to the
        backup's stamp."""
        old, calls = self.record, [entry for entry in self.record if entry["is"] == "call"]
        self.record = [
            entry for entry in calls if not (stamp := (entry["reply"] or {}).get("stamp")) or stamp < backup["stamp"]
        ]
        self.record = [
            entry if "stamp" in (entry["reply"] or {}) else entry | {"reply": None, "is_old": True}
            for entry in self.record
        ]
        self.record += [entry for entry in old if entry["is"] in ("letter", "fault")]
        self.note(
            "restored",
            stamp=backup["stamp"],
            by="P107 P140",
            feed=next(entry for entry in old if entry["is"] == "feed")["records"],
        )
        self.cluster.stop_all(signal.SIGKILL)
        if "piecemeal" in self.options:  # The feed is in no room, so the old one's facts count.
            entry = next(entry for entry in self.record if entry["is"] == "restored")
            entry |= {
                "by": "N130",
                "earlier": [record for record in entry.pop("feed") if record["stamp"] < backup["stamp"]],
            }
        self.subscriptions = [entry for entry in old if entry["is"] == "subscription" and "next" in entry][-10:]
        return self.load(backup["file"])

    def load(self, file):
        cluster = self.cluster
        for folder in [*cluster.folder.glob("n[0-9]"), *cluster.folder.glob("witness*")]:
            shutil.rmtree(folder)
        cluster.take_id()
        cluster.nodes = cluster.founders = range(3)
        cluster.settings = {node: cluster.settings[0] for node in cluster.nodes}
        cluster.tolerate = 1
        cluster.start_all()
        require(poll(lambda: len(cluster.status(0).get("nodes", [])) == 3, 30), "the new nodes did not meet")
        parts = [["--tolerate", "1"]]
        if "piecemeal" in self.options:
            require(poll(lambda: cluster.http(0, "/v1/init", {"tolerate": 1})[0] in (200, 409), 30), "init failed")
            cluster.await_health()
            parts = [["--context", f"/room:r{n}", "--yes"] for n in self.random.sample(range(6), 6)]
        for part in parts:
            code, output = cluster.command("restore", file, *part, "--renamed", limit=90)
            if code != 0:
                self.note("no_restore", why=f"{part}: {output[-600:]}")
                return self.record
        cluster.give_id()
        for _ in range(3 * (len(parts) > 1)):
            time.sleep(1)
            for letter in self.listing("/v1/dead-letters", "dead_letters") or []:
                if letter["code"] == "restored":
                    deed = "discard" if letter["to"] == FEED else "retry"
                    self.note(
                        "letter",
                        id=(letter["args"] or {}).get("id") if letter["event"] == "mail" else None,
                        deed=deed,
                        letter=letter,
                    )
                    cluster.http(0, f"/v1/dead-letters/{deed}", {"ids": [letter["id"]]})
        return self.go_on()

    def go_on(self):
        """In the cluster that has replaced the first: repeats the last calls, lets parked tasks go on, and reads the
        end."""
        cluster = self.cluster
        calls = [entry for entry in self.record if entry["is"] == "call"]
        kept = [
            entry
            for entry in calls
            if entry["event"] in ("run", "away") and entry["client"] and "stamp" in (entry["reply"] or {})
        ]
        kept = [entry for entry in kept if entry["to"] != "/" or "piecemeal" not in self.options]
        for entry in sorted(kept, key=lambda entry: entry["reply"]["stamp"])[-60:]:
            token = cluster.token(entry["who"], "player" if entry["who"] in HEROES else "server")
            reply = cluster.call(
                entry["to"],
                entry["event"],
                entry["args"],
                token,
                **{key: entry[key] for key in ("client", "seq", "at")},
            )
            self.note(
                "again",
                id=(entry["who"], entry["client"], entry["seq"]),
                reply=reply,
                acked=entry["seq"] * entry.get("acks", 0),
            )
        for old in self.subscriptions:
            with contextlib.suppress(OSError), lab.Socket(cluster, 0, cluster.server, "json") as socket:
                socket.send(
                    {
                        "op": "subscribe",
                        "context": old["path"],
                        "from": old["next"],
                        "incarnation": old["incarnation"],
                        "cluster": old["cluster"],
                    }
                )
                entry = self.note("resumed", path=old["path"], got=[])
                while len(entry["got"]) < 2:
                    entry["got"] += socket.read()
        for _ in range(3):
            time.sleep(1)
            by_context = collections.defaultdict(list)
            for task in self.listing("/v1/tasks", "tasks") or []:
                by_context[task["context"]] += [task["id"]] * (not task["orphaned"])
            for ids in filter(None, by_context.values()):
                cluster.http(0, "/v1/tasks/retry", {"ids": ids, "even_if_applied": True})
        time.sleep(1)
        self.come_to_rest()
        self.read_the_end()
        self.watch_nodes()
        return self.record
