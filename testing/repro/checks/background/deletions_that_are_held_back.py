"""A context's request for its own deletion, when its owner has travelled on. With `apps/record_world.rs`."""

import json

import lab
import marks
from lab import check, is_ok, poll, require
from support.record_world import FLAGS, LEAVE, NEW, OLD, open_world, run

WINDOW_S = 3
LETTERS = 600
# Each takes some 15 ms at the owner, so the request is still behind them when the forwarding address goes.
LETTER = ["send", OLD, "letter", [["weigh", 1]] * 8]


@check
@marks.open_bug("quiet-7")
def held_back_self_deletion_vanishes(control):
    """P89. Five nodes, none of which fails. A room sends its owner a backlog, and then asks for its own deletion. The
    owner travels on, with that room. The backlog outlasts the retry window. The room must be deleted, or its request be
    kept as a dead letter. In the control the retry window is the default."""
    with lab.Cluster(
        "record_world", 5, 2, [*FLAGS, *([] if control else ["--retry-window", str(WINDOW_S)])]
    ) as cluster:
        open_world(cluster)
        run(cluster, OLD, ["load", 1, 1, 900_000], ["create", "room", "k", []])
        cluster.do(f"{OLD}/room:k", "run", {"id": "", "program": json.dumps([*[LETTER] * LETTERS, ["retire", "k"]])})
        run(cluster, "/", LEAVE)

        def exists():
            return is_ok(cluster.call(f"{NEW}/room:k", "ask", {"id": "", "program": "[]"}))

        def dead_letters():
            return cluster.http(0, "/v1/dead-letters?limit=1000")[1].get("dead_letters", [])

        require(exists(), "the room was deleted before it travelled")
        # The backlog has ended long before this limit.
        poll(lambda: not exists(), 30, 0.5)
        is_there, events = exists(), [letter["event"] for letter in dead_letters()]
    kept = [event for event in events if event != "mail"]
    return (
        not is_there or bool(kept),
        f"the room exists: {is_there}; {len(events)} dead letters, and for its request {kept}",
    )
