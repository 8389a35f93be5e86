"""P11 and N6: all shards fill the disks until events are refused. Reads and deletions must go on, and make room. This
repeats, with data of random shapes. The control stops at a third of the disk. STORE_READS=0 leaves the reads out, and
STORE_KILLS is the chance of a crash in each cycle."""

import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import Cluster, check
from support.faulty_disks import Shelf
from support.large_contexts import answer, mib


def setting(name, default):
    return type(default)(os.environ.get(f"STORE_{name}", default))


@check
@marks.slow
def store_cycles(control):
    seed, disk, size, cores = (
        setting("SEED", random.randrange(10**6)),
        setting("DISK", 128),
        setting("NODES", 5),
        setting("CORES", 1),
    )
    draw, cycles, fault = random.Random(seed), 0, None
    cluster = Cluster(
        "disk_store",
        size,
        min(2, size // 2),
        ["--disk-mib", str(disk), "--memory-mib", "512", *setting("FLAGS", "").split()],
    )
    cluster.settings = {node: {"cores": cores} for node in cluster.nodes}
    with cluster, ThreadPoolExecutor(16) as pool:
        for number in range(size):
            cluster.do("/", "open", {"shelf": f"s{number}"})
            cluster.http(0, "/v1/move", {"context": f"/shelf:s{number}", "node": f"n{number}"})
        shelves, deadline = (
            [Shelf(cluster, number) for number in range(size)],
            time.monotonic() + setting("SECONDS", 60),
        )

        def note(*words):
            sizes = [(mib(cluster, "pages", node), mib(cluster, "log", node)) for node in cluster.nodes]
            print(time.strftime("%T"), *words, sizes, file=sys.stderr, flush=True)

        while not fault and time.monotonic() < deadline:
            length = draw.choice([300, 3000, 30_000, 100_000])
            count, slots = max(1, min(300, 100_000 // length)), draw.choice([1, 1, 4, 10])
            is_hot, rewrites, kills = draw.random() < 0.6, draw.random() < 0.5, draw.random() < setting("KILLS", 0.0)
            active = draw.sample(shelves, draw.choice([1, size, size]))
            ends, shrinks = {}, draw.random() < 0.5

            def fill(
                shelf,
                length=length,
                slots=slots,
                active=active,
                is_hot=is_hot,
                count=count,
                ends=ends,
                rewrites=rewrites,
            ):
                first, is_served = 0, True
                while is_served and not (control and first * length * slots * len(active) > (disk << 20) // 3):
                    if is_hot and first // count % 100 == 50:
                        all(shelf.put(0, count, 0, length, limit=3) for _ in range(200))
                    is_served = all(shelf.put(first, count, slot, length, limit=4) for slot in range(slots))
                    first += count
                ends[shelf] = first
                until = time.monotonic() + 10 * rewrites
                while time.monotonic() < until:
                    shelf.put(
                        shelf.draw.randrange(max(1, first - 2 * count)),
                        count,
                        shelf.draw.randrange(slots),
                        length,
                        limit=1,
                    )

            def empty(shelf, ends=ends, shrinks=shrinks, count=count, slots=slots, active=active):
                if setting("READS", 1) and shelf.ask("writes", limit=10) is None:
                    return f"{shelf.path} answered no read for 10 s: {answer(cluster, shelf.path, 'writes')}"
                for first in range(0, ends.get(shelf, 0) * shrinks // 2, count):
                    if not all(shelf.put(first, count, slot, 1, limit=30) for slot in range(slots)):
                        return f"{shelf.path} let no value shrink for 30 s"
                if shrinks and shelf is active[0] and not shelf.put(1 << 30, 1, 0, 1000, limit=60):
                    return "60 s after half of the data was removed from its contexts, writes are still refused"
                for first in range(0, ends.get(shelf, 0), 10 * count):
                    if not shelf.discard(first, 10 * count, limit=30):
                        return (
                            f"{shelf.path} took no deletion for 30 s: "
                            f"{answer(cluster, shelf.path, 'discard', first=first, bins=count)}"
                        )

            list(pool.map(fill, active))
            note(
                "filled",
                dict(
                    length=length,
                    slots=slots,
                    is_hot=is_hot,
                    rewrites=rewrites,
                    kills=kills,
                    shrinks=shrinks,
                    shelves=len(active),
                ),
            )
            if kills:
                for node in (victims := draw.sample(cluster.nodes, draw.choice([1, 2, size]))):
                    cluster.stop(node, signal.SIGKILL)
                time.sleep(draw.uniform(0, 3))
                for node in victims:
                    cluster.start(node)
            fault = next(filter(None, list(pool.map(empty, shelves))), None)
            if not fault and not all(shelf.put(0, 1, 0, 1000, limit=30) for shelf in shelves):
                fault = "30 s after all was deleted, writes are still refused"
            note("emptied", fault)
            cycles += 1
        if fault and (keep := setting("KEEP", "")):
            os.system(f"cp {cluster.folder}/*.log {keep}; du -sm {cluster.folder}/n*/pages/* > {keep}/du.out")
            time.sleep(30)
            note("later", [answer(cluster, shelf.path, "writes") for shelf in shelves], cluster.status(0).get("advice"))
    return not fault, f"seed {seed}, {cycles} cycles; {fault or 'all was served'}"
