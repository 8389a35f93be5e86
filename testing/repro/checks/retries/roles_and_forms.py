"""Retries in other roles and forms, and queries among writes."""

import collections
import time

import lab
import marks
from lab import check, now_ms, outcome
from support.sent_programs import FLAGS, program, replies


@check
def second_reused_id_with_another_variant(control):
    """An id that has cleared the title is reused to clear the guild, which must get `expired`. In the control both
    calls set a text."""
    value = "x" if control else None
    with lab.Cluster("null_arguments", 1, 0, FLAGS) as cluster:
        got = [
            outcome(cluster.call("/", "change", {"change": {variant: value}}, client="c", at=now_ms() - age))
            for variant, age in (("Title", 1000), ("Guild", 0))
        ]
        return got[1] == "expired", f"the two calls got {got}"


@check
def second_retry_in_another_role_while_open(control):
    """A call across shards is sent under two roles at once, and must be applied once. In the control both copies have
    one role."""
    with lab.Cluster("record_world", 3, 1, FLAGS) as cluster:
        cluster.do("/", "run", program(*(["create", "room", name, []] for name in "abc")))
        for node, name in enumerate("abc"):
            cluster.pin(f"/room:{name}", node)
        home = cluster.where("/")
        far, other = (f"/room:{'abc'[(home + step) % 3]}" for step in (1, 2))
        add = ["at", far, [["add", 1]], 0]
        shapes = {
            "one shard": ("run", program(add)),
            "two shards": ("run", program(add, ["at", other, [["add", 1]], 0])),
            "a lock": ("run", program(["at", far, [["add", 1], ["set", 1]], 0])),
            "a home": ("away", program(add) | {"home": other, "desk": far}),
        }
        roles = ("server", "server" if control else "operator")
        sockets = [lab.Socket(cluster, home, cluster.token("ada", role), "json", timeout=30) for role in roles]
        applied = collections.Counter()
        for shape, (event, args) in shapes.items():
            for seq in range(1, 101):
                call = {"op": "call", "client": shape, "seq": seq, "at": now_ms(), "to": "/", "event": event}
                for socket in sockets:
                    socket.send(call | {"args": args})
                for socket in sockets:
                    replies(socket, 1)
            applied[shape] = int(cluster.do(far, "run", program(["drain"])))
        return set(applied.values()) == {100}, f"100 calls of each shape were applied {dict(applied)} times"


@check
@marks.timed
@marks.open_bug("second-3")
def second_writes_between_queries(control):
    """One client sends 400 pairs of a query and a write at once, and flushes take 20 ms. All must succeed. In the
    control events that only read stand for the queries."""

    def slow(cluster, _):
        return cluster.slow_disk("fdatasync", cluster.folder / "slow", 20)

    with lab.Cluster("record_world", 3, 1, FLAGS, slow) as cluster:
        cluster.do("/", "run", program(["create", "room", "a", []]))
        (cluster.folder / "slow").touch()
        pair = [("read" if control else "ask", ["sum"]), ("run", ["add", 1])]
        call = {"op": "call", "client": "c", "at": now_ms(), "to": "/room:a"}
        calls = [
            call | {"seq": seq, "event": event, "args": program(step)}
            for seq, (event, step) in enumerate(pair * 400, 1)
        ]
        with lab.Socket(cluster, cluster.where("/room:a"), cluster.server, "json", timeout=60) as socket:
            began = time.monotonic()
            socket.send(calls)
            got = collections.Counter("ok" if "ok" in it else outcome(it) for it in replies(socket, len(calls)))
        return set(got) == {"ok"}, f"{dict(got)} in {time.monotonic() - began:.1f} s"
