"""Holds a record against every promise, and shows on falsified records that each check can fail."""

import copy

from . import caravan_checks, mirrors, safety, timing
from .verdict import Event, Verdict


def check(record):
    events = sorted(map(Event, record["event"]), key=lambda event: (event.sent, event.seq))
    serial = sorted((event for event in events if event.stamp), key=lambda event: event.stamp)
    manners = Verdict("interface")
    for probe in record["probe"]:
        manners.expect(probe["got"] == probe["expected"], lambda: f"{probe}"[:400])
    if "caravan" in record["run"][0]:
        return [
            caravan_checks.letters(record, serial),
            caravan_checks.subscriptions(record, serial),
            caravan_checks.scoped_ids(serial),
            caravan_checks.bounded_records(record),
            safety.outcomes(record, events),
            safety.retries(record, events),
            manners,
            timing.answers(record, events),
            timing.waits(record, events),
            timing.tolerates(record),
        ]
    return [
        safety.replay(record, serial),
        safety.one_order(serial),
        safety.outcomes(record, events),
        safety.retries(record, events),
        safety.outputs(record, serial),
        *(mirrors.check(record, serial) if record["mirror"] else []),
        manners,
        timing.answers(record, events),
        timing.waits(record, events),
        timing.bystanders(record, events),
        timing.moves(record, events),
        timing.tolerates(record),
    ]


def _one(record, name, place=0.5):
    """A committed event of this kind, this far into the run."""
    found = [line for line in record["event"] if line["call"]["event"] == name and "ok" in (line["reply"] or {})]
    return sorted(found, key=lambda line: line["done"])[int(len(found) * place)]


def _outputs(record, kind):
    room = record["run"][0]["rooms"][0]
    messages = (line["message"] for line in record["stream"])
    return [message for message in messages if message.get("context") == room and kind in message.get("data", {})]


def lose_a_trade(record):
    record["event"].remove(line := _one(record, "trade"))
    record["again"] = [again for again in record["again"] if again["client"] != line["call"]["client"]]


def apply_a_walk_twice(record):
    _one(record, "walk")["reply"]["ok"]["steps"] += 1


def serve_a_stale_read(record):
    line = _one(record, "look", 0.2)
    line["copies"][0][0], line["done"] = record["run"][0]["end"] - 1, record["run"][0]["end"]
    line["call"].update(client="stale", seq=1)
    record["again"] = []


def swap_a_clients_events(record):
    first = _one(record, "travel")["call"]
    second = next(
        line["call"]
        for line in record["event"]
        if (line["call"]["client"], line["call"]["seq"]) == (first["client"], first["seq"] + 1)
    )
    first["seq"], second["seq"] = second["seq"], first["seq"]


def never_answer(record):
    _one(record, "inspect").update(reply=None, done=None)


def restamp_a_retry(record):
    next(again for again in record["again"] if "stamp" in again["reply"])["reply"]["stamp"] += "0"


def drop_an_output(record):
    lost = _outputs(record, "said")[1]
    record["stream"] = [line for line in record["stream"] if line["message"] is not lost]


def swap_two_outputs(record):
    trades = _outputs(record, "traded")
    first, second = list({message["n"]: dict(message) for message in trades}.values())[:2]
    for message in trades:
        if other := {first["n"]: second, second["n"]: first}.get(message["n"]):
            message.update(stamp=other["stamp"], data=other["data"])


def fall_silent(record):
    record["silence"].append({"since": 0, "until": 5.1})


def wait_too_long(record):
    _one(record, "say", 0)["done"] += 10.1


def stall_a_bystander(record):
    line = _one(record, "say", 0.02)
    record["fault"].insert(
        0, {"what": "kill", "nodes": ["elsewhere"], "since": line["done"], "until": line["done"], "slack": 0}
    )
    line["done"] += 0.6


def pause_for_long(record):
    for move in record["move"][::-20]:
        move["pause_ms"] = 301


def overstate(record):
    status = next(status for status in record["status"] if status["tolerates"] == 2)
    gone = next(copies for copies in status["copies"] if len(copies) == 5)[:1]
    record["fault"].append(
        {"what": "kill", "nodes": gone, "since": status["asked"] - 3, "until": status["at"] + 1, "slack": 0}
    )


FALSIFICATIONS = {
    lose_a_trade: "replay",
    apply_a_walk_twice: "replay",
    serve_a_stale_read: "order",
    swap_a_clients_events: "order",
    never_answer: "outcomes",
    restamp_a_retry: "retries",
    drop_an_output: "outputs",
    swap_two_outputs: "outputs",
    fall_silent: "answers within 5 s",
    wait_too_long: "waits under 10 s",
    stall_a_bystander: "a failure stays local",
    pause_for_long: "moves",
    overstate: "tolerates",
}


def falsify(record):
    """Each falsification must add a breach to the check that is meant for it."""

    def breaches(record):
        return {verdict.name: len(verdict.breaches) for verdict in check(record)}

    verdict, before = Verdict("falsified records are caught"), breaches(record)
    falsifications = caravan_checks.FALSIFICATIONS if "caravan" in record["run"][0] else FALSIFICATIONS
    for falsification, name in falsifications.items():
        falsified = copy.deepcopy(record)
        falsification(falsified)
        verdict.expect(breaches(falsified)[name] > before[name], lambda: f"`{name}` missed {falsification.__name__}")
    return [verdict]
