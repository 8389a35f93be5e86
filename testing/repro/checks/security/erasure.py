"""P146, N52 and N53: markers are stored and erased, and then the nodes' files are searched for them."""

import collections
import os
import random
import signal
import sys
import threading
import time

import marks
from lab import Cluster, check, poll, require
from support.erasure_markers import Markers


def fill_a_life(cluster, markers, draw, towns):
    """Stores markers of every kind, and returns the calls that erase them."""
    town, other = draw.sample(towns, 2)
    new, do, name = markers.new, cluster.do, f"p{draw.randrange(10**9)}"
    person, timer, ending = f"{town}/person:{name}", new("timer's name"), []
    do(town, "bear", {"person": name})
    do(person, "set", {"text": new("value")})
    do(person, "fill", {"key": new("key"), "text": new("entry"), "rank": new("rank"), "recent": new("recent")})
    do(person, "set_timer", {"name": timer, "text": new("timer's argument")})
    do(person, "write", {"to": other, "text": new("follow-up")})
    do(person, "work", {"text": new("task")})
    do(person, "say", {"text": new("output")})
    do(person, "tell", {"text": new("result")})
    do(other, "bear", {"person": "partner"})
    do("/", "both", {"one": person, "other": f"{other}/person:partner", "text": new("across shards")})
    do("/", "post", {"text": new("shared table")})
    ending += [("/", "post", {"text": ""}), (f"{other}/person:partner", "wipe", {})]
    for kind, event, field in [("plain path", "bear", "person"), ("findable path", "enrol", "member")]:
        do(town, event, {field: (marker := new(kind))})
        ending.append((town, "bury", {"name": marker}))
    do(town, "remind", {"person": (marker := new("path with a timer")), "name": "n", "text": ""})
    ending.append((town, "bury", {"name": marker}))
    do(town, "bear", {"person": (marker := new("path that was called"))})
    do(f"{town}/person:{marker}", "set", {"text": ""})
    ending.append((town, "bury", {"name": marker}))
    do(town, "bear", {"person": (marker := new("path that sent a follow-up"))})
    do(f"{town}/person:{marker}", "write", {"to": other, "text": ""})
    ending.append((town, "bury", {"name": marker}))
    do(town, "bear", {"person": (marker := new("path that started a task"))})
    do(f"{town}/person:{marker}", "work", {"text": ""})
    ending.append((town, "bury", {"name": marker}))
    do(town, "bear", {"person": (marker := new("path that travelled"))})
    do("/", "travel", {"person": marker, "from": town, "to": other})
    ending.append((other, "bury", {"name": marker}))
    do("/", "sign_up", {"town": town, "name": (marker := new("unique name"))})
    ending.append((town, "bury", {"name": marker}))
    if draw.random() < 0.3:
        do("/", "travel", {"person": name, "from": town, "to": other})
        town, person = other, f"{other}/person:{name}"
    return ending + (
        [(town, "bury", {"name": name})]
        if draw.random() < 0.5
        else [(person, "wipe", {}), (person, "cancel", {"name": timer})]
    )


@check
@marks.slow
def store_erasure_everywhere(control):
    """Markers of every kind, under moves and crashes. It takes eight minutes, since outputs are kept for six. The
    control has no faults."""
    draw, markers, within = random.Random(), Markers(), 16
    flags = [
        "--disk-mib",
        "256",
        "--memory-mib",
        "256",
        "--erase-within",
        str(within),
        "--retry-window",
        "40",
        "--no-balancing",
    ]
    with Cluster("store_erasure", 5, 2, flags) as cluster:
        towns, endings = [f"/town:t{number}" for number in range(5)], []
        for number, town in enumerate(towns):
            cluster.do("/", "found", {"town": f"t{number}"})
            cluster.http(0, "/v1/move", {"context": town, "node": f"n{number}"})
        deadline = time.monotonic() + 40

        def live():
            while time.monotonic() < deadline:
                endings.append(fill_a_life(cluster, markers, random.Random(), towns))

        threads = [threading.Thread(target=live) for _ in range(2)]
        for thread in threads:
            thread.start()
        while time.monotonic() < deadline and not control:
            time.sleep(draw.uniform(0, 1))
            cluster.http(
                0,
                "/v1/move",
                {"context": draw.choice(towns), "node": f"n{draw.randrange(5)}"},
                timeout=draw.choice([0.01, 5]),
            )
            if draw.random() < 0.3:
                cluster.stop(node := draw.randrange(5), signal.SIGKILL)
                time.sleep(draw.uniform(0, 2))
                cluster.start(node)
        for thread in threads:
            thread.join()
        time.sleep(3)
        print(
            "stored", collections.Counter(markers.kinds.values()), markers.summary(cluster), file=sys.stderr, flush=True
        )
        for ending in endings:
            for call in ending:
                cluster.do(*call)
        erased = time.monotonic()
        for wait in (within + 4, 60, 110, 200, 300, 390):
            time.sleep(max(0, erased + wait - time.monotonic()))
            print(wait, left := markers.summary(cluster), file=sys.stderr, flush=True)
    return not left, f"{len(endings)} lives; markers left after {wait} s: {left}"


def await_erasure(cluster, markers, limit):
    """The files that still have a marker after `limit` seconds."""
    poll(lambda: not markers.on_disks(cluster), limit, step=1)
    return sorted({file for files in markers.on_disks(cluster).values() for file in files})


def small_cluster(*flags):
    return Cluster(
        "store_erasure",
        3,
        1,
        ["--disk-mib", "256", "--memory-mib", "256", "--erase-within", "8", "--no-balancing", *flags],
    )


@check
def store_erasure_timer(control):
    """A person sets a timer for next year, under a name that is a marker. The town moves to another node, and the
    person is deleted. The control leaves out the move."""
    markers = Markers()
    with small_cluster("--retry-window", "5") as cluster:
        cluster.do("/", "found", {"town": "t"})
        cluster.do("/town:t", "remind", {"person": "ada", "name": markers.new("timer's name"), "text": ""})
        require(poll(lambda: markers.on_disks(cluster), 5), "the search does not find the marker")
        if not control:
            cluster.pin("/town:t", (cluster.where("/town:t") + 1) % 3)
        require(cluster.do("/town:t", "bury", {"name": "ada"}), "the person was not there")
        files = await_erasure(cluster, markers, 60)
    return (
        not files,
        f"with --erase-within 8, within 60 s of the deletion the timer's name stayed in: {files or 'no file'}",
    )


@check
def store_erasure_crowd(control):
    """A town of 100,000 persons moves, and its old node is killed just then. The persons are deleted. The control has
    no crash."""
    markers = Markers()
    with small_cluster() as cluster:
        cluster.do("/", "found", {"town": "t"})
        marker = markers.new("value")
        for first in range(0, 100_000, 2000):
            cluster.do("/town:t", "crowd", {"first": first, "count": 2000, "text": marker})
        source = cluster.where("/town:t")
        code, answer = cluster.http(
            (source + 2) % 3, "/v1/move", {"context": "/town:t", "node": f"n{(source + 1) % 3}"}, timeout=30
        )
        require(code == 200, f"the move failed: {answer}")
        if not control:
            cluster.stop(source, signal.SIGKILL)
            cluster.start(source)
        for first in range(0, 100_000, 2000):
            cluster.do("/town:t", "bury_crowd", {"first": first, "count": 2000})
        began = time.monotonic()
        files = await_erasure(cluster, markers, float(os.environ.get("STORE_SECONDS", 60)))
    return (
        not files,
        (
            f"with --erase-within 8, {time.monotonic() - began:.0f} s after the deletion the value is in: "
            f"{files or 'no file'}"
        ),
    )


@check
def store_erasure_result(control):
    """A call's result is a marker. The shard is idle from then on, and its leader restarts every 8 s, which is less
    than the retry window of 10 s. The control has no restarts."""
    markers = Markers()
    with small_cluster("--retry-window", "10") as cluster:
        cluster.do("/", "found", {"town": "t"})
        cluster.do("/town:t", "bear", {"person": "ada"})
        cluster.do("/town:t/person:ada", "tell", {"text": markers.new("result")})
        began = time.monotonic()
        require(poll(lambda: markers.on_disks(cluster), 5), "the search does not find the marker")
        while (files := await_erasure(cluster, markers, 6)) and time.monotonic() < began + 80:
            if not control:
                leader = next(shard["leader"] for shard in cluster.status(0)["shards"] if shard["contexts"])
                cluster.stop(node := int(leader[1:]))
                cluster.start(node)
                cluster.await_health()
    return (
        not files,
        (
            f"{time.monotonic() - began:.0f} s after the call, where 28 s are promised, its result is in: "
            f"{files or 'no file'}"
        ),
    )
