"""Worlds and probes for the checks of the client libraries."""

import os
import random
import subprocess
from pathlib import Path

import lab
from lab import CommandedCluster, require
from support.client_drivers import Proxy

ALL = "rust,typescript,python,csharp"


def listed(results):
    return "; ".join(f"{language}: {result}" for language, result in results.items())


def loom(cluster, *arguments):
    with Proxy(cluster.address(0)) as proxy:
        access = ["--address", proxy.address, "--ca", cluster.folder / "keys/ca.pem", "--token", cluster.operator]
        done = subprocess.run([lab.programs / "loom", *access, *arguments], capture_output=True, text=True, timeout=60)
    require(done.returncode == 0, f"loom {arguments[0]}: {done.stderr}")


def world():
    return CommandedCluster("wire_world", 1, 0, ["--disk-mib", "1024", "--memory-mib", "512"])


def connections_of(process):
    """The ports of the nodes to which a process has connections."""
    sockets = {os.readlink(it)[8:-1] for it in Path(f"/proc/{process.pid}/fd").iterdir() if it.is_symlink()}
    rows = [line.split() for file in ("tcp", "tcp6") for line in Path(f"/proc/net/{file}").read_text().splitlines()[1:]]
    return sorted(int(row[2].partition(":")[2], 16) for row in rows if row[9] in sockets and row[3] == "01")


SOAK_S = int(os.environ.get("SOAK_S", 60))


def new_draw():
    seed = int(os.environ.get("SEED", random.randrange(1 << 20)))
    return seed, random.Random(seed)
