"""What the consumers of feeds of facts get."""

import itertools
import signal
import tempfile
import time

from lab import check, is_ok, now_ms, poll, require
from support.consumers import Consumer, kept
from support.live_world import HALL, World


@check
def live_cursor_after_restore(control):
    """A backup has 100 records. A consumer then takes 500 more, and the world is restored. The restored world records
    500 others, which pass their `KEEP` before the consumer is back. It must be told that it has missed 500. In the
    control the consumer has taken none since the backup."""
    consumer = Consumer("steps")

    def walk(cluster, first, count):
        had = kept(cluster, "steps")[1]
        cluster.do(HALL, "walk", {"first": first, "count": count})
        require(poll(lambda: kept(cluster, "steps")[1] == had + count, 10), "the records did not reach their feed")

    with tempfile.TemporaryDirectory(prefix="loom-repro-") as folder:
        with World() as old:
            walk(old, 0, 100)
            require(len(consumer.catch_up(old)[0]) == 100, "the consumer lacks records")
            old.must("backup", f"{folder}/world.backup")
            walk(old, 100, 500)
            require(control or len(consumer.catch_up(old)[0]) == 500, "the consumer lacks records")
        with World(founded=False) as new:
            new.must("restore", f"{folder}/world.backup", "--tolerate", "0")
            walk(new, 1000, 500)
            require(poll(lambda: kept(new, "steps")[0] == 0, 20), "the records were kept for too long")
            numbers, missed = consumer.catch_up(new)
    return len(
        numbers
    ) + missed == 500, f"of 500 records since the restore it got {len(numbers)}, and was told of {missed} missed"


@check
def live_outage_of_another_feed(control):
    """A hall writes to two feeds, each on a node of its own. The node of `replays` is paused while 140 MB are recorded
    for it. The last of those must wait, and none may be lost. The hall's shard reaches `sales` all the while, so that
    must get all of 100 sales. In the control 14 MB are recorded."""
    with World(size=3) as cluster:
        cluster.do(HALL, "sell", {"first": 0, "count": 1})
        cluster.do(HALL, "film", {"bytes": 1})
        require(poll(lambda: kept(cluster, "sales")[0] and kept(cluster, "replays")[0], 10), "the feeds got no records")
        time.sleep(1)
        near = cluster.where("/")
        far = max(node for node in cluster.nodes if node != near)
        for context, node in ((HALL, near), ("/loom.feed:sales", near), ("/loom.feed:replays", far)):
            cluster.pin(context, node)
        consumer = Consumer("sales")
        consumer.catch_up(cluster)

        cluster.processes[far].send_signal(signal.SIGSTOP)
        film, at = {"bytes": 100_000 if control else 1_000_000}, now_ms()
        films = [{"client": f"camera{number}", "seq": 1, "at": at, "node": near} for number in range(140)]
        for it in films[:130]:
            cluster.do(HALL, "film", film, **it)
        waiting = list(
            itertools.dropwhile(lambda it: is_ok(cluster.call(HALL, "film", film, limit=3, **it)), films[130:])
        )
        require(control or waiting, "the shard kept more than 128 MiB for one feed")
        for number in range(1, 101):
            cluster.do(HALL, "sell", {"first": number, "count": 1}, node=near)
        time.sleep(2)
        in_outage, missed = consumer.catch_up(cluster)
        cluster.processes[far].send_signal(signal.SIGCONT)
        for it in waiting:
            cluster.do(HALL, "film", film, **it)
        require(poll(lambda: kept(cluster, "replays") == (141, 141), 60, 1), "the other feed did not catch up")
        later, missed_later = consumer.catch_up(cluster)
    got = len(in_outage + later)
    return (
        got == 100,
        (
            f"of 100 confirmed sales the consumer got {got}; it was told of {missed + missed_later} missed, {missed} "
            f"during the pause"
        ),
    )
