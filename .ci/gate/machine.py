"""What the steps share: the machine's cores, its memory and its disk."""

import collections
import os
import re
import shutil
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path

GIB = 1 << 30
MEMORY = Path("/dev/shm")
MIN_FREE_MEMORY_BYTES = 16 * GIB
CPU_PRESSURE = Path("/proc/pressure/cpu")
# A machine of this size keeps some threads for the kernel and the scheduler.
LARGE_MACHINE_THREADS = 16
SPARED_THREADS = 2

Core = tuple[int, ...]
"""The threads of one core, which slow each other down."""


def whole_cores() -> list[Core]:
    """Those that this process may use."""
    threads_by_core = collections.defaultdict(list)
    for thread in sorted(os.sched_getaffinity(0)):
        siblings = Path(f"/sys/devices/system/cpu/cpu{thread}/topology/thread_siblings_list").read_text()
        threads_by_core[siblings].append(thread)
    return list(map(tuple, threads_by_core.values()))


class Cores:
    """Lends whole cores, each to at most `crowd` steps at a time."""

    def __init__(self, cores: Sequence[Core], crowd: int = 1) -> None:
        self.threads = sum(map(len, cores))
        spared = SPARED_THREADS // len(cores[0]) if self.threads >= LARGE_MACHINE_THREADS else 0
        self.users = dict.fromkeys(cores[spared:], 0)
        self.crowd = crowd

    def take(self, threads: int) -> list[Core]:
        """None, if too few are free. A machine with fewer threads than that gives all."""
        wanted = min(threads, sum(map(len, self.users)))
        taken: list[Core] = []
        for core in sorted((it for it in self.users if self.users[it] < self.crowd), key=self.users.__getitem__):
            taken.append(core)
            if sum(map(len, taken)) >= wanted:
                for it in taken:
                    self.users[it] += 1
                return taken
        return []

    def give_back(self, cores: Iterable[Core]) -> None:
        for core in cores:
            self.users[core] -= 1


def has_room_in_memory() -> bool:
    """Tests also keep programs among their temporary files, and a container's /dev/shm is small and runs none."""
    return shutil.disk_usage(MEMORY).free > MIN_FREE_MEMORY_BYTES and not os.statvfs(MEMORY).f_flag & os.ST_NOEXEC


def free_disk_bytes() -> int:
    return shutil.disk_usage(".").free


def bytes_in(folder: Path) -> int:
    return int(subprocess.check_output(["du", "--summarize", "--block-size=1", folder]).split()[0])


def condition() -> str:
    """For the report of a failure, since a starved machine breaks promises about waiting."""
    memory_kib = int(re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[0])
    free = {"memory": memory_kib << 10, str(MEMORY): shutil.disk_usage(MEMORY).free, "disk": free_disk_bytes()}
    text = "free: " + ", ".join(f"{count / GIB:.1f} GiB of {what}" for what, count in free.items())
    text += f"; load: {os.getloadavg()[0]:.1f}"
    # Not every kernel measures it.
    if CPU_PRESSURE.exists():
        text += "; pressure on the cores: " + " ".join(CPU_PRESSURE.read_text().split()[1:3])
    return text
