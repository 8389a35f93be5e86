"""Machines that come and go where disks matter, the advice to shrink, and drains and foundings that meet an absence."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lab
import marks
from lab import check, poll, require

SHELF = "/shelf:big"
SLOTS = 5


def shelves(size, disk_mib):
    return lab.CommandedCluster("disk_store", size, 2, ["--disk-mib", str(disk_mib), "--memory-mib", "256"])


def status(cluster):
    return poll(lambda: cluster.status(min(cluster.processes)), 20) or {}


def percent_full(cluster):
    """By the names of the nodes that are up."""
    up = [node for node in status(cluster)["nodes"] if node["state"] == "up" and node["disk_bytes"]]
    return {node["name"]: 100 * node["stored_bytes"] // node["disk_bytes"] for node in up}


def fill_a_shelf(cluster, megabytes, place="default"):
    """Gives the node that has it, which is not the root's. Its bins have 1 MB each, which is stored in 0.72 MiB."""
    home = max(set(cluster.nodes) - {cluster.where("/")})
    cluster.do("/", "open", {"shelf": "big"})
    cluster.pin(SHELF, home)
    for n in range(megabytes * SLOTS):
        piece = {"first": n // SLOTS, "bins": 1, "slot": n % SLOTS, "seed": 1 + n, "bytes": 1_000_000 // SLOTS}
        cluster.do(SHELF, "put", piece, node=home)

    def is_counted():
        return max(node["stored_bytes"] for node in status(cluster)["nodes"]) > megabytes * 700_000

    require(poll(is_counted, 60, 0.5), "`status` does not show what was stored")
    require(cluster.set_rule(0, {"target": SHELF, "place": place})[0] == 200, "the pin was not withdrawn")
    return home


def destroy(cluster, node):
    others = [other for other in cluster.processes if other != node]
    code, text = cluster.command("drain", f"n{node}", nodes=others, limit=100)
    require(code == 0, f"the drain failed: {text}")
    cluster.stop(node, signal.SIGKILL)


def written_mb(cluster):
    def of(process):
        with open(f"/proc/{process.pid}/io") as file:
            return next(int(line.split()[1]) for line in file if line.startswith("wchar"))

    return sum(map(of, cluster.processes.values())) // 1_000_000


@check
@marks.slow
@marks.open_bug("shrink-2")
def a_shard_with_nearly_half_a_disk_retires(control):
    """N353, N365. One of six idle nodes has a subtree of 1 MB contexts that fills 43% of a disk, so the disks are half
    free, as the manual asks. That node is drained and destroyed. Its shard must retire, which takes 20 s. In the
    control it fills 10%."""
    with shelves(6, 256) as cluster:
        home = fill_a_shelf(cluster, 30 if control else 125)
        destroy(cluster, home)
        full, written = max(percent_full(cluster).values()), written_mb(cluster)
        has_retired = poll(lambda: len(status(cluster)["shards"]) == 5, 100, 0.5)
        retiring = sum(shard["retiring"] for shard in status(cluster)["shards"])
        figure = (
            f"disks {full}% full before and {max(percent_full(cluster).values())}% "
            f"after, {retiring} shards still retiring"
        )
        return bool(has_retired), f"{figure}, {written_mb(cluster) - written} MB written and sent by idle nodes"


@check
@marks.slow
@marks.open_bug("shrink-1")
def new_machines_relieve_the_disks_of_a_shard_whose_node_was_lost(control):
    """N360. Five disks are 80% full of one subtree of 1 MB contexts. The subtree's node dies, and is declared lost.
    Twenty seconds later it is back, and five empty machines join. Every disk must come under 65%. In the control no
    node dies."""
    with shelves(5, 128) as cluster:
        home = fill_a_shelf(cluster, 116)
        before = percent_full(cluster)
        if not control:
            cluster.stop(home, signal.SIGKILL)
            others = list(cluster.processes)
            is_lost = poll(lambda: cluster.command("lost", f"n{home}", "--yes", nodes=others)[0] == 0, 20)
            require(is_lost, "the node was not declared lost")
            time.sleep(20)
            cluster.start(home)
        for node in range(5, 10):
            cluster.settings[node] = {}
            cluster.start(node)
        require(poll(lambda: len(percent_full(cluster)) == 10, 30), "the new machines did not join")
        is_relieved = poll(lambda: max(percent_full(cluster).values()) <= 65, 100, 0.5)
        retiring = sum(shard["retiring"] for shard in status(cluster)["shards"])
        return bool(
            is_relieved
        ), f"percent full: {before}, and then {percent_full(cluster)}. {retiring} shards are retiring"


@check
@marks.slow
@marks.open_bug("shrink-4")
def a_machine_with_a_smaller_disk_is_put_to_use(control):
    """N352, N357. A node dies whose shard has 68 MiB, in a subtree that is kept apart. 13 s later a machine with room
    for 78 MiB joins. It must come to lead a shard, so that a small context can be moved there. In the control its disk
    is like the others'."""
    with shelves(6, 512) as cluster:
        home = fill_a_shelf(cluster, 95, "apart")
        cluster.do("/", "open", {"shelf": "small"})
        cluster.stop(home, signal.SIGKILL)
        time.sleep(13)
        cluster.settings[6] = {}
        cluster.flags = cluster.flags if control else ["--disk-mib", "96", "--memory-mib", "256"]
        cluster.start(6)

        def newcomer():
            return next((node for node in status(cluster)["nodes"] if node["name"] == "n6"), {})

        poll(lambda: newcomer().get("leads"), 40, 0.5)
        code, answer = cluster.http(0, "/v1/move", {"context": "/shelf:small", "node": "n6"}, timeout=30)
        at_home = sum(shard["preferred_leader"] == "n6" for shard in status(cluster)["shards"])
        figure = (
            f"n6 is home to {at_home} shards and leads {newcomer()['leads']}, unfit nodes: {status(cluster)['unfit']}"
        )
        return code == 200, f"{figure}. A move there got {code} {answer}"


@check
def five_machines_are_not_advised_to_shrink(control):
    """N355. Five idle machines have all five replicas of every shard. One has one core, and four have two. `status`
    must not say `could_shrink`. If it does, a node is drained and stopped, as an autoscaler would. In the control all
    have two cores."""
    cluster = shelves(5, 512)
    for node in cluster.nodes:
        cluster.settings[node]["cores"] = 1 if node == 4 and not control else 2
    with cluster:
        if not poll(lambda: status(cluster)["capacity"]["advice"] == "could_shrink", 8):
            return True, f"the advice is {status(cluster)['capacity']['advice']}"
        destroy(cluster, 4)
        time.sleep(3)
        after = status(cluster)
        return False, f"`could_shrink` was followed: tolerates {after['tolerates']}, and {after['capacity']['advice']}"


@check
@marks.timed
@marks.open_bug("shrink-5")
def a_node_is_drained_while_another_is_away(control):
    """N352, N362. One of seven idle nodes is stopped after `loom away`. A node that shares shards with it is then
    drained. Each shard has a quorum without both, and free machines are there, so the drain must succeed. It is tried
    three times. In the control no node is away."""
    with shelves(7, 512) as cluster:
        copies = status(cluster)["shards"][0]["copies"]
        away, drained = (int(name[1:]) for name in copies[-2:])
        asked = [node for node in cluster.nodes if node not in (away, drained)]
        if not control:
            require(cluster.command("away", f"n{away}", "--for", "10m", nodes=asked)[0] == 0, "it was not announced")
            cluster.stop(away)
            time.sleep(3)
        for _ in range(3):
            code, text = cluster.command("drain", f"n{drained}", nodes=asked, limit=60)
            if code == 0:
                break
        return code == 0, text.splitlines()[0]


@check
@marks.timed
@marks.open_bug("shrink-6")
def a_machine_that_dies_while_founding_leaves_nothing(control):
    """N353, N365. A seventh machine, whose flushes take 0.4 s, is killed while `status` shows its shard as `founding`.
    15 s later it has no replica, so `loom forget` must take it. One of the shard's other members is then drained and
    stopped, and must be forgotten too. In the control the machine is killed once its shard serves."""

    def variables(cluster, node):
        return cluster.slow_disk("fdatasync,fsync", cluster.folder / "slow", 400) if node == 6 else {}

    flags = ["--disk-mib", "512", "--memory-mib", "256"]
    with lab.CommandedCluster("disk_store", 6, 2, flags, variables) as cluster:

        def new_shard():
            own = (it for it in cluster.status(0).get("shards", []) if it["preferred_leader"] == "n6")
            return next((it for it in own if (it["state"] == "founding") != control), None)

        def forget(node):
            return poll(lambda: cluster.command("forget", f"n{node}", nodes=[0])[0] == 0, 25, 1)

        (cluster.folder / "slow").touch()
        cluster.settings[6] = {}
        cluster.start(6)
        shard = poll(new_shard, 40, 0.005)
        require(shard, "n6 has founded no shard")
        cluster.stop(6, signal.SIGKILL)
        time.sleep(15)
        member = max(int(name[1:]) for name in shard["copies"] if name != "n6")
        is_founder_forgotten = bool(forget(6))
        destroy(cluster, member)
        is_member_forgotten = bool(forget(member))
        copies = {node["name"]: node["copies"] for node in status(cluster)["nodes"] if node["state"] == "down"}
        return (
            is_founder_forgotten and is_member_forgotten,
            f"nodes that stay listed as down, with their copies: {copies}",
        )


@check
@marks.timed
@marks.open_bug("shrink-7")
def a_new_machine_gets_only_the_replicas_that_fit(control):
    """N357, N358. Five idle nodes of two cores have ten shards of 15 MiB. A machine with four cores and room for 78 MiB
    joins. For 20 s its disk must stay under 65% and must not be called full, and `tolerates` must not be under 2 for
    over 3 s in all. In the control its disk is like the others'."""
    cluster = shelves(5, 1024)
    for node in cluster.nodes:
        cluster.settings[node]["cores"] = 2
    with cluster:

        def fill(shelf):
            for n in range(22 * SLOTS):
                piece = {"first": n // SLOTS, "bins": 1, "slot": n % SLOTS, "seed": 1 + n, "bytes": 1_000_000 // SLOTS}
                cluster.do(shelf, "put", piece)

        require(cluster.set_rule(0, {"target": "shelf", "place": "apart"})[0] == 200, "the rule was refused")
        time.sleep(1)
        paths = [f"/shelf:s{n}" for n in range(10)]
        for path in paths:
            cluster.do("/", "open", {"shelf": path.partition(":")[2]})
            time.sleep(0.3)
        with ThreadPoolExecutor(len(paths)) as pool:
            list(pool.map(fill, paths))
        for path in paths:
            cluster.set_rule(0, {"target": path, "place": "pin", "node": f"n{cluster.where(path)}"})
        is_counted = poll(lambda: min(node["stored_bytes"] for node in status(cluster)["nodes"]) > 150e6, 60, 0.5)
        require(is_counted, "`status` does not show what was stored")
        cluster.await_health()
        cluster.flags = cluster.flags if control else ["--disk-mib", "96", "--memory-mib", "256"]
        cluster.settings[5] = {"cores": 4}
        cluster.start(5)
        fullest, was_full, low_for, last = 0, False, 0, time.monotonic()
        end = last + 20
        while last < end:
            time.sleep(0.1)
            shown, now = status(cluster), time.monotonic()
            fullest = max(fullest, percent_full(cluster).get("n5", 0))
            was_full |= any(it["why"] == "disk_full" for it in shown["unfit"])
            low_for, last = low_for + (now - last) * (shown["tolerates"] < 2), now
        figure = (
            f"n5 was {fullest}% full{', and unfit for that' * was_full}. `tolerates` was under 2 for {low_for:.0f} s"
        )
        return fullest <= 65 and not was_full and low_for <= 3, figure
