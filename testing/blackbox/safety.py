"""The promises that hold however slow the machines are: answers, order, retries and outputs."""

import collections
import heapq

from .model import WRITE, Model
from .verdict import Verdict, outcome

RETRY_WINDOW = 600
RESUME_WINDOW = 10
HTTP_STATUS = {"ok": 200, "rejected": 422}


def replay(record, serial):
    """Every reply, the closing reads' too, is what stamp order gives. This also finds a lost or doubled event."""
    verdict, seen = Verdict("replay"), collections.Counter()
    before = min(serial, key=lambda event: event.sent).reply["ok"] if record["run"][0]["shared"] else {}
    model, last_stamp = Model(before.get("players", 0), before.get("gold", 0)), None
    for event in serial:
        expected, got = model.run(event.call), outcome(event.reply)
        event.uses, event.outputs = model.uses, model.outputs
        verdict.expect(
            got == expected and event.stamp != last_stamp,
            lambda: f"{event}: got {got} at {event.stamp}, where the model has {expected} after {last_stamp}"[:700],
        )
        last_stamp = event.stamp
        seen[event.call["event"], got[1] if got[0] == "rejected" else "ok"] += 1
    verdict.notes.append(f"{len({name for name, _ in seen})} kinds of event, {len(seen)} pairs of kind and outcome")
    return verdict


def _precedence(events):
    """Edges for the conflicts and each client's order. `events` is in stamp order; later nodes only join edges."""
    after, groups = [[] for _ in events], {}
    for index, event in enumerate(events):
        for key, mode in event.uses.items():
            last_mode, gate, members = groups.get(key, (None, None, []))
            if mode != last_mode or mode == WRITE:
                gate = members[0] if members else None
                if len(members) > 1:
                    gate = len(after)
                    after.append([])
                    for member in members:
                        after[member].append(gate)
                members = []
                groups[key] = mode, gate, members
            members.append(index)
            if gate is not None:
                after[gate].append(index)
    by_client = sorted(range(len(events)), key=lambda index: (events[index].client, events[index].seq))
    for earlier, later in zip(by_client, by_client[1:]):
        if events[earlier].client == events[later].client:
            after[earlier].append(later)
    return after


def one_order(serial):
    """Builds the promised order: an event may go next if no other that is left was answered before it was sent."""
    verdict, after = Verdict("order"), _precedence(serial)
    waiting, placed = [0] * len(after), [False] * len(after)
    for successors in after:
        for node in successors:
            waiting[node] += 1
    sent = [event.sent for event in serial] + [0] * (len(after) - len(serial))
    ready = sorted((sent[node], node) for node, count in enumerate(waiting) if not count)
    for due in sorted(range(len(serial)), key=lambda index: serial[index].done):
        while not placed[due] and ready and ready[0][0] <= serial[due].done:
            _, node = heapq.heappop(ready)
            placed[node] = True
            for successor in after[node]:
                waiting[successor] -= 1
                if not waiting[successor]:
                    heapq.heappush(ready, (sent[successor], successor))
        verdict.expect(placed[due], lambda: f"{serial[due]} must follow itself, or an event sent after its reply")
        if not placed[due]:
            break
    return verdict


def _clock_is_wrong(record, at):
    return any(
        "clock" in fault["what"] and fault["since"] <= at <= fault["until"] + fault["slack"]
        for fault in record["fault"]
    )


def outcomes(record, events):
    """Every well-formed call ends in `ok` or `rejected`, with the right codes on the way."""
    verdict = Verdict("outcomes")
    for event in events:
        kind, code = outcome(event.reply)
        final = kind != "error" or code == "expired" and _clock_is_wrong(record, event.sent)
        status = kind == "error" or event.reply.get("status") in (None, HTTP_STATUS[kind])
        on_the_way = all(
            code in ("unavailable", "overloaded") and http in (None, 429, 503) for *_, code, http in event.errors
        )
        verdict.expect(final and status and on_the_way, lambda: f"{event}: {event.reply or 'never answered'}")
    return verdict


def retries(record, events):
    verdict, by_id, expired = Verdict("retries"), {(event.client, event.seq): event for event in events}, 0
    for again in record["again"]:
        event, got = by_id[again["client"], again["seq"]], outcome(again["reply"])
        same = got == outcome(event.reply) and again["reply"].get("stamp") == event.stamp
        # HTTP's Date has whole seconds, so `at` may be up to a second before the sending.
        may_expire = event.acks or again["at"] - event.sent > RETRY_WINDOW - 1 or _clock_is_wrong(record, again["at"])
        expired += got == ("error", "expired")
        verdict.expect(
            same or may_expire and got == ("error", "expired"), lambda: f"{event}: {event.reply}, then {again}"
        )
    resent = sum(len(event.copies) > 1 for event in events)
    verdict.notes.append(f"{expired:,} expired; besides, {resent:,} events were sent again while open")
    return verdict


def outputs(record, serial):
    verdict, emitted = Verdict("outputs"), collections.defaultdict(dict)
    for event in serial:
        for room, data in event.outputs:
            emitted[room][event.stamp] = event, data
    numbered, following, last_heard = collections.defaultdict(dict), collections.defaultdict(lambda: 1), {}
    skipped = collections.defaultdict(set)
    for line in record["stream"]:
        message = line["message"]
        room, op = message.get("context"), message["op"]
        stream = line["subscriber"], room
        if op == "output":
            stamp, n = message["stamp"], message["n"]
            verdict.expect(
                n == following[stream]
                and numbered[room].setdefault(n, stamp) == stamp
                and emitted[room].get(stamp, (None, None))[1] == message["data"],
                lambda: f"{line} is not output {following[stream]}, as emitted and as others saw it",
            )
            following[stream] = n + 1
        elif op == "gap":
            away = line["opened"] - last_heard.get(stream, record["run"][0]["start"])
            verdict.expect(away > RESUME_WINDOW, lambda: f"{line} after {away:.1f} s")
            skipped[stream].update(range(following[stream], message["next"]))
            following[stream] = message["next"]
        elif op == "error":
            verdict.expect(message["error"].get("retry"), lambda: f"{line}")
        if op in ("output", "gap"):
            last_heard[stream] = line["at"]
    for room in record["run"][0]["rooms"]:
        for subscriber in ("steady", "restless"):
            got = following[subscriber, room] - 1
            verdict.expect(
                got == len(emitted[room]), lambda: f"{subscriber} got {got} of {room}'s {len(emitted[room])}"
            )
        stamps = [stamp for _, stamp in sorted(numbered[room].items()) if stamp in emitted[room]]
        _check_output_order(verdict, room, [emitted[room][stamp][0] for stamp in stamps])
    verdict.notes.append(f"{sum(map(len, skipped.values())):,} outputs were skipped by gaps")
    return verdict


def _check_output_order(verdict, room, events):
    last_seq, last_stamps = {}, collections.defaultdict(dict)
    for event in events:
        in_order = event.seq > last_seq.get(event.client, 0)
        last_seq[event.client] = event.seq
        for key, mode in event.uses.items():
            stamps = last_stamps[key]
            in_order &= all(stamp < event.stamp for other, stamp in stamps.items() if other != mode or mode == WRITE)
            stamps[mode] = max(event.stamp, stamps.get(mode, ""))
        verdict.expect(in_order, lambda: f"at {room}, the output of {event} came too late, or twice")
