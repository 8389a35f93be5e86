"""Follow-ups to a context whose shard hears late that its creation has committed. With `apps/record_world.rs`."""

import itertools
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import lab
import marks
from lab import check, is_ok, poll, require
from support.record_world import FLAGS, run

WINDOW_S = 6


def make_forgetful(cluster):
    """Any shard is so once it has forgotten a deleted context. That takes two minutes, and a restore does it at
    once."""
    run(cluster, "/", ["create", "room", "old", []])
    file = cluster.folder / "backup"
    require(cluster.command("backup", file, "--context", "/room:old")[0] == 0, "no backup")
    run(cluster, "/", ["delete", "room", "old"])
    code, text = cluster.command("restore", file, "--context", "/room:old", "--yes")
    require(code == 0, f"the restore failed: {text}")


def found_rooms_through_a_blackout(cluster, outage_s):
    """Whether each new room has its coin, and a figure."""
    run(cluster, "/", ["create", "room", "b", []])
    cluster.pin("/room:b", (cluster.where("/") + 1) % 5)
    numbers, is_over = itertools.count(), threading.Event()

    def found_rooms(node):
        while not is_over.is_set():
            name = f"r{next(numbers)}"
            steps = [["create", "room", name, []], ["send", f"/room:b/room:{name}", name, [["add", 1]]]]
            args = {"id": "", "program": json.dumps([["at", "/room:b", steps, 0]])}
            cluster.call("/", "run", args, node=node, limit=3)

    with ThreadPoolExecutor(20) as pool:
        clients = [pool.submit(found_rooms, node) for node in range(20)]
        time.sleep(2)
        is_over.set()
        for process in cluster.processes.values():
            process.send_signal(signal.SIGKILL)
        cluster.stop_all(signal.SIGKILL)
        time.sleep(outage_s)
        cluster.start_all()
        [client.result() for client in clients]

    def rooms():
        reply = cluster.call("/room:b", "ask", {"id": "", "program": '[["each","room",[["path"],["sum"]]]]'})
        require(is_ok(reply), f"the rooms can't be read: {reply}")
        return [room.split()[1:3] for room in reply["ok"][1:-1].split(",")]

    rooms()
    time.sleep(2)
    poll(lambda: all(coins == "1" for _, coins in rooms()), 8, 0.5)
    all_rooms = rooms()
    unpaid = [path for path, coins in all_rooms if coins != "1"]
    return (not unpaid, f"{len(unpaid)} of {len(all_rooms)} new rooms never got their coin: {unpaid[:2]}")


def slow_flushes(cluster, _):
    return cluster.slow_disk("fdatasync,fsync", cluster.folder / "slow", 30)


@check
@marks.open_bug("quiet-2")
def late_arrival_rejects_the_letter_of_its_own_creation(control):
    """P91. Five nodes tolerate two losses, and their flushes take 30 ms. Twenty clients call an event of the root that
    creates a room on another shard, and sends that room a coin. All nodes are killed, and are started again after more
    than a retry window. No room is ever deleted or changes owner, so each that exists must get its coin. In the
    control the nodes are started again at once."""
    with lab.CommandedCluster("record_world", 5, 2, [*FLAGS, "--retry-window", str(WINDOW_S)], slow_flushes) as cluster:
        make_forgetful(cluster)
        (cluster.folder / "slow").touch()
        return found_rooms_through_a_blackout(cluster, 0 if control else WINDOW_S + 1)
