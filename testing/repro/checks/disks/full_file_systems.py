"""P8, P11 and P12 on real file systems that run out of space: each node has a small tmpfs, in a mount namespace that
ends with the check. Another program fills them at random, and nodes are killed meanwhile. Nothing may be lost, and the
cluster must recover once the space is back. It needs the right to make a namespace. The control leaves the space
alone."""

import contextlib
import ctypes
import os
import random
import signal
import subprocess
import sys
import time

import marks
from lab import Cluster, check, poll, require
from support.faulty_disks import Shelf, load
from support.store_load import is_whole, lines


class SmallDisks(Cluster):
    def __init__(self, mib, *arguments):
        new_mount_namespace = 0x20000
        require(ctypes.CDLL(None).unshare(new_mount_namespace) == 0, "a mount namespace can't be made")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        super().__init__(*arguments)
        self.mib, self.mounts = mib, {}

    def data(self, node):
        if node not in self.mounts:
            (mount := self.folder / f"disk{node}").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.mib}m", "tmpfs", mount], check=True)
            self.mounts[node] = mount
        return self.mounts[node] / "data"

    def fill(self, node, left):
        with open(self.mounts[node] / "hog", "ab", buffering=0) as file, contextlib.suppress(OSError):
            while (free := (disk := os.statvfs(file.name)).f_bavail * disk.f_frsize) > left:
                file.write(bytes(min(free - left, 4 << 20)))

    def free(self, node):
        (self.mounts[node] / "hog").unlink(missing_ok=True)

    def __exit__(self, *_):
        self.stop_all(signal.SIGKILL)
        for mount in self.mounts.values():
            subprocess.run(["umount", mount], check=True)
        super().__exit__()


def verdict(cluster, shelves, limit):
    for shelf in shelves:
        shelf.audits_wanted += 1

    def wrong():
        return next((shelf.wrong for shelf in shelves if shelf.wrong), None)

    is_served = poll(lambda: wrong() or all(shelf.audits >= shelf.audits_wanted for shelf in shelves), limit)
    return wrong() or (None if is_served else f"not served for {limit} s: {cluster.status(0).get('advice')}")


@check
@marks.needs_root
def store_hog(control):
    size, cores = int(os.environ.get("STORE_NODES", 3)), int(os.environ.get("STORE_CORES", 1))
    flags = os.environ.get("STORE_FLAGS", "--memory-mib 256 --pending-mib 2 --erase-within 8").split()
    draw, rounds, fault = random.Random(), 0, None
    cluster = SmallDisks(128, "disk_store", size, min(2, size // 2), flags)
    cluster.settings = {node: {"cores": cores} for node in cluster.nodes}
    with cluster:
        for number in range(4):
            cluster.do("/", "open", {"shelf": f"s{number}"})
            cluster.http(0, "/v1/move", {"context": f"/shelf:s{number}", "node": f"n{number % size}"})
        shelves, deadline = (
            [Shelf(cluster, number) for number in range(4)],
            time.monotonic() + float(os.environ.get("STORE_SECONDS", 70)),
        )
        with load(shelves):
            while not fault and time.monotonic() < deadline:
                time.sleep(draw.uniform(0.2, 2))
                nodes, left, kills = (
                    draw.sample(cluster.nodes, draw.randint(1, size)),
                    draw.choice([0, 0, 4096, 100_000, 2 << 20]),
                    draw.random(),
                )
                until = time.monotonic() + draw.uniform(0.1, 3)
                while time.monotonic() < until and not control:
                    for node in nodes:
                        cluster.fill(node, left)
                    time.sleep(draw.choice([0.002, 0.05]))
                ended = [node for node in cluster.nodes if not cluster.is_running(node)]
                if kills < 0.6:
                    for node in nodes:
                        cluster.stop(node, signal.SIGKILL)
                        if kills < 0.4 and not control:
                            cluster.fill(node, left)
                        cluster.start(node)
                    time.sleep(draw.uniform(0, 1.5))
                for node in cluster.nodes:
                    cluster.free(node)
                time.sleep(0.5)
                for node in cluster.nodes:
                    if not cluster.is_running(node):
                        cluster.start(node)
                fault = f"nodes {ended} ended by themselves" if ended else verdict(cluster, shelves, 40)
                fault = fault or next(iter(lines(cluster, "damaged", "vanished")), None)
                fault = fault or (
                    None if poll(lambda: is_whole(cluster), 40) else f"not whole: {cluster.status(0).get('advice')}"
                )
                rounds += 1
                if os.environ.get("STORE_KEEP"):
                    print(time.strftime("%T"), nodes, left, round(kills, 2), fault, file=sys.stderr, flush=True)
        if keep := os.environ.get("STORE_KEEP"):
            os.system(f"cp {cluster.folder}/*.log {keep}; ls -lR {cluster.folder}/disk* > {keep}/ls.out")
    return not fault, f"{rounds} rounds, {sum(shelf.writes for shelf in shelves)} writes; {fault or 'nothing was lost'}"
