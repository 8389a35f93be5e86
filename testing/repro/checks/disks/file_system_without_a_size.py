"""A file system that reports no size, as some of FUSE do. It is a tmpfs, in a mount namespace that ends with the
check."""

import base64
import ctypes
import os
import signal
import subprocess

import marks
from lab import Cluster, check, is_ok, require

BUDGET_MIB = 64


class Mounted(Cluster):
    def __init__(self, size):
        new_mount_namespace = 0x20000
        require(ctypes.CDLL(None).unshare(new_mount_namespace) == 0, "a mount namespace can't be made")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        super().__init__("town_features", 1, 0, ["--memory-mib", "400", "--disk-mib", str(BUDGET_MIB)])
        self.size = size

    def data(self, node):
        if not (mount := self.folder / "disk").exists():
            mount.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.size}", "tmpfs", mount], check=True)
        return mount / "data"

    def __exit__(self, *_):
        self.stop_all(signal.SIGKILL)
        subprocess.run(["umount", self.folder / "disk"], check=True)
        super().__exit__()


@check
@marks.needs_root
def disk_budget_is_ignored_without_a_size(control):
    """The budget is "at most `--disk-mib`". A node with 64 is sent values of 500 KB until it refuses one, or has 100
    MB. Its files must stay within the budget. In the control the file system reports 2 GiB."""
    with Mounted("2g" if control else "0") as cluster:
        cluster.do("/", "open", {"town": "t"})
        for key in range(200):
            args = {"key": key, "text": base64.b64encode(os.urandom(375_000)).decode()}
            if not is_ok(cluster.call("/town:t", "store", args, limit=3)):
                break
        mib = sum(file.stat().st_size for file in cluster.data(0).rglob("*") if file.is_file()) >> 20
        return mib <= BUDGET_MIB * 5 // 4, f"its files take {mib} MiB"
