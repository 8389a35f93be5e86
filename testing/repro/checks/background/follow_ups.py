"""Follow-ups and facts in plain use. With `apps/record_world.rs`."""

import json
from pathlib import Path

import lab
from lab import check, poll, require
from support.record_world import FLAGS, LEAVE, NAMESAKE, NEW, OLD, RETURN, facts, open_world, run


def endings(cluster):
    """How the follow-ups have ended, in the order of the stamps."""
    records = cluster.do("/loom.feed:notes", "loom.feed.read", {"consumer": "check"})["records"]
    notes = [record["data"] for record in sorted(records, key=lambda record: record["stamp"])]
    return [f"{note['id']}: {note['sort']}" for note in notes if note["sort"] in ("mail", "back")]


@check
def tally_reports_change_places(control):
    """`x` sends a follow-up that will be rejected, changes owner three times, and sends another such to the same
    receiver. `#[on_rejected]` must get them in that order. In the control `x` stays."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        open_world(cluster)
        run(cluster, "/", *(["create", "room", name, []] for name in "de"))
        way = [["move", f"/room:{one}", "room", "x", f"/room:{other}", [], 0] for one, other in ("ab", "bd", "de")]
        first, later = ([["send", "/room:c", name, [["fail"]]]] for name in ("first", "second"))
        last, way = (OLD, []) if control else ("/room:e/room:x", way)
        run(cluster, "/", ["at", OLD, first, 0], *way, ["at", last, later, 0])
        require(poll(lambda: len(endings(cluster)) == 2, 15), "a follow-up did not end")
        ended = endings(cluster)
        return ended == ["first: back", "second: back"], f"they ended as {ended}"


@check
def tally_follow_up_to_an_emptied_address(control):
    """One event deletes `x`, sends a follow-up to the unused address, and creates a new `x`, which must get it. In the
    control an earlier event deletes `x`."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        open_world(cluster)
        if control:
            run(cluster, "/room:a", ["delete", "room", "x"])
        run(cluster, "/room:a", ["delete", "room", "x"], ["send", OLD, "welcome", []], NAMESAKE)
        ended = poll(lambda: endings(cluster), 15)
        return ended == ["welcome: mail"], f"it ended as {ended}"


@check
def tally_markers_use_up_the_limit(control):
    """While the node of 1,000 receivers is down, `x` sends each a follow-up, and walks between two owners. That is far
    within `PENDING_FOLLOW_UPS`, so no step may fail. In the control the node is up."""
    with lab.Cluster("record_world", 2, 0, FLAGS) as cluster:
        open_world(cluster)
        run(cluster, "/room:c", *(["create", "room", f"m{n}", []] for n in range(1000)))
        poll(lambda: facts(cluster, "call"), 10)
        cluster.pin("/room:c", away := 1 - cluster.where("/"))
        if not control:
            cluster.stop(away)
        run(cluster, OLD, *(["send", f"/room:c/room:m{n}", "news", []] for n in range(1000)))
        for n in range(300):
            args = {"id": "", "program": json.dumps([RETURN if n % 2 else LEAVE])}
            greeting = {"id": "", "program": json.dumps([["send", "/room:a", "hello", []]])}
            for to, what in (("/", args), (OLD if n % 2 else NEW, greeting)):
                if not lab.is_ok(reply := cluster.call(to, "run", what, node=1 - away)):
                    return False, f"at change of owner {n + 1}, {to} answered {reply and reply.get('rejected', reply)}"
        return True, "300 changes of owner and greetings went through"


@check
def tally_large_fact(control):
    """An event records a fact of 1.4 MB, which only a limit that the manual lists may refuse. In the control it has
    0.4 MB."""
    with lab.Cluster("record_world", 1, 0, FLAGS) as cluster:
        open_world(cluster)
        run(cluster, OLD, ["fill", 0, 30_000 if control else 100_000, 1_000_000])
        reply = cluster.call(OLD, "run", {"id": "", "program": json.dumps([["range", 0, 1 << 20, 1 << 20]])})
        manual = (Path(__file__).resolve().parents[4] / "docs/authoring.md").read_text()
        is_listed = "FACT_BYTES" in str(reply) and "| `FACT_BYTES` | 1 MiB |" in manual
        return lab.is_ok(reply) or (is_listed and not control), str(reply.get("rejected", "it was recorded"))
