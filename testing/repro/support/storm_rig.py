"""Sixty nodes in ten network namespaces round a router, under a steady load of Emberfall's.

What a machine gets from the other machines has a budget of packets, and a queue that drops silently. The clients'
packets are outside that budget. It needs root, `unshare`, `nsenter`, `ip` and `tc`, and six idle cores."""

import collections
import contextlib
import ctypes
import http.client
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lab
from lab import poll, require
from testing.harness.launcher import NodeCommand

NODES, MACHINES, RATE = 60, 10, 1000
QUEUE = 50  # How many packets may wait for each node.
CLIENT_PORT, PEER_PORT = 0x3000, 0x4000
WEIGHT = 60_000  # Each packet counts as so many more bytes, which makes a limit on bytes one on packets.
NETWORK_NAMESPACE = 0x40000000
LIBC = ctypes.CDLL(None)

SCENARIO = """seconds = {seconds}
[world]
regions = 60
rooms_per_region = 60
players = {players}
gold = 1_000_000
item_kinds = 8
crowding = 0.5
treasury = 4_000_000_000
[[stream]]
name = "play"
within = "/"
rate = [[0, {first_rate}], [8, {rate}]]
skew = 0.5
mix = {{ walk = 55, trade = 25, say = 8, inspect = 9, look = 1, travel = 1.6, travel_far = 0.2, grant = 0.2 }}
[watch]
rooms = 20
"""


def host(node):
    return f"10.0.{node % MACHINES}.2"


def batch(command, *lines):
    subprocess.run([*command.split(), "-b", "-"], input="\n".join(lines), text=True, check=True)


def ask(node, path, body=None, timeout=3):
    """The answer's text, which is empty if none came."""
    connection = http.client.HTTPConnection(host(node), CLIENT_PORT + node, timeout=timeout)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("POST" if body else "GET", path, body)
        return connection.getresponse().read().decode()
    return ""


def status():
    return json.loads(ask(0, "/v1/status") or "{}")


class Rig(contextlib.ExitStack):
    """This process becomes the router. The queues are there, since TCP would notice one on its own host."""

    def __init__(self):
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.program = lab.programs / "emberfall"
        self.machines, self.metrics = [], [{} for _ in range(NODES)]
        self.operator, self.questions = self.enter_context(ThreadPoolExecutor(8)), []

    def keep(self, process):
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def found(self):
        require(LIBC.unshare(NETWORK_NAMESPACE) == 0, "this needs the right to make a network namespace")
        batch("ip", "link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for machine in range(MACHINES):
            self._add_machine(machine)
        for node in range(NODES):
            self._start(node)
        require(poll(lambda: len(status().get("nodes", [])) == NODES, 60, 0.25), "the nodes did not meet")
        ask(0, "/v1/init", "{}", 30)
        require(poll(lambda: (it := status()).get("ready") and it["tolerates"] == 2, 60, 0.25), "no cluster formed")

    def _add_machine(self, machine):
        holder = self.keep(subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE))
        namespace, device = f"/proc/{holder.pid}/ns/net", f"m{machine}"
        require(poll(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), 10, 0.01), "no namespace")
        self.machines.append(self.enter_context(open(namespace)))
        batch(
            "ip",
            f"link add name {device} mtu 60000 type veth peer name out mtu 60000 netns {holder.pid}",
            f"addr add 10.0.{machine}.1/24 dev {device}",
            f"link set {device} up",
        )
        batch(
            f"nsenter -t {holder.pid} -n ip",
            "link set lo up",
            f"addr add {host(machine)}/24 dev out",
            "link set out up",
            f"route add default via 10.0.{machine}.1",
        )
        batch(
            "tc",
            f"qdisc add dev {device} root handle 1: htb direct_qlen 10000",
            f"class add {self._rate(machine, 500_000)}",
            f"qdisc add dev {device} parent 1:1 handle 2: pfifo limit {QUEUE * NODES // MACHINES}",
            *(
                f"filter add dev {device} parent 1: protocol ip u32 match ip {end} {PEER_PORT} 0xf000 flowid 1:1"
                for end in ("sport", "dport")
            ),
        )

    @staticmethod
    def _rate(machine, packets):
        burst = WEIGHT * max(10, packets // 100)
        limits = f"rate {packets * WEIGHT * 8} burst {burst} cburst {burst} overhead {WEIGHT} quantum 60000"
        return f"dev m{machine} parent 1: classid 1:1 htb {limits}"

    def allow(self, packets):
        """So many packets a second for each node."""
        batch("tc", *(f"class change {self._rate(it, packets * NODES // MACHINES)}" for it in range(MACHINES)))

    def _start(self, node):
        def enter_machine():
            lab.end_with_parent()
            assert LIBC.setns(self.machines[node % MACHINES].fileno(), NETWORK_NAMESPACE) == 0

        command = NodeCommand(
            program=self.program,
            name=f"n{node}",
            address=f"{host(node)}:{CLIENT_PORT + node}",
            peer_address=f"{host(node)}:{PEER_PORT + node}",
            seeds=[f"{host(seed)}:{PEER_PORT + seed}" for seed in range(3)],
            cores=1,
            data=self.folder / f"n{node}",
            rollback_guard=self.folder / f"witness{node}",
            flags=["--machine", f"n{node}", "--insecure", "--memory-mib", "512", "--disk-mib", "256"],
            variables={},
        )
        self.keep(command.start(self.folder / f"n{node}.log", prepare=enter_machine))

    def play(self, seconds, players, flags):
        """Starts the load, and returns the time of its second 0."""
        scenario, begins = self.folder / "scenario.toml", int(time.time()) + 8
        scenario.write_text(SCENARIO.format(seconds=seconds, players=players, first_rate=RATE // 10, rate=RATE))
        command = [self.program, "play", scenario, "--cluster", f"{host(0)}:{CLIENT_PORT}", "--start-at", str(begins)]
        log = self.enter_context(open(self.folder / "play.log", "w"))
        self.keep(subprocess.Popen([*command, *flags], stdout=log, stderr=log, preexec_fn=lab.end_with_parent))
        return begins

    def question(self, node):
        """Asks a node for its status and for a room's place, without waiting for the answers."""
        for path, field in ("/v1/status", '"nodes"'), ("/v1/where?context=/region:0/room:0", '"copies"'):
            self.questions.append(self.operator.submit(lambda path, field: field in ask(node, path), path, field))

    def unanswered(self):
        return sum(not it.result() for it in self.questions)

    def sample(self):
        """The sum of each series over all nodes, and how many did not answer. Those keep their last values."""
        with ThreadPoolExecutor(16) as pool:
            pages = list(pool.map(lambda node: ask(node, "/metrics", timeout=2), range(NODES)))
        sums = collections.Counter(at=time.time(), mute=pages.count(""))
        for page, series in zip(pages, self.metrics, strict=True):
            lines = (line.rpartition(" ") for line in page.splitlines() if not line.startswith("#"))
            series.update((name, float(value)) for name, _, value in lines)
            sums.update(series)
        return sums
