"""Follow-ups that are still under way when a restore in place undoes their sending. With `apps/record_world.rs`."""

import json

import lab
import marks
from lab import check, poll, require
from support.record_world import FLAGS, run

REGION, BANK, PAYEE, COURIER = ("/room:a", "/room:a/room:x", "/room:a/room:y", "/room:a/room:z")
EVENTS, EACH = 4, 5000
COINS = EVENTS * EACH
# Each takes some milliseconds at the payee, so most are still in their queue when the region is deleted.
PAYMENT = ["send", PAYEE, "coin", [["add", 1], ["weigh", 1]]]


@check
@marks.open_bug("quiet-3")
def restore_in_place_delivers_letters_that_it_has_undone(control):
    """N465. Five nodes, none of which fails. A backup has a region in which `x` has 20,000 coins, and `y` none. A
    courier is then created there, takes them all, and sends them to `y` one by one. While most are under way the region
    is deleted, and restored in place. Nothing has crossed its border, so it must have 20,000 coins. In the control the
    courier is older than the backup."""
    with lab.CommandedCluster("record_world", 5, 2, FLAGS) as cluster:
        file, courier = cluster.folder / "region", ["create", "room", "z", []]
        rooms = [["create", "room", "x", [["add", COINS]]], ["create", "room", "y", [["load", 1, 1, 900_000]]]]
        run(cluster, "/", ["create", "room", "a", rooms + [courier] * control])
        require(cluster.command("backup", file, "--context", REGION)[0] == 0, "no backup")

        run(cluster, REGION, courier, ["at", "/room:x", [["drain"]], 0])
        for _ in range(EVENTS):
            cluster.do(COURIER, "run", {"id": "", "program": json.dumps([PAYMENT] * EACH)})
        run(cluster, "/", ["delete", "room", "a"])

        def restore():
            code, said = cluster.command("restore", file, "--context", REGION, "--in-place", limit=60)
            require(code == 0 or "on their way" in said or "unsettled" in said, f"the restore failed: {said}")
            return code == 0

        require(poll(restore, 60), "the restore stayed unsettled")
        # The rest of the queue is delivered quickly.
        run(cluster, PAYEE, ["load", 1, 1, 1])
        run(cluster, REGION, courier, ["at", "/room:z", [["send", PAYEE, "last", [["blind", 1]]]], 0])
        require(poll(lambda: run(cluster, PAYEE, ["get"], event="ask") == "1", 90), "the queue did not end")
        held = [int(run(cluster, path, ["sum"], event="ask")) for path in (BANK, PAYEE)]
    return held == [COINS, 0], f"of {COINS} coins `x` and `y` have {held}"
