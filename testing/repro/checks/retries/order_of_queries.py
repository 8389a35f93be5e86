"""Whether a query that is sent once keeps its place among its client's calls, with `apps/record_world.rs`."""

import itertools
import json
import signal
import threading
import time

import lab
import marks
from lab import check, now_ms, poll, require

FLAGS = ["--disk-mib", "512", "--memory-mib", "512", "--no-balancing"]
ROOM = "/room:a"


class Pipeline(threading.Thread):
    """Sends bursts of `get` and `set` in turn through node 0, each burst as a new client. It never sends a call
    twice."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.socket, self.goes_on, self.queries, self.late = lab.Socket(cluster, 0, cluster.server, "json"), True, 0, []

    def run(self):
        for burst in itertools.takewhile(lambda _: self.goes_on, itertools.count(1)):
            calls, first = [], burst * 1000
            for seq in range(1, 101):
                event, program = ("ask", [["get"]]) if seq % 2 else ("run", [["set", first + seq]])
                calls.append(
                    {
                        "op": "call",
                        "client": f"c{burst}",
                        "seq": seq,
                        "at": now_ms(),
                        "to": ROOM,
                        "event": event,
                        "args": {"id": "", "program": json.dumps(program)},
                    }
                )
            self.socket.send(calls)
            replies = []
            while len(replies) < len(calls):
                replies += [message for message in self.socket.read() if message["op"] == "reply"]
            for reply in replies:
                if reply["seq"] % 2 and "ok" in reply:
                    self.queries += 1
                    if (seen := int(reply["ok"]) - first) > reply["seq"]:
                        self.late.append(f"call {reply['seq']} read what call {seen} wrote")


def late_queries(disturb, rounds):
    """Flushes take 20 ms, so that a failure mostly finds a burst between the leader's log and its replies."""

    def slow(cluster, _):
        return cluster.slow_disk("fdatasync", cluster.folder / "slow", 20)

    with lab.Cluster("record_world", 3, 1, FLAGS, slow) as cluster:
        cluster.do("/", "run", {"id": "", "program": '[["create","room","a",[]]]'})
        cluster.pin(ROOM, 1)
        cluster.set_rule(0, {"target": ROOM, "place": "default"})
        (cluster.folder / "slow").touch()
        (pipeline := Pipeline(cluster)).start()
        for n in range(rounds):
            time.sleep(0.2)
            if pipeline.late:
                break
            disturb(cluster, n)
        require(pipeline.is_alive() and pipeline.queries > 100, "the client has stopped")
        pipeline.goes_on = False
        pipeline.join(10)
    return (
        not pipeline.late,
        (
            f"{len(pipeline.late)} of {pipeline.queries} queries saw a later call of their client, in {n + 1} rounds. "
            f"{pipeline.late[:1]}"
        ),
    )


def restart(how):
    def disturb(cluster, _):
        poll(lambda: cluster.where(ROOM) != 0, 10)
        cluster.stop(leader := cluster.where(ROOM) or 1, how)
        cluster.start(leader)
        cluster.await_health()

    return disturb


@check
@marks.slow
def record_order_query_in_failover(control):
    """The room's leader is killed, and started again. In the control it is left alone."""
    return late_queries((lambda *_: time.sleep(1)) if control else restart(signal.SIGKILL), 6)


@check
@marks.slow
def record_order_query_in_restart(control):
    """The room's leader is stopped with SIGTERM, and started again. In the control it is left alone."""
    return late_queries((lambda *_: time.sleep(1)) if control else restart(signal.SIGTERM), 6)


@check
def record_order_query_in_move(control):
    """The room is moved between two nodes. In the control it stays."""
    return late_queries(
        lambda cluster, n: cluster.http(0, "/v1/move", {"context": ROOM, "node": f"n{1 if control else 2 - n % 2}"}), 60
    )


@check
def record_order_sender_changes_owner(control):
    """Ten rooms each send a hero a follow-up by name, change owner, and send another, while the hero's node is silent.
    Each room's two must arrive in order. In the control the rooms keep their owner."""
    with lab.Cluster("record_world", 3, 1, FLAGS) as cluster:

        def run(to, *steps):
            return cluster.do(to, "run", {"id": "", "program": json.dumps(steps)}, node=home)

        home = cluster.where("/")
        run("/", *(["create", "room", name, []] for name in "abc"), ["born", "/room:c/hero:h", [], 0])
        run("/room:b", *(["create", "room", f"x{n}", []] for n in range(10)))
        for path, node in (("/room:a", home), ("/room:b", home), ("/room:c", (home + 1) % 3)):
            cluster.pin(path, node)
        cluster.processes[(home + 1) % 3].send_signal(signal.SIGSTOP)
        for n in range(10):
            run(f"/room:b/room:x{n}", ["send", "h", f"{n} first", []])
            if not control:
                run("/", ["move", "/room:b", "room", f"x{n}", "/room:a", [], 0])
            run(f"/room:{'b' if control else 'a'}/room:x{n}", ["send", "h", f"{n} second", []])
        time.sleep(2)
        cluster.processes[(home + 1) % 3].send_signal(signal.SIGCONT)

        def arrivals():
            records = cluster.do("/loom.feed:notes", "loom.feed.read", {"consumer": "check"})["records"]
            stamps = {record["data"]["id"]: record["stamp"] for record in records if record["data"]["sort"] == "mail"}
            return len(stamps) == 20 and stamps

        require(stamps := poll(arrivals, 15), "not all follow-ups arrived")
        swapped = sum(stamps[f"{n} second"] < stamps[f"{n} first"] for n in range(10))
        return not swapped, f"the second follow-up came before the first for {swapped} of 10 senders"
