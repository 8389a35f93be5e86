"""How long a node that knows no route takes to find contexts, after many moves and retirements."""

import itertools
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, is_ok, now_ms, poll, require
from seeds import seed_of_run
from support.features_world import World


@check
@marks.slow
def every_context_is_found_after_retirements(control):
    """K285, P49. Three nodes restart with four cores and with one, three times, so nine shards retire each time. In
    between, nested contexts move at random. After each restart every context is called at every node, and must answer
    within 10 s. In the control the nodes keep their cores."""
    draw, waits, moves, retired = random.Random(seed_of_run()), [], 0, 0
    with World("careless_hosts", 3, 1, ["--disk-mib", "2048", "--no-balancing"]) as cluster:
        guests = [f"/room:r{room}/guest:g{guest}" for room in range(4) for guest in range(4)]
        for room in range(4):
            for guest in range(4):
                cluster.do("/", "admit", {"room": f"r{room}", "guest": f"g{guest}"})

        def shards():
            return len(cluster.status(0).get("shards", []))

        def visit(nodes):
            for node in nodes:
                for guest in draw.sample(guests, len(guests)):
                    began = time.monotonic()
                    require(is_ok(cluster.call(guest, "earn", {"coins": 1}, node=node)), f"{guest} was not found")
                    waits.append(time.monotonic() - began)

        def move(count):
            paths = guests + [f"/room:r{room}" for room in range(4)] * 4
            wishes = ({"context": draw.choice(paths), "node": f"n{draw.randrange(3)}"} for _ in range(count))
            return sum(cluster.http(draw.randrange(3), "/v1/move", it)[0] == 200 for it in wishes)

        for cores in (4, 1) * 3:
            most = shards()
            for node in cluster.nodes:
                cluster.settings[node]["cores"] = 1 if control else cores
                cluster.stop(node)
                cluster.start(node)
                cluster.await_health()
                visit([node])
                moves += move(15)
            wanted = 3 * cluster.settings[0]["cores"]
            poll(lambda wanted=wanted: visit([draw.randrange(3)]) or shards() == wanted, 30)
            retired += max(0, most - shards())
            moves += move(60)
            visit(cluster.nodes)
    return max(
        waits
    ) < 10, f"{moves} moves, {retired} shards retired, {len(waits)} calls, the longest {max(waits):.2f} s"


def scatter(cluster, draw, rooms, guests, count):
    paths = guests + rooms * 2
    for _ in range(count):
        cluster.http(0, "/v1/move", {"context": draw.choice(paths), "node": f"n{draw.choice(cluster.nodes)}"})


def retire(cluster, draw, control):
    """Moves nested contexts about, and restarts the nodes with one core in place of three. Gives the guests."""
    rooms = [f"/room:r{room}" for room in range(24)]
    guests = [f"{room}/guest:g{guest}" for room in rooms for guest in range(10)]
    for guest in guests:
        cluster.do("/", "admit", dict(part.split(":") for part in guest[1:].split("/")))
    for turn, cores in enumerate((1 if control else 3, 1)):
        for node in cluster.nodes:
            cluster.settings[node]["cores"] = cores
            cluster.stop(node)
            cluster.start(node)
            cluster.await_health()
        if turn == 0:
            poll(lambda cores=cores: len(cluster.status(0).get("shards", [])) == cores * len(cluster.nodes), 30)
            scatter(cluster, draw, rooms, guests, 1200)
    require(poll(lambda: len(cluster.status(0).get("shards", [])) == len(cluster.nodes), 90), "no shards retired")
    return guests


@check
@marks.slow
@marks.open_bug("lead-10")
def healthy_shards_serve_without_the_root_after_retirements(control):
    """P40. Rooms and their guests move at random among 18 shards of six nodes. Twelve of those retire, since the nodes
    restart with fewer cores. One node restarts again, and so knows no routes. The root shard then loses two of its
    three replicas. Every guest whose own shard and whose room's have a quorum must answer at every node. In the control
    no shard has retired."""
    draw = random.Random(seed_of_run())
    with World("careless_hosts", 6, 1, ["--disk-mib", "2048", "--no-balancing"], memory_mib=512) as cluster:
        guests = retire(cluster, draw, control)
        time.sleep(3)

        def place(path):
            return cluster.http(0, f"/v1/where?context={path}")[1]

        root = place("/")
        groups = [{int(name[1:]) for name in it["copies"]} for it in cluster.status(0)["shards"]]
        pairs = map(set, itertools.combinations((int(it[1:]) for it in root["copies"]), 2))
        dead = min(pairs, key=lambda pair: sum(pair <= it for it in groups))
        alive = [node for node in cluster.nodes if node not in dead]
        shards = {guest: [place(it)["shard"] for it in (guest, guest.rpartition("/")[0])] for guest in guests}
        cluster.stop(alive[0])
        cluster.start(alive[0])
        cluster.await_health()
        for node in dead:
            cluster.stop(node, signal.SIGKILL)
        time.sleep(5)
        listed = cluster.status(alive[1])["shards"]
        led = {it["id"] for it in listed if sum(int(name[1:]) in dead for name in it["copies"]) < 2}
        healthy = [guest for guest in guests if led.issuperset(shards[guest])]
        require(healthy and root["shard"] not in led, "no context is on a healthy shard, or the root is")

        def answers(node, guest):
            call = {
                "client": os.urandom(8).hex(),
                "seq": 1,
                "at": now_ms(),
                "to": guest,
                "event": "earn",
                "args": {"coins": 1},
            }
            return poll(lambda: is_ok(cluster.http(node, "/v1/call", call, cluster.server, 4)[1]), 10)

        with ThreadPoolExecutor(32) as pool:
            tried = [(node, guest) for node in alive for guest in healthy]
            silent = [
                it
                for it, is_answered in zip(tried, pool.map(lambda it: answers(*it), tried), strict=True)
                if not is_answered
            ]
    figure = f"{len(silent)} of {len(tried)} calls had no answer in 10 s"
    return (
        not silent,
        f"{figure}, at the nodes {sorted({it[0] for it in silent})} to {sorted({it[1] for it in silent})}",
    )


@check
@marks.slow
def idle_cluster_settles_after_retirements(control):
    """Six shards of three nodes have retired, with the balancer on. Within two minutes the idle cluster must go for
    30 s without a move. In the control no shard has retired."""
    with World("careless_hosts", 3, 1, ["--disk-mib", "2048"], memory_mib=512) as cluster:
        retire(cluster, random.Random(seed_of_run()), control)
        began = now_ms()

        def moves():
            return [it for it in cluster.http(0, "/v1/moves?all=true")[1]["moves"] if it["at"] > began]

        is_settled = poll(lambda: now_ms() - max([began] + [it["at"] for it in moves()]) > 30_000, 120, 1)
        made = moves()
    return bool(is_settled), f"{len(made)} moves after the retirements, the last of them {made[-3:]}"
