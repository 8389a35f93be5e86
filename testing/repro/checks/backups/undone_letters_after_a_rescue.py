"""A subtree that is restored in place from a rescue of its cluster's disks. With `apps/record_world.rs`."""

import time

import lab
import marks
from lab import check, poll, require
from support.backup_world import offline
from support.record_world import FLAGS, run

PAYER, HERO = "/room:a", "/room:b/hero:h"
PURSE = f"{HERO}/bag:p"


def coins(cluster, path):
    return int(run(cluster, path, ["sum"], event="ask"))


@check
@marks.open_bug("quiet-5")
def rescue_leaves_an_undone_letter_unmarked(control):
    """P93. Five nodes. A room with 7 coins is idle on a shard of its own for 10 s, and the root's shard is not. The
    nodes are stopped, their disks are rescued into a file, and they are started again. The room pays its coins to a
    purse that is missing, which leaves a dead letter. The room is deleted, and restored in place from that file, so it
    has its coins back. `dead-letters retry` must not pay them out again. In the control the file is a backup."""
    with lab.CommandedCluster("record_world", 5, 2, FLAGS) as cluster:
        file = cluster.folder / "world"
        run(cluster, "/", ["create", "room", "a", [["add", 7]]], ["create", "room", "b", []])
        run(cluster, "/", ["born", HERO, [], 0])
        root = cluster.where("/")
        cluster.pin("/loom.feed:notes", root)
        cluster.pin(PAYER, (root + 1) % 5)
        time.sleep(10)
        run(cluster, "/room:b", ["get"])
        if control:
            require(cluster.command("backup", file)[0] == 0, "no backup")
        cluster.stop_all()
        if not control:
            code, said = offline("rescue", file, *map(cluster.data, cluster.nodes))
            require(code == 0, f"the rescue is not whole: {said}")
        cluster.start_all()

        run(cluster, PAYER, ["drain"], ["send", PURSE, "payment", [["add", 7]]])

        def letters():
            return cluster.http(0, "/v1/dead-letters")[1].get("dead_letters")

        require(poll(letters, 10), "no dead letter")
        run(cluster, "/", ["delete", "room", "a"])
        code, said = cluster.command("restore", file, "--context", PAYER, "--in-place", limit=40)
        require(code == 0, f"the restore failed: {said}")
        marks = [mark for mark, is_set in poll(letters, 10)[0].items() if is_set is True]
        run(cluster, HERO, ["create", "bag", "p", []])
        cluster.command("dead-letters", "retry", "--from", PAYER, "--to-occupant")
        time.sleep(1)
        held = [coins(cluster, PAYER), coins(cluster, PURSE)]
    return (sum(held) == 7, f"the payer and the purse have {held} of 7 coins, and the letter had the marks {marks}")
