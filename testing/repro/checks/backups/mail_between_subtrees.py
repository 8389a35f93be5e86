"""Follow-ups between two subtrees of one backup, with `apps/record_world.rs`."""

import json
import threading
import time

import lab
import marks
from lab import check, require
from support.record_world import Unfounded

FLAGS = ["--disk-mib", "512", "--memory-mib", "512", "--no-balancing"]
ROOMS = ["/room:a", "/room:b"]
# Takes a coin from this room, and sends it to the other.
PAY = [["add", 2**64 - 1], ["send", ROOMS[1], "coin", [["add", 1]]]]


def run(cluster, to, *steps, event="run"):
    return cluster.do(to, event, {"id": "", "program": json.dumps(steps)})


def back_up_amid_payments(cluster, file):
    def pay():
        while not is_done.is_set():
            run(cluster, ROOMS[0], *PAY)

    is_done = threading.Event()
    payers = [threading.Thread(target=pay, daemon=True) for _ in range(8)]
    for payer in payers:
        payer.start()
    time.sleep(0.5)
    code, output = cluster.command("backup", file, "--force")
    is_done.set()
    for payer in payers:
        payer.join()
    require(code == 0, output)


def coins_after_restore(file, control):
    with Unfounded("record_world", 1, 0, FLAGS) as cluster:
        if not control:
            require(cluster.http(0, "/v1/init", {"tolerate": 0})[0] == 200, "init failed")
            cluster.await_health()
        for part in [["--tolerate", "0"]] if control else [["--context", room] for room in ROOMS]:
            code, output = cluster.command("restore", file, *part, limit=60)
            require(code == 0, output)
        time.sleep(1)
        letters = [
            letter
            for letter in cluster.http(0, "/v1/dead-letters?limit=1000")[1]["dead_letters"]
            if letter["event"] == "mail"
        ]
        if letters:
            ids = [letter["id"] for letter in letters]
            code, output = cluster.command("dead-letters", "retry", *ids, "--to-occupant")
            require(code == 0, output)
        time.sleep(2)
        return [int(run(cluster, room, ["sum"], event="ask")) for room in ROOMS], len(letters)


@check
@marks.slow
def record_subtrees_pay_twice(control):
    """One room pays another by follow-ups during a backup. Both are restored from that file, one after the other, and
    the dead letters are retried, as docs/recovery.md says. No coin may appear or vanish. In the control the file is
    restored whole."""

    def slow(cluster, _):
        return cluster.slow_disk("fdatasync", cluster.folder / "slow", 10)

    with lab.CommandedCluster("record_world", 3, 1, FLAGS, slow) as cluster:
        run(cluster, "/", ["create", "room", "a", []], ["create", "room", "b", []])
        for node, room in enumerate(ROOMS):
            cluster.pin(room, node + 1)
        (cluster.folder / "slow").touch()
        figures = []
        for n in range(5):
            back_up_amid_payments(cluster, cluster.folder / f"backup{n}")
        cluster.stop_all()
        for n in range(5):
            (paid, got), letters = coins_after_restore(cluster.folder / f"backup{n}", control)
            figures.append(f"{-paid} coins were paid and {got} arrived, after {letters} dead letters were retried")
            if paid + got:
                return False, f"backup {n + 1}: {figures[-1]}"
    return True, f"five backups; in the last, {figures[-1]}"
