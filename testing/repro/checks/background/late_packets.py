"""Follow-ups to an address that changes hands while its node's packets are late. With `apps/record_world.rs`."""

import json
import time

from lab import check, is_ok, poll, require
from support.attending_drivers import CuttableCluster
from support.record_judge import Judge
from support.record_model import Model
from support.record_world import FLAGS, LEAVE, NAMESAKE, NEW, OLD, facts, open_world, run

DELAY_MS = 250


@check
def record_late_packets_pay_a_namesake(control):
    """P91. All clocks are the same, and the packets to the node of `x` take 250 ms. A follow-up is sent to
    `x`, and 50 ms after that reply `x` changes owner and gets a namesake. The follow-up must not reach that one, though
    it may come back. In the control the packets are late only from the sender's node."""
    with CuttableCluster("record_world", 3, 0, FLAGS) as cluster:
        open_world(cluster)
        home = cluster.where("/")
        far = (home + 1) % 3
        for path, node in (("/room:a", home), ("/room:b", home), ("/room:c", far)):
            cluster.pin(path, node)
        run(cluster, "/room:c", ["send", "/room:a", "way", []])
        require(poll(lambda: facts(cluster, "mail"), 10), "the first follow-up did not arrive")

        def run_at(node, to, *steps):
            reply = cluster.call(to, "run", {"id": "", "program": json.dumps(steps)}, node=node)
            require(is_ok(reply), f"{steps}: {reply}")

        for node in {far} if control else set(cluster.nodes) - {home}:
            require(cluster.http(node, "/v1/faults", {"delay_ms": DELAY_MS})[0] == 200, "no delay was set")
        time.sleep(2)  # A node goes by the latest packet of each peer, and gossip sends two a second.
        run_at(far, "/room:c", ["send", OLD, "gift", [["put", 1, 0]]])
        time.sleep(0.05)
        run_at(home, "/", LEAVE, ["at", "/room:a", [NAMESAKE], 0])
        require(poll(lambda: facts(cluster, "mail")[1:] or facts(cluster, "back"), 20), "the follow-up did not end")
        came_back = facts(cluster, "back") == ["/room:c"]
        first, namesake = (run(cluster, path, ["look", 1], event="ask") for path in (NEW, OLD))
    figure = f"it writes 0. Its receiver has {first}, and the namesake {namesake}. It came back: {came_back}"
    return namesake == "777" and (first == "0") != came_back, figure


def verdicts(gap_s, wait_s=0.001, step_s=0, is_one_event=False):
    """What the judge says of a record in which a namesake came so long after the sending, and got the follow-up."""
    record, feed = [], []

    def note(sort, id, path, got, time):
        data = {"sort": sort, "id": id, "path": path, "got": got, "now": time * 1000}
        feed.append({"id": len(feed), "stamp": str(len(feed)), "caller": "server", "data": data})
        return {"stamp": feed[-1]["stamp"], "ok": got}

    def call(sent, *steps):
        model.begin(0)
        reply = note("call", id := f"c{len(feed)}", "", model.run(model.root, steps), sent)
        times = {"at": sent * 1000, "sent": sent, "answered": sent + wait_s}
        head = {"is": "call", "who": "server", "client": id, "seq": 1, "to": "/", "event": "run", "reply": reply}
        record.append(head | times | {"args": {"id": id, "program": json.dumps(steps)}})

    model, send, change = Model(), ["send", OLD, "gift", []], [LEAVE, ["at", "/room:a", [NAMESAKE], 0]]
    call(100, ["create", "room", "a", [["create", "room", "x", []]]], ["create", "room", "b", []])
    if not is_one_event:
        call(200, send)
    call(200 + wait_s + gap_s, *[send] * is_one_event, *change)
    note("mail", "gift", OLD, "", 300)
    record += [{"is": "fault", "sort": "clock", "nodes": [0], "time": 199, "ended": 201, "step": step_s}] * bool(step_s)
    judge = Judge({"faults": []}, [*record, {"is": "feed", "records": feed}])
    judge.judge_calls()
    judge.replay()
    return list(judge.broken)


@check
def record_judge_keeps_the_limit_of_namesakes(_):
    """The judge of records lets a namesake have a follow-up only if it came during the sending. There is no control."""
    cases = {
        "they overlap": (verdicts(-0.0005), []),
        "just afterwards": (verdicts(0.0015), ["P91"]),
        "soon afterwards": (verdicts(0.01), ["P91"]),
        "within a clock's error": (verdicts(2, step_s=-3), ["P91"]),
        "beyond a clock's error": (verdicts(4, step_s=-3), ["P91"]),
        "as late as packets were": (verdicts(0.1, wait_s=0.25), ["P91"]),
        "later than packets were": (verdicts(0.3, wait_s=0.25), ["P91"]),
        "in one event": (verdicts(0, is_one_event=True), ["P91"]),
    }
    wrong = {name: got for name, (got, wanted) in cases.items() if got != wanted}
    return not wrong, f"of {len(cases)} records it misjudged {wrong or 'none'}"
