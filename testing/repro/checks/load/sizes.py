"""Things that have no limit, or that keep within theirs, at sizes that a large game reaches."""

import http.client
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, is_ok, outcome, poll, require
from support.stress_world import World

MIB = 1 << 20


def longest_wait(world, path, work):
    """What `work` gives, and the longest that a call to `path` has waited meanwhile."""
    longest = 0
    with ThreadPoolExecutor() as pool:
        working = pool.submit(work)
        while not working.done():
            began = time.monotonic()
            world.call(path, "bump", limit=60, timeout=30)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.05)
    return working.result(), longest


@check
@marks.slow
def stress_held_outputs_stop_shard(control):
    """A room emits 280 MiB of outputs, of 16 KiB each, while a long event of its owner holds them back. When that event
    has ended, another context of the room's shard must be served, at the latest once all nodes have restarted.

    The control emits 100 MiB.
    """
    with World(3, 1, flags=["--no-balancing"], memory_mib=3072, disk_mib=1400) as world:
        top, other = world.make("top"), world.make("other")
        room, clerk = world.make("room", top), world.make("clerk", top)
        for path, node in (top, 0), (room, 1), (other, 1), (clerk, 2):
            require(world.move(path, node)[0] == 200, f"{path} did not move")

        def survey(questions):
            args = {"room": "room", "clerk": "clerk", "questions": questions, "bytes": 30 * MIB}
            return world.do(top, "survey", args, timeout=30, limit=150)

        with ThreadPoolExecutor() as pool:
            long_event = pool.submit(survey, 1000)
            time.sleep(1)
            survey(0)
            for number in range(100 if control else 280):
                world.do(room, "say", {"first": number * 64, "count": 64, "bytes": 16384}, node=1)
            require(not long_event.done(), "the long event ended before all was emitted")
            long_event.result()
        time.sleep(1)
        if is_ok(world.call(other, "bump", limit=30)):
            return True, "the shard serves"
        status = world.status(0)
        world.stop_all(signal.SIGKILL)
        world.start_all()
        time.sleep(10)
        reply = world.call(other, "bump", limit=30)
        figure = f"no outcome for 30 s, while `ready` was {status.get('ready')}"
        return False, f"{figure}; after a restart of all nodes: {outcome(reply)}"


@check
@marks.slow
def stress_held_outputs_after_outage(control):
    """The same, but the outputs have 1 KiB, and are held back because the owner's shard is down. No node of the room's
    shard fails. It must serve once the others are back. The control emits 100 MiB.
    """
    with World(5, 1, flags=["--no-balancing"], memory_mib=3072, disk_mib=1400) as world:
        copies = {int(it["leader"][1:]): {int(name[1:]) for name in it["copies"]} for it in world.status(0)["shards"]}
        pairs = [(a, b) for a in copies for b in copies if a not in copies[b] and len(copies[a] - copies[b]) >= 2]
        require(pairs, f"no two shards are far enough apart: {copies}")
        owners_node, rooms_node = pairs[0]
        top, other = world.make("top"), world.make("other")
        room, clerk = world.make("room", top), world.make("clerk", top)
        for path, node in (top, owners_node), (room, rooms_node), (other, rooms_node), (clerk, rooms_node):
            require(world.move(path, node)[0] == 200, f"{path} did not move")
        world.do(room, "bump", node=rooms_node)

        args = {"room": "room", "clerk": "clerk", "bytes": 30 * MIB}
        down = copies[owners_node] - copies[rooms_node]
        with ThreadPoolExecutor() as pool:
            pool.submit(world.call, top, "survey", args | {"questions": 200}, node=owners_node, timeout=3, limit=3)
            time.sleep(0.5)
            world.do(top, "survey", args | {"questions": 0})
            for node in down:
                world.stop(node, signal.SIGKILL)
        for number in range(100 if control else 280):
            world.do(room, "say", {"first": number * 1024, "count": 1024, "bytes": 1024}, node=rooms_node)
        for node in down:
            world.start(node)
        time.sleep(10)
        reply = world.call(other, "bump", node=rooms_node, limit=30)
        return is_ok(reply), f"10 s after the outage, another context of the room's shard gives: {outcome(reply)}"


def place_apart(world, owner, count):
    """Creates idle children that are placed `Apart`, no faster than they spread."""

    def elsewhere():
        counts = [node["contexts"] for node in world.status(0).get("nodes", [])]
        return sum(counts) - max(counts, default=0)

    for first in range(0, count, 500):
        world.do(owner, "make_fars", {"first": first, "count": 500})
        poll(lambda first=first: elsewhere() > 0.8 * first - 1500, 5)
    require(poll(lambda: elsewhere() > 0.75 * count, 30), "the children did not spread")
    time.sleep(3)


@check
@marks.slow
def stress_backup_of_many_apart(control):
    """An idle world of 40,000 empty contexts that are placed `Apart` can be backed up. The control has 2,000."""
    with World(disk_mib=256) as world:
        place_apart(world, world.make("lobby"), 2000 if control else 40_000)
        succeeded, said, seconds = world.loom("backup", world.folder / "world.backup", limit=150)
        return succeeded, f"after {seconds:.0f} s: {said.replace(str(world.folder), '')}"


@check
@marks.timed
def stress_move_of_owner_of_many_apart(control):
    """Moving the owner of 40,000 idle contexts that are placed `Apart` succeeds, and keeps no other context waiting for
    2 s.

    The control has 2,000.
    """
    with World(disk_mib=256) as world:
        lobby, other = world.make("lobby"), world.make("other")
        place_apart(world, lobby, 2000 if control else 40_000)
        to = (world.where(lobby) + 1) % len(world.nodes)
        answer, wait = longest_wait(world, other, lambda: world.move(lobby, to))
        return wait < 2 and answer[0] == 200, f"another context waited {wait:.1f} s; the move gave {answer}"


@check
@marks.timed
def stress_many_findable_namesakes(control):
    """12,000 players each get a findable bag, and all bags are called `main`. The index must have them within 15 s.

    In the control each bag has a name of its own.
    """
    count = 12_000
    with World() as world:
        town = world.make("town")
        for first in range(0, count, 100):
            args = {"first": first, "count": 100, "with_bags": True, "bag": None if control else "main"}
            world.do(town, "make_many", args)
        began = time.monotonic()

        def listed(name):
            return len(world.do("/", "loom.find", {"kind": "bag", "name": name})["paths"])

        def is_whole():
            return all(listed(str(n)) for n in range(99, count, 100)) if control else listed("main") == count

        poll(is_whole, 150, 1)
        seconds, cpu = time.monotonic() - began, max(map(world.cpu_seconds, world.nodes))
        return seconds < 15, f"listed after {seconds:.0f} s; the busiest node has used {cpu:.0f} s of its core"


@check
@marks.timed
def stress_retry_of_large_tasks(control):
    """`loom tasks retry --from /` retries 1,000 parked tasks of one context, of 70 KB each. In the control they have 7
    KB."""
    with World(1, 0, disk_mib=1024) as world:
        shop = world.make("shop")
        (world.folder / "park").touch()
        for _ in range(10):
            world.do(shop, "start", {"count": 100, "bytes": 7000 if control else 70_000, "result_bytes": 1})
        require(poll(lambda: world.status(0).get("parked_tasks") == 1000, 30), "the tasks were not parked")
        (world.folder / "park").unlink()
        _, said, _ = world.loom("tasks", "retry", "--from", "/")
        poll(lambda: world.do(shop, "got") == 1000, 10)
        finished = world.do(shop, "got")
        return finished == 1000, f"{finished} of 1,000 finished; the command said: {said}"


@check
@marks.slow
def stress_removed_rules_count(control):
    """4,096 paths have been pinned, and each rule was removed again. A new rule is then accepted, at the latest once
    all nodes have restarted. The control pins 4,000.
    """
    with World(disk_mib=128) as world:

        def pin_and_remove(numbers):
            connection = http.client.HTTPSConnection(*world.address(0), context=world.tls, timeout=20)
            for number in numbers:
                for rule in {"place": "pin", "node": "n1"}, {"place": "default", "version": 2**64 - 1}:
                    body = json.dumps({"target": f"/n:match{number}", **rule})
                    connection.request("POST", "/v1/rules", body, {"Authorization": f"Bearer {world.operator}"})
                    answer = connection.getresponse()
                    require(answer.status == 200, f"a rule was refused: {answer.read()}")
            connection.close()

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(pin_and_remove, [range(first, 4000 if control else 4096, 16) for first in range(16)]))
        world.stop_all()
        world.start_all()
        world.await_health()
        rules = world.http(0, "/v1/rules")[1]["rules"]
        code, answer = world.http(0, "/v1/rules", {"target": "far", "place": "with_owner"})
        return code == 200, f"with {len(rules)} rules, a new one gets {code} {answer}"


@check
def stress_inspect_ends_nodes(control):
    """`loom inspect` of a map of 800 chunks of 256 by 256 tiles, which is 50 MiB of state, restarts no node.

    The control has 20 chunks.
    """
    with World(disk_mib=1024) as world:
        land = world.make("land")
        for first in range(0, 20 if control else 800, 20):
            world.do(land, "pave", {"first": first, "count": 20, "tiles": 65536})
        succeeded, said, seconds = world.loom("inspect", land, "--json")
        time.sleep(3)
        restarts = [world.log(node).count("the node restarts itself") for node in world.nodes]
        is_unharmed = not any(restarts) and all(map(world.is_running, world.nodes))
        ending = "it succeeded" if succeeded else said[:160]
        return is_unharmed, f"restarts of each node: {restarts}; after {seconds:.0f} s {ending}"


@check
def stress_full_context_stops_timer(control):
    """A context's state is at `STATE_BYTES` for 15 s, so its tick of 20 ms fails. Then it is emptied. The tick must go
    on, and be told of the periods that failed. In the control the context is full for 2 s.
    """
    with World(1, 0, disk_mib=2048) as world:
        farm, first = world.make("farm"), 0
        for size in MIB, 1 << 15, 1 << 10, 16:
            while is_ok(reply := world.call(farm, "fill", {"first": first, "count": 1, "width": 1, "bytes": size})):
                first += 1
                if first == 120:
                    world.do(farm, "start_ticking")
                    began = time.monotonic()
            require("STATE_BYTES" in str(reply), f"the context was not filled: {reply}")
        time.sleep(2 if control else 15)
        world.do(farm, "empty")
        due = int((time.monotonic() - began) * 50)
        before = world.do(farm, "got")
        poll(lambda: world.do(farm, "got") >= due, 40)
        after, waits = world.do(farm, "got"), world.http(0, "/v1/waits")[1]["waits"]
        return (
            after >= due,
            f"{due} periods were due at the emptying; {before} were counted then, and {after} later; waits: {waits}",
        )


@check
def stress_deletion_ends_node(control):
    """An owner deletes a child that has 550,000 empty children, which are not in memory. The event must commit, or be
    rejected for a limit that it names, and no node may restart. The control has 50,000 children.

    It depends on the processor's speed.
    """
    with World(1, 0, memory_mib=2048, disk_mib=4096) as world:
        season = world.make("season")
        for first in range(0, 50_000 if control else 550_000, 25_000):
            world.do(season, "make_many", {"first": first, "count": 25_000, "with_bags": False, "bag": None})
        world.restart_one_by_one()
        reply = world.call("/", "delete", {"name": "season"}, timeout=40, limit=80)
        restarts = world.log(0).count("the node restarts itself")
        return (
            restarts == 0 and reply is not None,
            f"{restarts} restarts; {(reply or {}).get('rejected') or outcome(reply)}",
        )
