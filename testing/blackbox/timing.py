"""The promises about time and about `tolerates`. They can only be judged on machines with room to spare."""

import bisect
import collections

from .traffic import owner_of
from .verdict import Verdict, percentile

ANSWER_LIMIT = 5
WAIT_LIMIT = 10
PAUSE_LIMIT = 0.3
WAITED = 0.5  # Longer than this is waiting: it is the least that a silent leader costs.
NOTICING = 2  # How long `tolerates` may overstate after a silent failure.
COMING_BACK = 3  # A node counts as failed for this long after it is started or reconnected.
TOLERANCE, QUORUM = 2, 3
ORDERLY = {"drain", "join", "restart"}  # Clients must not notice these, so they excuse nothing.
STILL_A_COPY = ORDERLY | {"slow disk", "full disk", "lossy", "clock ahead", "clock behind"}


def faults_during(record, since, until, after=COMING_BACK):
    return [
        fault
        for fault in record["fault"]
        if fault["since"] <= until and since <= fault["until"] + fault["slack"] + after
    ]


def _title(record, fault):
    return f"{fault['what']} of {','.join(fault['nodes'])} at {fault['since'] - record['run'][0]['start']:.0f} s"


def answers(record, events):
    verdict = Verdict("answers within 5 s")
    for silence in record["silence"]:
        verdict.expect(silence["until"] - silence["since"] <= ANSWER_LIMIT, lambda: f"{silence}")
    verdict.examined = sum(len(event.copies) for event in events)
    longest = max((silence["until"] - silence["since"] for silence in record["silence"]), default=None)
    verdict.notes.append(f"longest: {longest:.2f} s" if longest else "none took 2 s")
    return verdict


def waits(record, events):
    """A wait is counted from the end of a fault that is beyond the tolerance, or that the protocol lets refuse calls."""
    verdict, longest = Verdict("waits under 10 s"), collections.defaultdict(float)
    for event in events:
        since = event.sent
        for fault in faults_during(record, event.sent, event.done) if event.done - event.sent > WAITED else []:
            longest[_title(record, fault)] = max(longest[_title(record, fault)], event.done - event.sent)
            if len(fault["nodes"]) > TOLERANCE or "clock" in fault["what"] and event.copies[0][1] in fault["nodes"]:
                since = max(since, fault["until"] + fault["slack"])
        verdict.expect(event.done - since <= WAIT_LIMIT, lambda: f"{event}")
    all_waits = [event.done - event.sent for event in events]
    verdict.notes.append(
        f"p50 {percentile(all_waits, 0.5) * 1000:.0f} ms, p99 {percentile(all_waits, 0.99) * 1000:.0f} ms"
    )
    verdict.notes += [f"longest wait {wait:5.2f} s: {title}" for title, wait in longest.items()]
    return verdict


class Map:
    """Which contexts an event needs, and where they were."""

    def __init__(self, record):
        self.samples, self.moves = record["placement"], record["move"]
        self.times = [sample["at"] for sample in self.samples]
        rooms = record["run"][0]["rooms"]
        self.known = {"/", *rooms, *map(owner_of, rooms)}

    def needs(self, call):
        to, name, args = call["to"], call["event"], call["args"]
        if name in ("audit", "collect", "set_tax"):
            return {path for path in self.known if path.startswith(to)}
        if name == "travel":
            paths = [args["from"], args["to"]]
        elif "room" in args:
            paths = [to, f"{to}/room:{args['room']}"]
        else:
            paths = [to, f"/region:{args['region']}"] if "region" in args else [to]
        return {path if path in self.known else owner_of(path) for path in paths}

    def hosts(self, paths, since, until):
        samples = self.samples[max(0, bisect.bisect(self.times, since) - 2) : bisect.bisect(self.times, until) + 1]
        moves = [move for move in self.moves if move["since"] <= until and since - 2 <= move["until"]]
        seen = {sample["hosts"].get(path) for sample in samples for path in paths}
        return seen | {move["to"] for move in moves if any(path.startswith(move["context"]) for path in paths)}


def bystanders(record, events):
    """Every event that waited during a fault has one of the protocol's excuses."""
    verdict, world, excused, by_fault = Verdict("a failure stays local"), Map(record), [], collections.Counter()
    suspects = []
    for event in events:
        faults = faults_during(record, event.sent, event.done, WAIT_LIMIT)
        if any(len(fault["nodes"]) > TOLERANCE for fault in faults) or not faults:
            continue
        verdict.examined += 1
        if event.done - event.sent > WAITED / 2:
            recent = faults_during(record, event.sent, event.done)
            failed = {node for fault in recent if fault["what"] not in ORDERLY for node in fault["nodes"]}
            needs = world.needs(event.call)
            if failed & (world.hosts(needs, event.sent, event.done) | {node for _, node in event.copies}):
                excused.append((event, needs))
            else:
                dialling = sum(until - since for since, node, until in event.dials if node in failed)
                suspects.append((event, needs, faults[-1], dialling))
    excused.sort(key=lambda pair: pair[0].sent)
    unfinished = []
    for event, needs, fault, dialling in suspects:
        unfinished = [pair for pair in unfinished if pair[0].done > event.sent]
        while excused and excused[0][0].sent < event.done:
            unfinished.append(excused.pop(0))
        # What it waited beyond its client's dialling of failed nodes, and beyond every event that may have held it up.
        since = event.sent + dialling
        for other, its_needs in unfinished:
            follows = other.client == event.client and other.seq < event.seq
            if follows or len(its_needs) > 1 and its_needs & needs and other.sent < event.done:
                since = max(since, other.done)
        if event.done - since > WAITED:
            verdict.breaches.append(
                f"{event}; on {world.hosts(needs, event.sent, event.done)}; {_title(record, fault)}"
            )
            by_fault[_title(record, fault)] += 1
        unfinished.append((event, needs))
    verdict.notes += [f"{count:,} waited without cause: {title}" for title, count in by_fault.items()]
    return verdict


def moves(record, events):
    """The pauses that moves report, and what clients felt during those that met no fault."""
    verdict, world, felt, others = Verdict("moves"), Map(record), [], []
    done = [move for move in record["move"] if move["pause_ms"] and move["since"] > record["run"][0]["start"]]
    times, last_done, unhindered = [event.sent for event in events], {}, set()
    for event in events:
        if last_done.get(event.client, 0) < event.sent and "/room:" in event.call["to"]:
            unhindered.add(event)
        last_done[event.client] = max(event.done, last_done.get(event.client, 0))
    for move in done:
        if faults_during(record, move["since"], move["until"] + 1, WAIT_LIMIT):
            continue
        felt.append(0)
        for event in unhindered.intersection(
            events[bisect.bisect(times, move["since"]) : bisect.bisect(times, move["until"])]
        ):
            if any(path.startswith(move["context"]) for path in world.needs(event.call)):
                felt[-1] = max(felt[-1], event.done - event.sent)
            else:
                others.append(event.done - event.sent)
                verdict.expect(others[-1] < PAUSE_LIMIT, lambda: f"{event} during {move}")
    for name, pauses in ("reported", [move["pause_ms"] / 1000 for move in done]), ("felt", felt):
        summary = f"{name} pause of {len(pauses)} moves: p99 {percentile(pauses, 0.99) * 1000:.0f} ms"
        verdict.expect(percentile(pauses, 0.99) < PAUSE_LIMIT, lambda: summary)
        verdict.notes.append(summary)
    verdict.notes.append(f"other contexts meanwhile: p99 {percentile(others, 0.99) * 1000:.0f} ms")
    return verdict


def tolerates(record):
    """It never counts a replica on a node that we have taken away, and it is whole again at the end."""
    verdict = Verdict("tolerates")
    for status in record["status"]:
        gone = {
            node
            for fault in record["fault"]
            if fault["what"] not in STILL_A_COPY
            and fault["since"] + fault["slack"] + NOTICING < status["asked"]
            and status["at"] < fault["until"]
            for node in fault["nodes"]
        }
        if gone:
            most = min(TOLERANCE, *(len(set(copies) - gone) - QUORUM for copies in status["copies"]))
            verdict.expect(status["tolerates"] <= max(0, most), lambda: f"{sorted(gone)} are gone, yet {status}")
    closing = record["status"][-8:]
    verdict.expect(any(status["tolerates"] == TOLERANCE for status in closing), lambda: f"at the end: {closing[-1:]}")
    return verdict
