"""Calls to the disk fail for a while, and then work again. P11 and P12: nothing is lost, and the nodes recover by themselves."""

import contextlib
import errno
import os
import random
import shutil
import signal
import threading
import time

import marks
from lab import check, outcome, poll, require
from seeds import seed_of_run
from support.faulty_disks import (
    ALLOCATE,
    ALWAYS,
    OPEN,
    READ,
    RENAME,
    SYNC,
    TRUNCATE,
    UNLINK,
    WRITE,
    FaultyCluster,
    complaint,
    load,
)


def on_two_shards(cluster):
    """Two shelves, for a node with two lanes."""
    shelves = cluster.open_shelves(2)
    cluster.http(0, "/v1/rules", {"target": shelves[1].path, "place": "apart"})
    require(poll(lambda: all(shard["contexts"] for shard in cluster.status(0)["shards"]), 20), "the shelves share a shard")
    return shelves


@check
def disk_no_space_then_kill(control):
    """With default settings, every disk has no space for a second. The cluster recovers and commits more. Later the processes are
    killed and started. In the control the writes fail with EIO instead."""
    with FaultyCluster(journal=False) as cluster:
        shelves = cluster.open_shelves(5)
        with load(shelves, lambda shelf: (shelf.put(0, 1, 0, 1000), time.sleep(0.01))):
            time.sleep(1)
            for node in cluster.nodes:
                cluster.rule(node, [WRITE, ALLOCATE], "", errno.EIO if control else errno.ENOSPC, ALWAYS)
            time.sleep(1)
            for node in cluster.nodes:
                require(poll(lambda node=node: cluster.hits(node), 15), "no write failed")
                cluster.rule(node)
            require(not complaint(cluster, shelves), "the cluster did not recover")
            cluster.await_health()
            time.sleep(3)
            cluster.kill(cluster.nodes)
            cluster.start_all()
            fault = complaint(cluster, shelves, 20)
        set_aside = sum(any(cluster.data(node).glob("set-aside/*-log")) for node in cluster.nodes)
    figure = f"{sum(shelf.writes for shelf in shelves)} writes, {set_aside} nodes set their logs aside; {fault or 'nothing was lost'}"
    return not fault and not set_aside, figure


@check
def disk_flushes_fail_for_a_second(control):
    """For a second, every flush of one node fails. It must go on running, and catch up. In the control a single flush fails."""
    with FaultyCluster(journal=False) as cluster:
        shelves = cluster.open_shelves(5)
        with load(shelves, lambda shelf: (shelf.put(0, 1, 0, 1000), time.sleep(0.01))):
            time.sleep(0.5)
            cluster.rule(0, [SYNC], "", errno.EIO, 1 if control else ALWAYS, evicts=True)
            time.sleep(1)
            require(poll(lambda: cluster.hits(0), 15), "no flush failed")
            cluster.rule(0)
            fault = complaint(cluster, shelves)
            is_healthy = poll(lambda: cluster.status(0).get("tolerates") == 2, 10)
        code = cluster.processes[0].poll()
    return not fault and bool(is_healthy), f"the node {'runs' if code is None else f'ended with {code}'}; {fault or 'nothing was lost'}"


@check
def disk_copy_is_not_flushed(control):
    """One node has a quiet shard and a busy one. A single flush fails: that of the file into which the log copies what is old and still
    live. The node goes on. Some seconds later its power is cut. In the control it is a flush of the log's ordinary file that fails."""
    with FaultyCluster("--disk-mib", "512", "--pending-mib", "4", size=1, tolerate=0, cores=2) as cluster:
        busy, quiet = on_two_shards(cluster)
        cluster.rule(0, [SYNC], ".raftlog" if control else ".rewrite", errno.EIO, span=(50_000, 1 << 40), evicts=True)
        require(quiet.put(0, 1, 0, 100_000, limit=10), "a write was not answered")
        with load([busy], lambda shelf: (shelf.put(0, 1, 0, 100_000), time.sleep(0.003))):
            require(poll(lambda: cluster.hits(0), 15), "no flush failed")
            written = busy.writes
            require(poll(lambda: busy.writes > written + 1500, 15), "the node did not go on")
        cluster.kill([0], random.Random(seed_of_run()))
        cluster.start(0)
        answers = [outcome(shelf.ask("writes", limit=10)) for shelf in (quiet, busy)]
        replicas = len(cluster.lines("recovery_status="))
        set_aside = any(cluster.data(0).glob("set-aside/*-log"))
    figure = f"1 and {busy.writes} committed writes read: {answers}; {replicas} of 2 replicas came back; log set aside: {set_aside}"
    return answers[0] == 1 and answers[1] in (busy.writes, busy.writes + 1), figure


def with_a_bad_block(cluster, node, control):
    """Restarts the node with an unreadable block in its largest segment, or in the control with a flipped bit there. Returns a
    function that says whether the file has been replaced, which also ends the errors."""
    cluster.stop(node)
    segment = max(cluster.data(node).glob("pages/*/*.seg"), key=lambda path: path.stat().st_size)
    if control:
        with open(segment, "r+b") as file:
            file.seek(5000)
            byte = file.read(1)
            file.seek(5000)
            file.write(bytes([byte[0] ^ 1]))
    else:
        cluster.rule(node, [READ], f"{segment.parent.name}/{segment.name}", errno.EIO, ALWAYS, span=(4096, 8192))
    old = open(segment, "rb")
    cluster.start(node)

    def watch():
        with old, contextlib.suppress(FileNotFoundError):
            while os.path.samestat(segment.stat(), os.fstat(old.fileno())):
                time.sleep(0.002)
        cluster.rule(node)

    watcher = threading.Thread(target=watch, daemon=True)
    watcher.start()
    return lambda: not watcher.is_alive()


def stored_shelf(cluster):
    [shelf] = cluster.open_shelves(1)
    for first in range(0, 600, 50):
        require(shelf.put(first, 50, 0, 3000, limit=10), "a write was not answered")
    time.sleep(1)
    return shelf


@check
def disk_bad_sector_scrub(control):
    """P10: a follower's block gives EIO whenever it is read, which is how disks usually rot. The scrub gets there within seconds. The
    replica must then be rebuilt, or at least stop counting as healthy."""
    with FaultyCluster("--pending-mib", "1", journal=False) as cluster:
        stored_shelf(cluster)
        is_replaced = with_a_bad_block(cluster, 1, control)
        poll(is_replaced, 40)
        require(control or cluster.hits(1) or is_replaced(), "the scrub did not get there")
        if is_replaced():
            return True, "the replica was rebuilt"
        tolerates = cluster.status(0).get("tolerates")
        return tolerates < 2, f"{cluster.hits(1)} reads failed in 40 s, nothing was rebuilt, and the cluster tolerates {tolerates}"


@check
def disk_bad_sector_snapshot(control):
    """P14: the leader has such a block. Each other node in turn comes back with an empty disk, and must be rebuilt within 20 s."""
    with FaultyCluster("--pending-mib", "1", journal=False) as cluster:
        shelf = stored_shelf(cluster)
        with_a_bad_block(cluster, 0, control)
        for node in cluster.nodes[1:]:
            cluster.await_health()
            require(poll(lambda: cluster.where(shelf.path) == 0, 30), "the first node does not lead its shard")
            cluster.stop(node, signal.SIGKILL)
            shutil.rmtree(cluster.data(node))
            cluster.start(node)
            time.sleep(1)
            if not poll(lambda: all(cluster.status(each).get("tolerates") == 2 for each in cluster.nodes), 20):
                return False, f"20 s after n{node} lost its disk, the cluster tolerates {cluster.status(0).get('tolerates')}"
    return True, "all four were rebuilt"


@check
def disk_log_file_is_missing(control):
    """P9: after a reboot, one file from the middle of the only copy's log is gone, and with it a quiet shard's last write. The node may
    refuse to serve, but must not answer as if that write had never been made. The control keeps the file."""
    with FaultyCluster("--disk-mib", "512", "--pending-mib", "1", size=1, tolerate=0, cores=2, journal=False) as cluster:
        busy, quiet = on_two_shards(cluster)

        def write(count):
            require(all(busy.put(0, 1, 0, 100_000, limit=10) for _ in range(count)), "a write was not answered")

        require(quiet.touch(0, 1, limit=10), "a write was not answered")
        write(700)
        time.sleep(5.5)  # Purges are spaced, and one must have copied the first write.
        write(400)
        time.sleep(1)
        require(quiet.touch(0, 1, limit=10), "a write was not answered")
        holder = max((cluster.data(0) / "log").glob("*.raftlog"))
        write(100)
        cluster.kill([0])
        shutil.rmtree(cluster.folder / "witness0")
        if not control:
            holder.unlink()
        cluster.start(0)
        answer = outcome(quiet.ask("writes", limit=10))
    return answer == 2 or answer == "no outcome" and not control, f"2 committed writes read: {answer}"


def at_random(control, paths):
    """For a minute, a few calls of one kind fail at a time at the only copy. It must then serve, and survive a loss of power."""
    errors = {OPEN: errno.EMFILE, WRITE: errno.ENOSPC, ALLOCATE: errno.ENOSPC}
    names = {OPEN: "open", WRITE: "write", ALLOCATE: "fallocate", TRUNCATE: "ftruncate", SYNC: "flush", RENAME: "rename", UNLINK: "unlink"}

    def step(shelf):
        shelf.put(220 + shelf.draw.randrange(3), 1, 0, 300_000) if shelf.draw.random() < 0.15 else shelf.mixed_step()

    draw, hits, cuts, fault, last = random.Random(seed_of_run()), 0, 0, None, ""
    with FaultyCluster("--disk-mib", "128", "--pending-mib", "8", size=1, tolerate=0) as cluster:
        shelves = cluster.open_shelves(2)
        with load(shelves, step):
            deadline = time.monotonic() + 60
            while not fault and time.monotonic() < deadline:
                call, path = draw.choice([*names, WRITE, SYNC, SYNC]), draw.choice(paths)
                error, times = draw.choice([errors.get(call, errno.EIO), errno.EIO]), draw.choice([1, 1, 2, 5])
                # The shim can't see a node drop the system's cache, as it does for the log. So that is done for it.
                cluster.rule(0, [] if control else [call], path, error, times, draw.randrange(3), evicts="pages" not in paths)
                poll(lambda: cluster.hits(0), 1, step=0.01)
                time.sleep(0.3)
                if cluster.hits(0):
                    hits, last = hits + cluster.hits(0), f"; the last was {errno.errorcode[error]} from {names[call]} at {path}"
                cluster.rule(0)
                fault = complaint(cluster, shelves, 15)
                if not fault and draw.random() < 0.6:
                    cluster.kill([0], draw)
                    cluster.start(0)
                    fault, cuts = complaint(cluster, shelves, 15), cuts + 1
    return not fault, f"{hits} failed calls, {cuts} cuts{last}; {fault or 'nothing was lost'}"


@check
@marks.guard
def disk_errors_in_pages(control):
    return at_random(control, ["pages", ".seg", "manifest"])


@check
@marks.slow
def disk_errors_in_log(control):
    return at_random(control, ["/log", ".raftlog", ".rewrite"])
