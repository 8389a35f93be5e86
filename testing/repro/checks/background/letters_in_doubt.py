"""Follow-ups that are rejected though their receivers are there. With `apps/record_world.rs`."""

import collections
import json
import signal
import time

import lab
import marks
from lab import check, now_ms, poll, require
from support.record_world import FLAGS, run

OWNER, SENDER = "/room:a", "/room:c"


def slow_flushes(cluster, _):
    return cluster.slow_disk("fdatasync,fsync", cluster.folder / "slow", 20)


def creation(number):
    return [["create", "room", f"r{number}", []]]


def replacement(number):
    return [["delete", "room", f"r{number}"], *creation(number)]


def coin(number):
    return [["send", f"{OWNER}/room:r{number}", "coin", [["add", 1]]]]


def for_all(cluster, count, steps_of):
    for first in range(0, count, 100):
        run(cluster, OWNER, *(step for number in range(first, count)[:100] for step in steps_of(number)))


def open_world(cluster, count, owner=0, sender=0):
    """Puts the rooms and their sender so many nodes after the root's. Returns the root's node."""
    run(cluster, "/", ["create", "room", "a", []], ["create", "room", "c", []])
    root = cluster.where("/")
    for path, distance in ((OWNER, owner), (SENDER, sender)):
        if distance:
            cluster.pin(path, (root + distance) % len(cluster.nodes))
    for_all(cluster, count, creation)
    return root


def send_coins(cluster, count):
    run(cluster, SENDER, *(step for number in range(count) for step in coin(number)))


def verdict(cluster, count):
    ends, place = collections.Counter(), {"consumer": "check"}

    def have_ended():
        batch = cluster.do("/loom.feed:notes", "loom.feed.read", place)
        place["cursor"] = batch["cursor"]
        notes = [record["data"] for record in batch["records"]]
        ends.update(note["got"] if note["sort"] == "back" else "paid" for note in notes if note["id"] == "coin")
        return ends.total() >= count

    require(poll(have_ended, 90, 0.02), f"not all of {count} coins have ended: {dict(ends)}")
    return ends == {"paid": count}, f"of {count} coins: {dict(ends)}"


@check
@marks.timed
def pipelined_letters_to_replaced_rooms_are_rejected(control):
    """P91, P20. Nothing fails, and flushes take 20 ms. Every 10 ms another client sends the root two calls at once.
    The first replaces that client's room on another shard, and the second sends the new room a coin, which it must get.
    In the control the second calls are sent once the first have been answered."""
    count = 200
    with lab.Cluster("record_world", 3, 1, FLAGS, slow_flushes) as cluster:
        root = open_world(cluster, count, owner=1)
        (cluster.folder / "slow").touch()
        for _ in range(40):  # The shards learn how long a commit takes.
            run(cluster, "/", ["at", OWNER, [["add", 1]], 0])

        def calls(seq, at, steps_of):
            call = {"op": "call", "seq": seq, "at": now_ms(), "to": "/", "event": "run"}
            programs = [json.dumps([["at", at, steps_of(number), 0]]) for number in range(count)]
            return [call | {"client": f"c{n}", "args": {"id": "", "program": it}} for n, it in enumerate(programs)]

        first, second = calls(1, OWNER, replacement), calls(2, SENDER, coin)
        with lab.Socket(cluster, root, cluster.server, "json") as client:
            for stream in [zip(first), zip(second)] if control else [zip(first, second, strict=True)]:
                frames, replies = list(stream), []
                for frame in frames:
                    client.send(frame)
                    time.sleep(0.01)
                while len(replies) < sum(map(len, frames)):
                    replies += [message for message in client.read() if "seq" in message]
                require(all(map(lab.is_ok, replies)), f"not all calls were applied: {replies}")
        return verdict(cluster, count)


@check
@marks.timed
@marks.open_bug("bond-2")
def mailing_to_cold_rooms_is_rejected(control):
    """P91. One node has one shard, and its flushes take 20 ms. 4,000 rooms are replaced, and the node is restarted, so
    that none is in memory. Then one event sends each a coin, which each must get. The control has no restart."""
    count = 4000
    with lab.Cluster("record_world", 1, 0, FLAGS, slow_flushes) as cluster:
        open_world(cluster, count)
        for_all(cluster, count, replacement)
        if not control:
            cluster.restart_one_by_one()
        (cluster.folder / "slow").touch()
        send_coins(cluster, count)
        (cluster.folder / "slow").unlink()
        return verdict(cluster, count)


@check
@marks.slow
@marks.open_bug("bond-3")
def many_replaced_rooms_stay_in_doubt(control):
    """P91. 2,000 rooms are replaced, and all is then quiet and well for 65 s. Their node is down while each is sent a
    coin. The proof that no room has changed hands since is to take half a minute, so each must get its coin. The
    control has 1,000 rooms."""
    count = 1000 if control else 2000
    with lab.Cluster("record_world", 3, 0, FLAGS) as cluster:
        node = (open_world(cluster, count, owner=1, sender=2) + 1) % 3
        for_all(cluster, count, replacement)
        time.sleep(65)
        cluster.stop(node, signal.SIGKILL)
        send_coins(cluster, count)
        cluster.start(node)
        cluster.await_health()
        return verdict(cluster, count)
