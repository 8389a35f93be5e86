"""Events that are within the guide's limits, or just beyond one, must end, wherever their contexts live.
Where a zone is apart from the root, the control keeps the two together."""

import contextlib
import signal
import threading
import time

import marks
from lab import Cluster, Socket, check, is_ok, now_ms, outcome, poll, require

ZONE = {"zone": "z"}


@contextlib.contextmanager
def placed(together, flags=(), **options):
    with Cluster("engine_work", flags=["--no-balancing", *flags], **options) as cluster:
        cluster.do("/", "open", ZONE)
        root = cluster.where("/")
        cluster.pin("/zone:z", root if together else (root + 1) % len(cluster.nodes))
        yield cluster


def ends(cluster, to, event, args, *allowed, most_s=30):
    """Whether the event has one of these outcomes in time. It is sent again for 30 s in any case."""
    terms, began = poll(cluster.terms, 10), time.monotonic()
    answer, took = outcome(cluster.call(to, event, args, limit=30)), time.monotonic() - began
    return answer in allowed and took < most_s, f"{answer} after {took:.1f} s, {poll(cluster.terms, 10) - terms} new terms"


def breed(cluster, count):
    for first in range(0, count, 5000):
        cluster.do("/zone:z", "breed", {"herd": "h", "from": first, "count": min(5000, count - first)})


def enrol(cluster, count):
    for first in range(0, count, 10_000):
        cluster.do("/zone:z", "enrol", {"from": first, "count": 10_000})


def crash_within(cluster, fill, event, args):
    """Both leaders of an event across shards crash and come back. Nobody sends it again, or calls its zone. But an empty zone
    on the same shard must answer within 10 s."""
    root, leader = cluster.where("/"), cluster.where("/zone:z")
    cluster.do("/", "open", {"zone": "y"})
    cluster.pin("/zone:y", leader)
    fill()
    call = {"to": "/", "event": event, "args": {**args, "ms": 300}}
    threading.Thread(target=cluster.http, args=(root, "/v1/call", call, cluster.server)).start()
    require(poll(lambda: "thinking" in (cluster.folder / f"n{leader}.log").read_text(), 20, 0.01), "the zone was not called")
    [cluster.stop(node, signal.SIGKILL) for node in (root, leader)]
    [cluster.start(node) for node in (root, leader)]
    return ends(cluster, "/zone:y", "runs", {}, 0, most_s=10)


@check
@marks.timed
def engine_failover_with_intent(control):
    """A zone has a map of 3,000,000 small entries (40 MB), and the event has read another field there. The control has 10,000."""
    with placed(together=False) as cluster:
        return crash_within(cluster, lambda: enrol(cluster, 10_000 if control else 3_000_000), "look_and_think", ZONE)


@check
@marks.timed
def engine_failover_wide_intent(control):
    """The event has read 350,000 small contexts; in the control, 10,000. The flag only brings their checkpoint sooner."""
    herds = 2 if control else 70

    def fill():
        for herd in range(herds):
            cluster.do("/zone:z", "breed", {"herd": str(herd), "from": 0, "count": 5000})
        time.sleep(3)

    with placed(together=False, flags=["--pending-mib", "1"]) as cluster:
        return crash_within(cluster, fill, "audit", {"zone": "/zone:z", "herds": herds})


@check
@marks.timed
def engine_failover_large_map(control, entries=3_000_000):
    """A zone has a map of 3,000,000 entries, and no event is open. Its leader crashes and comes back, and one entry must be read within 10 s."""
    with placed(together=False) as cluster:
        enrol(cluster, 10_000 if control else entries)
        leader = cluster.where("/zone:z")
        cluster.stop(leader, signal.SIGKILL)
        cluster.start(leader)
        return ends(cluster, "/zone:z", "score", {"key": 0}, 7, most_s=10)


@check
@marks.slow
def engine_failover_larger_map(control):
    """The same with 6,000,000 entries, for a faster machine."""
    return engine_failover_large_map(control, 6_000_000)


@check
@marks.timed
def engine_slow_callee(control, ms=350):
    """The root reads from a zone, and then calls a method there that takes 350 ms."""
    with placed(together=control) as cluster:
        return ends(cluster, "/", "look_and_think", {**ZONE, "ms": ms}, 0)


@check
@marks.timed
def engine_slower_callee(control):
    """The same with 1.2 s, so that every run outlasts an election."""
    return engine_slow_callee(control, 1200)


@check
@marks.timed
def engine_delete_apart(control, contexts=100_000):
    """The root deletes a zone that owns 100,000 contexts."""
    with placed(together=control) as cluster:
        breed(cluster, contexts)
        return ends(cluster, "/", "close", ZONE, True)


@check
@marks.timed
def engine_delete_more_apart(control):
    """The same with 300,000 contexts."""
    return engine_delete_apart(control, 300_000)


@check
@marks.timed
def engine_slow_handler(control):
    """A handler on one shard takes 1.3 s, which is under `--handler-limit-ms`. In the control it takes 0.1 s."""
    with placed(together=True) as cluster:
        return ends(cluster, "/zone:z", "think", {"ms": 100 if control else 1300}, {}, "handler_failed")


@check
@marks.timed
def engine_slow_timer(control):
    """The same from a timer, with no client. The elections must have stopped after 15 s."""
    with placed(together=True) as cluster:
        cluster.do("/zone:z", "think_soon", {"ms": 100 if control else 1300})
        time.sleep(15)
        terms = cluster.terms()
        time.sleep(15)
        new_terms, runs = cluster.terms() - terms, outcome(cluster.call("/zone:z", "runs"))
    return runs == 1 or new_terms == 0, f"fired {runs} times; {new_terms} new terms between 15 and 30 s"


@check
@marks.timed
def engine_passed_limit(control):
    """A loop that creates children passes `EVENT_STEPS`. The control creates only 1,000."""
    with placed(together=True) as cluster:
        args = {"herd": "h", "from": 0, "count": 1000 if control else 10_000_000}
        return ends(cluster, "/zone:z", "breed", args, {} if control else "handler_failed")


def count_ended(cluster, reply):
    ended = sum(not cluster.is_running(node) for node in cluster.nodes)
    return ended, f"{outcome(reply)}, and {ended} of 5 nodes ended"


@check
def engine_huge_allocation(control):
    """A player asks for 2^56 dice, which the handler collects in a list. The control asks for none. One node may end."""
    with placed(together=True) as cluster:
        reply = cluster.call("/", "roll", {"dice": 0 if control else 2**56}, token=cluster.token("mallory"), limit=15)
        ended, figure = count_ended(cluster, reply)
    return ended <= 1 and reply is not None, figure


@check
def engine_destructor(control):
    """A value of the handler calls a zone when it is dropped."""
    with placed(together=control) as cluster:
        ended, figure = count_ended(cluster, reply := cluster.call("/", "visit", ZONE, limit=15))
    return ended == 0 and reply is not None, figure


@check
@marks.timed
def engine_hash_map(control):
    """The root passes a `HashMap` of 20 entries on to a zone, which adds its values up."""
    with placed(together=control) as cluster:
        return ends(cluster, "/", "deliver", {**ZONE, "goods": {f"g{n}": 1 for n in range(20)}}, 20)


@check
@marks.timed
def engine_large_answers(control):
    """On nodes of 1 GiB, the root gathers 400 results of 100 KB `at_once`. `CALL_BYTES` is 128 MiB."""
    with placed(together=control, flags=["--memory-mib", "1024"], size=2, tolerate=0) as cluster:
        breed(cluster, 400)
        return ends(cluster, "/", "survey", {"herd": "/zone:z/herd:h", "count": 400, "bytes": 100_000}, 40_000_000)


@check
def engine_cold_move(control):
    """On nodes of 1 GiB, a zone is moved that owns a context of 40 MB. In the control, that is in memory."""
    with Cluster("engine_work", size=2, tolerate=0, flags=["--no-balancing", "--memory-mib", "1024"]) as cluster:
        cluster.do("/", "open", ZONE)
        for first in range(0, 4000, 100):
            cluster.do("/zone:z", "load", {"herd": "h", "from": first, "count": 100, "bytes": 10_000})
        cluster.stop_all()
        cluster.start_all()
        cluster.await_health()
        if control:
            cluster.do("/zone:z", "load", {"herd": "h", "from": 0, "count": 1, "bytes": 10})
        goal, began = 1 - cluster.where("/zone:z"), time.monotonic()
        code, _ = cluster.http(0, "/v1/move", {"context": "/zone:z", "node": f"n{goal}"}, timeout=40)
        return cluster.where("/zone:z") == goal, f"`move` answered {code} after {time.monotonic() - began:.1f} s"


@check
@marks.timed
def engine_hot_cell(control):
    """8,000 clients at 32 homes send one call each, and all update one `Value` on another node. Each must have an outcome or
    `"taken":false` within 10 s. In the control all is on one node."""
    homes, left = 32, []

    def flood(cluster, node):
        call = {"op": "call", "seq": 1, "at": now_ms(), "to": "/", "event": "donate"}
        numbers = [n for n in range(8000) if 1 + n % homes % 4 == node]
        calls = {f"c{n}": call | {"client": f"c{n}", "args": {"from": f"/zone:{n % homes}", "to": "/zone:pot"}} for n in numbers}
        with contextlib.suppress(OSError), Socket(cluster, node, cluster.server, "json") as socket:
            socket.send(list(calls.values()))
            deadline = time.monotonic() + 10
            while calls and (replies := socket.read()) and time.monotonic() < deadline:
                replies = [reply for reply in replies if reply["op"] == "reply" and reply["client"] in calls]
                for reply in replies:
                    if is_ok(reply) or reply.get("error", {}).get("taken") is False:
                        calls.pop(reply["client"], None)
                if again := [calls[reply["client"]] for reply in replies if reply["client"] in calls]:
                    socket.send(again)
        left.append(len(calls))

    with Cluster("engine_work", flags=["--no-balancing"]) as cluster:
        for zone, node in [("pot", 0), *((str(n), 0 if control else 1 + n % 4) for n in range(homes))]:
            cluster.do("/", "open", {"zone": zone})
            cluster.pin(f"/zone:{zone}", node)
        floods = [threading.Thread(target=flood, args=(cluster, node)) for node in range(1, 5)]
        [each.start() for each in floods]
        [each.join() for each in floods]
        require(len(left) == 4, "a client failed")
    return sum(left) == 0, f"after 10 s, {sum(left)} of 8000 calls had neither an outcome nor `taken:false`"
