"""Follow-ups that are under way when a restore brings another context to their address. With `apps/record_world.rs`."""

import json

import lab
import marks
from lab import check, poll, require
from support.record_world import FLAGS, LEAVE, NAMESAKE, NEW, OLD, open_world, run

COINS = 600
# Each takes some 15 ms at the receiver, so most are still in their queue at the restore.
PAYMENT = ["send", OLD, "coin", [["add", 1], *[["weigh", 1]] * 8]]


@check
@marks.open_bug("quiet-4")
def restored_context_takes_a_later_tenants_letters(control):
    """P91. Five nodes, none of which fails. After a backup of its region, `x` is deleted, and a second `x` is created.
    A room outside sends that one 600 coins. While they are under way it leaves the region, and they go after it. The
    region is then deleted, and restored in place with the first `x`, which must get none. In the control the region and
    a third `x` are created by an event."""
    with lab.CommandedCluster("record_world", 5, 2, FLAGS) as cluster:
        open_world(cluster)
        file = cluster.folder / "region"
        require(cluster.command("backup", file, "--context", "/room:a")[0] == 0, "no backup")
        run(cluster, "/room:a", ["delete", "room", "x"], ["create", "room", "x", [["load", 1, 1, 900_000]]])
        cluster.do("/room:c", "run", {"id": "", "program": json.dumps([PAYMENT] * COINS)})
        run(cluster, "/", LEAVE)
        run(cluster, "/", ["delete", "room", "a"])
        if control:
            run(cluster, "/", ["create", "room", "a", [NAMESAKE]])
        else:
            code, said = cluster.command("restore", file, "--context", "/room:a", "--in-place", limit=60)
            require(code == 0, f"the restore failed: {said}")
        require(int(run(cluster, NEW, ["sum"], event="ask")) < COINS, "all coins had arrived before the restore")
        run(cluster, "/room:c", ["send", OLD, "last", [["blind", 1]]])
        require(poll(lambda: run(cluster, OLD, ["get"], event="ask") == "1", 90), "the queue did not end")
        receiver, restored = (int(run(cluster, path, ["sum"], event="ask")) for path in (NEW, OLD))
    return (receiver, restored) == (
        COINS,
        0,
    ), f"of {COINS} coins the receiver has {receiver}, and its namesake {restored}"
