"""P1 and P67 while large pages are thinned, moved pages are erased and held outputs are released, all amid crashes. The
controls have no crashes. THIN_SECONDS sets how long the soaks run."""

import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import Cluster, Socket, check, is_ok, now_ms, outcome, poll, require
from support.faulty_disks import Shelf
from support.large_contexts import mib
from support.store_load import MIXES, lines, play_stores
from support.stress_world import World

SECONDS = int(os.environ.get("THIN_SECONDS", 60))


def crash(cluster, nodes):
    for node in nodes:
        require(cluster.is_running(node), f"n{node} has ended: {cluster.log(node)[-600:]}")
        cluster.processes[node].kill()
    for node in nodes:
        cluster.processes[node].wait()
        cluster.start(node)


@check
@marks.slow
def thin_removals_and_clears(control):
    """`store_soak` with a few contexts that each take many segments of a small disk, and are renewed all the time."""
    MIXES["wide"] = dict(ops=3, cells=1, keys=1500, bytes=60_000, deletes=0, clears=3, verifies=10, burst=300)
    MIXES["deep"] = dict(ops=3, cells=2, keys=150, bytes=400_000, deletes=1, clears=10, verifies=10, burst=50)
    flags = "--memory-mib 512 --disk-mib 128 --resident-mib 2 --erase-within 32"
    settings = dict(NODES=3, MIX="wide deep wide deep", FAULTS="kill all all term move", FLAGS=flags, SECONDS=SECONDS)
    for name, value in settings.items():
        os.environ.setdefault(f"STORE_{name}", str(value))
    return play_stores(control)


@check
@marks.slow
def thin_crowded_disks(control):
    """Three contexts grow until they take half of each disk, and most of their entries are then emptied, again and
    again. After each crash every entry is compared with the client's own record."""
    flags = ["--disk-mib", "128", "--memory-mib", "1024", "--no-balancing", "--erase-within", "32"]
    slots = [(number, slot) for number in range(3) for slot in range(int(os.environ.get("THIN_SLOTS", 220)))]
    with Cluster("disk_store", 3, 1, flags) as cluster:
        cluster.do("/", "open", {"shelf": "s0"})
        shelf, sizes, deadline = Shelf(cluster, 0), [], time.monotonic() + SECONDS
        while time.monotonic() < deadline and not shelf.wrong:
            length, count = (40, len(slots) // 3) if len(sizes) % 3 else (100_000, len(slots))
            for number, slot in random.sample(slots, count):
                if not shelf.put(number, 1, slot, length, limit=60):
                    return False, f"a write of {length} bytes waits, at {mib(cluster, 'pages')} MiB after {sizes}"
            time.sleep(random.uniform(0, 4))
            crash(cluster, [] if control else random.sample(cluster.nodes, random.choice([1, 3, 3])))
            require(shelf.audit(limit=60), "the shelf can't be read")
            sizes.append(mib(cluster, "pages"))
        fault = shelf.wrong or lines(cluster, "panicked", "damaged")[:2]
    return not fault, f"{shelf.writes} writes; pages took {sizes} MiB; {fault or 'all is right'}"


@check
@marks.slow
def thin_away_and_back(control):
    """A subtree of 1,500 contexts moves to and fro while it loses children and its timers ring. No deleted child comes
    back, no other is lost, and each timer rings once."""
    with World(3, 1, flags=["--no-balancing", "--erase-within", "32"]) as world, ThreadPoolExecutor() as pool:
        top, kids, timers, moves = world.make("top"), 1500, 0, 0
        crowd, bells = world.make("crowd", top), world.make("bells", top)
        for path, count in (crowd, kids), (bells, 200):
            world.do(path, "make_many", {"first": 0, "count": count, "with_bags": False, "bag": None})
        world.do(crowd, "bump_all")
        deadline = time.monotonic() + SECONDS
        while time.monotonic() < deadline:
            plan = {"first": timers, "count": 1000, "width": 9, "at": now_ms() + 500, "step": 15, "bytes": 20}
            world.do(f"{bells}/n:{random.randrange(200)}", "plan", plan, limit=60)
            timers, kids = timers + 1000, kids - 1
            require(world.do(crowd, "delete", {"name": str(kids)}, limit=60), f"child {kids} was missing")
            path = random.choice([top, top, crowd, bells])
            nodes = [((home := world.where(path)) + random.randint(1, 2)) % 3, home][: random.choice([1, 2, 2])]
            trip = pool.submit(lambda path=path, nodes=nodes: sum(world.move(path, it, 10)[0] == 200 for it in nodes))
            if not control and random.random() < 0.4:
                time.sleep(random.uniform(0, 0.25))
                crash(world, random.sample(world.nodes, random.choice([1, 1, 3])))
            moves += trip.result()
        time.sleep(16)
        poll(lambda: world.do(bells, "sum")[1] >= timers, 40, step=1)
        found, wanted = [world.do(path, "sum") for path in (crowd, bells)], [[kids + 1] * 2, [201, timers]]
        back = [kid for kid in range(kids, 1500) if is_ok(world.call(f"{crowd}/n:{kid}", "got"))]
        faults = back + lines(world, "panicked", "damaged")[:2]
    return found == wanted and not faults, f"{moves} moves; found {found} of {wanted}; faults: {faults}"


def watch(world, room, heard, is_over):
    """Notes each output's number by its place, and resumes after each break."""
    place = 1
    while not is_over.wait(0.1):
        with contextlib.suppress(OSError), Socket(world, random.randrange(3), world.server, "json", 3) as link:
            link.send({"op": "subscribe", "context": room, "from": place})
            while not is_over.is_set():
                for output in (it for it in link.read() if it["op"] == "output"):
                    heard.append((output["n"], output["data"]["number"]))
                    place = output["n"] + 1


def ways_out(world, other, figure):
    """A write waits. Even a full disk must serve reads."""

    def read(when):
        reply = world.call(other, "got", limit=15)
        return is_ok(reply), f"; {when}, pages take {mib(world, 'pages', 1)} MiB and a read gives {outcome(reply)}"

    is_served, text = read("then")
    for when, disk_mib in [] if is_served else [("after a restart", 128), ("with larger disks", 1000)]:
        world.flags[world.flags.index("--disk-mib") + 1] = str(disk_mib)
        crash(world, world.nodes)
        text += read(when)[1]
    return is_served, figure + text


def release(disk_mib, most_mib, crashes):
    """A long event holds a room's outputs back, until there are so many or the disks take no more."""
    heard, is_over, said = [], threading.Event(), 0
    with World(3, 1, flags=["--no-balancing"], memory_mib=2048, disk_mib=disk_mib) as world:
        top, other = world.make("top"), world.make("other")
        room, clerk = world.make("room", top), world.make("clerk", top)
        for path, node in (top, 0), (room, 1), (other, 1), (clerk, 2):
            require(world.move(path, node)[0] == 200, f"{path} did not move")
        threading.Thread(target=watch, args=(world, room, heard, is_over), daemon=True).start()
        args = {"room": "room", "clerk": "clerk", "bytes": 30 << 20}
        with ThreadPoolExecutor() as pool:
            long_event = pool.submit(world.do, top, "survey", args | {"questions": 1000}, timeout=90, limit=150)
            time.sleep(1)
            world.do(top, "survey", args | {"questions": 0})
            while said < most_mib * 64 and not long_event.done():
                say = {"first": said + 1, "count": 16, "bytes": 16384}
                if not is_ok(world.call(room, "say", say, node=1, limit=90)):
                    return ways_out(world, other, f"no outcome after {said // 64} MiB")
                said += 16
            early = len(heard)
            long_event.result()
        for _ in range(crashes):
            time.sleep(random.uniform(0.05, 0.3))
            crash(world, world.nodes)
            poll(lambda: world.status(0).get("ready"), 10, step=0.02)
        began = time.monotonic()
        reply = world.call(other, "bump", limit=60)
        figure = f"{said // 64} MiB; a neighbour gave {outcome(reply)} after {time.monotonic() - began:.0f} s"
        if not is_ok(reply):
            return ways_out(world, other, figure)
        world.do(room, "say", {"first": said + 1, "count": 1, "bytes": 1}, limit=60)
        poll(lambda: heard and heard[-1][1] == said + 1, 40)
        is_over.set()
    # Each survey has emitted one output, with the number 0.
    shifts = [place - number for place, number in heard if number]
    is_right = heard[-1:] == [(said + 3, said + 1)] and shifts == sorted(shifts) and set(shifts) <= {1, 2}
    return is_right, f"{figure}; heard {len(heard)} of {said + 3}, {early} of them early, the last {heard[-1:]}"


@check
@marks.slow
def thin_crashes_in_a_release(control):
    """All nodes crash three times as 100 MiB of held outputs are released. Each output keeps its place."""
    return release(1000, 100, 0 if control else 3)


@check
@marks.timed
def thin_release_on_full_disks(control):
    """Held outputs fill the disks. Once they are free, the shard serves again. The control holds only 20 MiB."""
    return release(128, 20 if control else 128, 0)


@check
def thin_old_copies_beside_the_log(control):
    """The only node has ever older copies of its log's files beside them, under odd names, each time that it
    crashes. The control has no copies."""
    with Cluster("disk_store", 1, 0, ["--disk-mib", "1024"]) as cluster:
        cluster.do("/", "open", {"shelf": "s0"})
        shelf, log = Shelf(cluster, 0), cluster.data(0) / "log"
        for form in "{} (copy){}", "{}.bak{}", "{}{}~", "0{}{}", ".{}{}", "{}{}.reserved":
            for turn in range(60):
                require(shelf.put(turn % 7, 1, turn % 5, 50_000, limit=30), f"no write: {cluster.log(0)[-300:]}")
                for file in [*log.glob("0*.r*"), log / "FLUSHED"] if turn == 30 and not control else []:
                    with contextlib.suppress(FileNotFoundError):
                        file.with_name(form.format(file.stem, file.suffix)).write_bytes(file.read_bytes())
            crash(cluster, [0])
            if not shelf.audit(limit=30) or shelf.wrong:
                return False, f"after copies as {form}: {shelf.wrong or cluster.log(0)[-300:]}"
    return True, f"all {shelf.writes} writes are there"
