"""Loads, drains, reboots, forks and rescues of clusters whose shards change members."""

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time

import lab
from lab import is_ok, now_ms, poll, require
from support.client_worlds import loom
from support.cluster_rig import Rig


def open_banks(rig, kib=0):
    """One on each node, with 7 gold."""
    for node in rig.founders:
        rig.do("/", "open_bank", {"bank": f"b{node}"})
        rig.move(f"/bank:b{node}", node)
        rig.do(f"/bank:b{node}", "deposit", {"gold": 7})
        for key in range(kib // 512):
            rig.do(f"/bank:b{node}", "store", {"key": key, "kib": 512})


def drain_and_stop(rig, nodes, via, limit=20):
    """Drains them one after the other, and then stops those that were reported as drained. Returns the statuses."""
    codes = [rig.http(via, "/v1/drain", {"node": f"n{node}"}, timeout=limit)[0] for node in nodes]
    for node, code in zip(nodes, codes, strict=True):
        if code == 200:
            rig.stop(node)
    return codes


@contextlib.contextmanager
def rescued(rig, *found):
    """Stops all nodes, and gives a new cluster that has what was on their disks and on those `found`, with the
    rescue's report."""
    rig.kill(*list(rig.processes))
    backup = rig.folder / "world.backup"
    command = [lab.programs / "loom", "rescue", "--force", backup, *map(rig.data, rig.nodes), *found]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    require(done.returncode in (0, 4), f"loom rescue: {done.stderr}")
    with Rig(len(rig.nodes)) as new:
        loom(new, "restore", backup)
        yield new, done.stdout


def node_id(node):
    bits, mask = 0xCBF29CE484222325, (1 << 64) - 1
    for byte in f"n{node}".encode():
        bits = (bits ^ byte) * 0x100000001B3 & mask
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & mask
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & mask
    return bits ^ bits >> 31


def ring(size):
    """The nodes in the order in which replicas are placed, from n0 on."""
    nodes = sorted(range(size), key=node_id)
    return nodes[nodes.index(0) :] + nodes[: nodes.index(0)]


class Load:
    """One writer for each bank, whose every deposit must raise the gold by one, and readers that must see all that was
    confirmed."""

    def __init__(self, rig, banks):
        self.rig, self.confirmed, self.faults, self.ends = rig, dict.fromkeys(banks, 0), [], False
        for target, argument in [(self.write, bank) for bank in banks] + [(self.read, None)] * 2:
            threading.Thread(target=target, args=(argument,), daemon=True).start()

    def node(self):
        return random.choice(list(self.rig.processes) or [0])

    def write(self, bank):
        call = {
            "client": os.urandom(8).hex(),
            "seq": 1,
            "at": now_ms(),
            "to": bank,
            "event": "deposit",
            "args": {"gold": 1},
        }
        while not self.ends:
            code, reply = self.rig.http(self.node(), "/v1/call", call, self.rig.server, 2)
            if code not in (0, 429, 503):
                if not is_ok(reply) or reply["ok"] != call["seq"]:
                    return self.faults.append(f"deposit {call['seq']} at {bank} got {reply}")
                self.confirmed[bank] = call["seq"]
                call |= {"seq": call["seq"] + 1, "at": now_ms()}
            time.sleep(0.05)

    def read(self, _):
        while not self.ends:
            bank = random.choice(list(self.confirmed))
            least = self.confirmed[bank]
            code, reply = self.rig.http(
                self.node(), "/v1/call", {"to": bank, "event": "gold", "args": {}}, self.rig.server, 2
            )
            if code not in (0, 409, 429, 503) and (not is_ok(reply) or reply["ok"] < least):
                return self.faults.append(f"a read of {bank} got {reply} after deposit {least}")
            time.sleep(0.03)

    def stalled(self, limit):
        before = dict(self.confirmed)

        def still():
            return [bank for bank in before if self.confirmed[bank] <= before[bank] + 1]

        poll(lambda: not still() or self.faults, limit)
        return still()


def reboot(rig, *nodes):
    for node in nodes:
        rig.settings[node]["witness"] = f"witness{node}-{os.urandom(4).hex()}"


def is_whole(rig):
    return all(
        (status := rig.status(node)).get("ready") and status["tolerates"] == rig.tolerate
        for node in list(rig.processes)
    )


def destroy(cluster, node):
    cluster.stop(node, signal.SIGKILL)
    shutil.rmtree(cluster.data(node))
    shutil.rmtree(cluster.folder / f"witness{node}", ignore_errors=True)


BANK = "/bank:b"


def snapshot(rig, nodes):
    for node in nodes:
        rig.signal(signal.SIGSTOP, node)
        time.sleep(0.05)
        shutil.copytree(rig.data(node), rig.folder / f"snapshot{node}")
        rig.signal(signal.SIGCONT, node)


@contextlib.contextmanager
def forked(is_torn, *flags):
    """A fork that has just been started. If it is torn, a bank has moved after the snapshots of its new nodes, and
    before those of its old ones."""
    order = ring(6)
    with Rig(6, 1, flags=["--disk-mib", "256"]) as rig:
        rig.do("/", "open_bank", {"bank": "b"})
        rig.do(BANK, "deposit", {"gold": 7})
        require(rig.place(BANK)[2] == sorted(order[:3]), "the replicas are not where the ring calls for")
        if not is_torn:
            rig.move(BANK, order[3])
        snapshot(rig, order[3:])
        rig.move(BANK, order[3])
        time.sleep(1)
        snapshot(rig, order[:3])
        rig.kill(*rig.nodes)

        rig.take_id()
        for node in rig.nodes:
            rig.settings[node] = {"data": f"snapshot{node}"}
            command = [rig.program, "fork", "--data", rig.data(node), "--label", "test", *flags]
            done = subprocess.run(command, capture_output=True, text=True)
            require(done.returncode == 0, f"no fork: {done.stderr}")
        rig.flags = [*rig.flags, "--cluster", re.search("[0-9a-f]{16}", done.stdout)[0]]
        rig.start_all()
        yield rig
