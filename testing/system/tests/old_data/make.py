#!/usr/bin/env python3
"""make.py TEST_APP LOOM FOLDER APPLICATION...: has those programs write the applications' files into FOLDER. See
README.md."""

import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

TEST_APP, LOOM, OUT = (Path(argument).resolve() for argument in sys.argv[1:4])
SHIM = Path(__file__).resolve().parents[3] / "repro/shims/clockshift.c"
# The nodes' clocks are set back to here, so that the timers are due wherever the test runs.
SHIFT_S = 1_735_689_600 - int(time.time())
RETRY_WINDOW_S = 1_500_000_000
REJECTED = 422
CARD = {"title": "Über", "year": 1859, "marks": ["Rare", {"Weight": 0.1}, {"Lent": {"days": -3}}]}
THINGS = {
    "labels": [7, "seven", {"shelf": 7}],
    "shapes": [{"shape": "Round", "radius": 2}, {"shape": "Flat"}],
    "parcel": {"sender": "Ada", "width": 3, "height": 4},
    "stock": {str(number): f"item {number}" for number in range(1, 13)},
    "tags": ["old", "dusty", "heavy", "oak"],
    "wear": 80,
}

Command = list[str | Path]


class Cluster:
    def __init__(self, size: int, folder: Path, application: str = "archive") -> None:
        host = f"127.88.{list(MAKERS).index(application)}.{size}"
        self.size, self.folder, self.host = size, folder, host
        self.calls: list[object] = []
        subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "shift.so", SHIM, "-ldl"], check=True)
        (folder / "shift").write_bytes(struct.pack("q", SHIFT_S))
        self.variables = os.environ | {
            "LD_PRELOAD": folder / "shift.so",
            "SHIFT_FILE": folder / "shift",
            "LOOM_TEST_APP": application,
        }
        self.processes: list[subprocess.Popen[bytes]] = []

    def start(self, retry_window_s: int = RETRY_WINDOW_S, newcomers: int = 0, **variables: str) -> None:
        peers = [f"{self.host}:{7800 + node}" for node in range(self.size + newcomers)]
        for node in range(self.size + newcomers):
            command: Command = [
                TEST_APP,
                "node",
                f"--name=n{node}",
                f"--machine=n{node}",
                f"--data={self.folder}/data/n{node}",
                "--cores=1",
            ]
            command += [
                f"--listen={self.host}:{7700 + node}",
                f"--peer-listen={peers[node]}",
                "--seeds=" + ",".join(peers),
            ]
            command += ["--insecure", f"--retry-window={retry_window_s}", "--log=warn"]
            guard = {"LOOM_WITNESS_DIR": self.folder / f"guard{node}"}
            self.processes.append(subprocess.Popen(command, env=self.variables | guard | variables))

    def kill(self) -> None:
        for process in self.processes:
            process.kill()
        while self.processes:
            self.processes.pop().wait()

    def ask(self, path: str, body: object = None) -> Any:
        for _ in range(100):
            try:
                with urllib.request.urlopen(
                    f"http://{self.host}:7700{path}", json.dumps(body).encode() if body else None
                ) as answer:
                    return json.load(answer)
            except OSError as error:
                if isinstance(error, HTTPError) and error.code == REJECTED:
                    return json.load(error)
                last = error
                time.sleep(0.2)
        raise last

    def call(self, to: str, event: str, /, **args: object) -> None:
        """Each call has a client of its own, which never acknowledges."""
        at = int((time.time() + SHIFT_S) * 1000)
        call = {"client": f"c{len(self.calls)}", "seq": 1, "at": at, "to": to, "event": event, "args": args}
        self.calls.append({"call": call, "reply": self.ask("/v1/call", call)})

    def write(self, label: str, first: int) -> None:
        for number in range(first, first + 4):
            self.call("/wing:a", "visit", shelf=f"shelf {number}", number=number)
        self.call("/", "enrol", wing="/wing:b", name=label, books=first)
        self.call("/", "enrol", wing="/wing:a", name=label, books=0)  # Rejected.
        self.call("/wing:a", "plan", label=label, neighbour="/wing:b", page=first)

    def pin(self, context: str, node: str) -> None:
        self.ask("/v1/rules", {"target": context, "place": "pin", "node": node})
        self.ask("/v1/move", {"context": context, "node": node})

    def loom(self, *arguments: str | Path) -> None:
        subprocess.run([LOOM, f"--address={self.host}:7700", *arguments], env=self.variables, check=True)

    def back_up(self, name: str, *flags: str) -> None:
        self.loom("backup", "--force", OUT / f"{name}.backup", *flags)

    def pack(self, name: str) -> None:
        (self.folder / "data/answers.json").write_text(json.dumps({"calls": self.calls}))
        pack: Command = [
            "tar",
            "--sparse",
            "--owner=0",
            "--group=0",
            "-czf",
            OUT / f"{name}.tar.gz",
            "-C",
            self.folder / "data",
            ".",
        ]
        subprocess.run(pack, check=True)

    def manifests(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.folder.glob("data/**/manifest")}


def make(size: int, name: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(size, Path(folder))
        try:
            cluster.start()
            time.sleep(3)
            cluster.ask("/v1/init", {"tolerate": size // 2})
            cluster.call("/", "build", wing="a")
            cluster.call("/", "build", wing="b")
            for wing, node in ("a", 1 % size), ("b", 2 % size):
                cluster.pin(f"/wing:{wing}", f"n{node}")
            time.sleep(3)  # Rules are saved a little after they are set.
            cluster.kill()

            cluster.start(LOOM_TEST_ARCHIVE_CLOSED="1")
            cluster.call("/wing:a", "file", card=CARD)
            cluster.write("checkpointed", 1)
            time.sleep(75)  # A shard makes a checkpoint after a minute.
            manifests = cluster.manifests()
            assert manifests and any(cluster.folder.glob("data/**/*.seg")), "there was no checkpoint"
            cluster.write("logged", 5)
            time.sleep(1)
            if size > 1:
                cluster.back_up("archive")
            assert len(cluster.ask("/v1/rules")["rules"]) == 2, "the rules were not kept"
        finally:
            cluster.kill()
        assert cluster.manifests() == manifests, "a checkpoint has covered what should be in the log alone"
        cluster.pack(name)


def make_archive() -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(make, [1, 5], ["one-node", "five-nodes"]))


def make_attic() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(5, Path(folder), "attic")
        data = cluster.folder / "data"
        try:
            cluster.start()
            time.sleep(3)
            cluster.ask("/v1/init", {"tolerate": 2})
            for chest, node in ("a", "n1"), ("b", "n2"):
                cluster.call("/", "open", chest=chest)
                cluster.pin(f"/chest:{chest}", node)
            cluster.call("/chest:a", "fill", things=THINGS)
            cluster.call("/chest:a", "keep", toy="top", label={"shelf": 3})
            cluster.call("/", "deposit", order={"chest": "/chest:a", "coins": 5})
            time.sleep(75)  # A shard makes a checkpoint after a minute.
            cluster.kill()

            (data / "before-the-salvage").mkdir()
            for node in "n2", "n3", "n4":
                shutil.move(data / node, data / "before-the-salvage" / node)
            cluster.start()
            time.sleep(8)
            for shard in cluster.ask("/v1/status")["shards"]:
                cluster.ask("/v1/salvage", {"shard": shard["id"]})
            cluster.call("/chest:b", "fill", things=THINGS)
            cluster.call("/chest:b", "keep", toy="kite", label="blue")
            cluster.call("/", "deposit", order={"chest": "/chest:b", "coins": 7})
            time.sleep(10)
            cluster.back_up("attic")
            for chest in "a", "b":
                cluster.back_up(f"attic-chest-{chest}", f"--context=/chest:{chest}")
            cluster.back_up("attic-without-chests", "--without=chest")
        finally:
            cluster.kill()
        cluster.pack("salvaged")


def make_cellar() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(1, Path(folder), "cellar")
        try:
            cluster.start()
            time.sleep(3)
            cluster.ask("/v1/init", {"tolerate": 0})
            for rack in "a", "b":
                cluster.call("/", "build", rack=rack)
            cluster.call("/rack:a", "stock", sign={"text": "Über", "year": 1859}, cask="oak", neighbour="/rack:b")
            for number in range(1, 5):
                cluster.call("/rack:a", "taste", vintage=f"vintage {number}", number=number)
            time.sleep(1)
            cluster.back_up("cellar")
        finally:
            cluster.kill()
        (OUT / "answers.json").write_text(json.dumps({"calls": cluster.calls}))


def make_harbor() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(1, Path(folder), "harbor")
        try:
            cluster.start()
            time.sleep(3)
            cluster.ask("/v1/init", {"tolerate": 0})
            cluster.call("/", "open", dock="east")
            cluster.call("/dock:east", "launch", ship="ark")
            backup = Path(folder) / "east.backup"
            loom: Command = [LOOM, f"--address={cluster.host}:7700"]
            subprocess.run([*loom, "backup", backup, "--context=/dock:east"], env=cluster.variables, check=True)
            cluster.call("/", "demolish", dock="east")
            subprocess.run([*loom, "restore", backup], env=cluster.variables, check=True)
            time.sleep(1)
            cluster.call("/", "loom.find", kind="ship", name="ark")
            subprocess.run([*loom, "backup", OUT / "restored-subtree.backup"], env=cluster.variables, check=True)
        finally:
            cluster.kill()
        cluster.pack("restored-subtree")


def spend_evening(cluster: Cluster, label: str, coins: int) -> None:
    """Ada and Cat write to Bob. Ada and Bob then change halls, while all that is under way."""
    ada, bob, cat = (f"/hall:a/patron:{name}-{label}" for name in ("ada", "bob", "cat"))
    for name in "ada", "bob", "cat":
        cluster.call("/", "seat", hall="/hall:a", patron=f"{name}-{label}")
    cluster.call(ada, "post", address="/hall:b/patron:nobody", text="stray")
    for text in "first", "unwanted", "second":
        cluster.call(ada, "post", address=bob, text=text)
    cluster.call(cat, "post", address=bob, text="unwanted")
    cluster.call(cat, "post_by_name", name=f"bob-{label}", text="by name")
    cluster.call(ada, "plan")
    time.sleep(1)
    for name in "ada", "bob":
        cluster.call("/", "usher", **{"patron": f"{name}-{label}", "from": "/hall:a", "to": "/hall:b"})
    cluster.call("/hall:a", "sell", buyer=label, coins=coins)
    cluster.call("/", "chalk", drink="ale", coins=coins, publish=True)
    cluster.call("/hall:a", "loom.attend", alone=label == "checkpointed")
    time.sleep(3)  # The table takes effect, and the record reaches its feed.
    cluster.call("/", "loom.attend")


def make_tavern() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(5, Path(folder), "tavern")
        add_to_series: Command = [LOOM, f"--address={cluster.host}:7700", "backup", "--to", OUT / "tavern-backups"]
        try:
            cluster.start(LOOM_TEST_ARCHIVE_CLOSED="1")
            time.sleep(3)
            cluster.ask("/v1/init", {"tolerate": 2})
            for hall, node in ("a", "n1"), ("b", "n2"):
                cluster.call("/", "build", hall=hall)
                cluster.pin(f"/hall:{hall}", node)
            cluster.call("/", "brew", drink="ale", hops=7, publish=True)
            cluster.call("/", "brew", drink="mead", hops=1, publish=False)
            cluster.call("/hall:a", "loom.attend", alone=False)
            spend_evening(cluster, "checkpointed", 3)
            read = {"to": "/loom.feed:sales", "event": "loom.feed.read", "args": {"consumer": "books"}}
            cursor = cluster.ask("/v1/call", read)["ok"]["cursor"]
            cluster.call("/loom.feed:sales", "loom.feed.ack", consumer="books", cursor=cursor)
            subprocess.run(add_to_series, env=cluster.variables, check=True)
            time.sleep(75)  # A shard makes a checkpoint after a minute.
            assert any(cluster.folder.glob("data/**/*.seg")), "there was no checkpoint"
            spend_evening(cluster, "logged", 4)
            cluster.call("/", "chalk", drink="mead", coins=9, publish=False)
            subprocess.run(add_to_series, env=cluster.variables, check=True)
        finally:
            cluster.kill()
        cluster.pack("tavern")


def undo_a_strike(cluster: Cluster, label: str) -> None:
    """A town is restored in place to just before its timer, which so fires twice. One coin is let across again."""
    town, far = f"/town:{label}", f"/town:port/purse:{label}"
    cluster.call("/", "found", town=label)
    cluster.call(town, "open", purse="near")
    cluster.call("/town:port", "open", purse=label)
    cluster.call(town, "plan", label=label, near=f"{town}/purse:near", far=far)
    cluster.back_up(f"treasury-{label}-town", f"--context={town}")
    time.sleep(8)
    cluster.call(town, "pay", purse="/town:port/purse:nobody", coin=f"undone {label}")
    cluster.call("/town:port", "pay", purse="/town:nowhere/purse:nobody", coin=f"stray {label}")
    time.sleep(1)
    cluster.call("/", "raze", town=label)
    cluster.loom("restore", "--in-place", OUT / f"treasury-{label}-town.backup")
    time.sleep(8)
    cluster.call(far, "fit_latch")
    letters = cluster.ask(f"/v1/dead-letters?context={town}")["dead_letters"]
    [letter] = (letter for letter in letters if letter["args"].get("coin") == "let across")
    cluster.loom("dead-letters", "retry", "--even-if-applied", "--to-occupant", letter["id"])

    cluster.loom("ban", f"banned-{label}")
    cluster.loom("ban", f"suspended-{label}", "--for=10000d")
    cluster.loom("ban", f"pardoned-{label}")
    cluster.back_up(f"treasury-{label}-port", "--context=/town:port")
    cluster.loom("unban", f"pardoned-{label}")


def make_treasury() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(5, Path(folder), "treasury")
        try:
            cluster.start(retry_window_s=5)
            time.sleep(3)
            cluster.ask("/v1/init", {"tolerate": 2})
            cluster.call("/", "found", town="port")
            cluster.pin("/town:port", "n1")
            cluster.ask("/v1/rules", {"target": "purse", "place": "with_owner"})
            cluster.ask("/v1/rules", {"target": "town", "place": "free"})
            version = cluster.ask("/v1/rules?target=town")["version"]
            cluster.ask("/v1/rules", {"target": "town", "place": "default", "version": version})
            for event in "open", "close":
                cluster.call("/town:port", event, purse="reused")
            while not any(b"first incarnation" in log.read_bytes() for log in cluster.folder.glob("data/n1/log/*")):
                cluster.call("/town:port", "open", purse="busy")  # An idle shard's clock stands still.
                time.sleep(2)
            cluster.call("/town:port", "open", purse="reused")
            cluster.kill()
            cluster.calls.clear()

            cluster.start(LOOM_TEST_ARCHIVE_CLOSED="1")
            cluster.call("/town:port", "pay", purse="/town:port/purse:reused", coin="first")
            undo_a_strike(cluster, "checkpointed")
            time.sleep(75)  # A shard makes a checkpoint after a minute.
            assert any(cluster.folder.glob("data/**/*.seg")), "there was no checkpoint"
            undo_a_strike(cluster, "logged")
            cluster.back_up("treasury")
            for listing in "dead-letters", "tasks", "bans", "rules", "waits":
                cluster.loom("--json", listing)
        finally:
            cluster.kill()
        cluster.pack("treasury")


def make_torn_fork() -> None:
    """A wing moves to the second node after that one's snapshot. A third node joins the fork with an empty disk."""
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(2, Path(folder))
        data = cluster.folder / "data"
        try:
            cluster.start()
            time.sleep(3)
            cluster.ask("/v1/init", {"tolerate": 0})
            cluster.call("/", "build", wing="a")
            cluster.pin("/wing:a", "n0")
            time.sleep(3)
            cluster.kill()
            shutil.copytree(data / "n1", cluster.folder / "snapshot")
            cluster.start()
            time.sleep(3)
            cluster.pin("/wing:a", "n1")
            cluster.call("/wing:a", "visit", shelf="shelf", number=1)
            time.sleep(3)
            cluster.kill()
            shutil.rmtree(data / "n1")
            shutil.move(cluster.folder / "snapshot", data / "n1")
            for node in "n0", "n1":
                fork: Command = [TEST_APP, "fork", "--label=torn", f"--data={data / node}"]
                subprocess.run(fork, env=cluster.variables, check=True)
            cluster.start(newcomers=1)
            time.sleep(10)
            assert cluster.ask("/v1/status")["torn_shards"], "the fork is whole"
        finally:
            cluster.kill()
        cluster.pack("torn-fork")


MAKERS = {
    "archive": make_archive,
    "attic": make_attic,
    "cellar": make_cellar,
    "harbor": make_harbor,
    "tavern": make_tavern,
    "treasury": make_treasury,
    "torn-fork": make_torn_fork,
}
with ThreadPoolExecutor() as pool:
    list(pool.map(lambda application: MAKERS[application](), sys.argv[4:]))
