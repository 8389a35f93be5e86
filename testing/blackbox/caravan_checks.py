"""The promises about follow-ups, the ends of subscriptions and retry records, held against a record of the caravan."""

import bisect
import collections
from types import SimpleNamespace

from .caravan import BARD, HOARDED_BYTES, NOBODY, PLAYER_RECORDS_MIB
from .traffic import name_of
from .verdict import Verdict

RECORD_OVERHEAD = 512  # Bytes: a record's path and id, and its rounding up to 256.


def _committed(serial, *names):
    return [event for event in serial if event.call["event"] in names and "ok" in event.reply]


def letters(record, serial):
    """Each follow-up ends in exactly one way, reaches its receiver wherever that has gone, and keeps its order."""
    verdict, closing, fates = Verdict("follow-ups"), record["closing"][0], collections.defaultdict(list)
    for rider, diary in closing["diaries"].items():
        for place, letter in enumerate(diary["received"]):
            fates[letter].append(("received", rider, place))
        for letter, code in diary["returned"]:
            fates[letter].append(("returned", rider, code))
    for dead in closing["dead_letters"]:
        fates[dead["args"]["letter"]["id"]].append(("dead", name_of(dead["sender"]), dead["code"]))
    tally, last_place = collections.Counter(), {}
    for event in _committed(serial, "write"):
        args, sender = event.call["args"], event.call["to"]
        receiver, route = name_of(args["to"]), (sender, args["to"])
        code = "no_such_context" if args["to"] == NOBODY else "asleep" if "sleeper" in receiver else None
        rejected = "returned" if args["fallback"] == "TakeBack" else "dead", name_of(sender), code
        for letter in range(args["first"], args["first"] + args["count"]):
            got = fates.pop(letter, [])
            received = len(got) == 1 and got[0][:2] == ("received", receiver)
            verdict.expect(received or got == [rejected], lambda: f"letter {letter} of {event} ended as {got}")
            tally[got[0][0] if got else "lost"] += 1
            if received and not code:  # A sleeper's letters may have been retried, which counts as sending them then.
                verdict.expect(got[0][2] > last_place.get(route, -1), lambda: f"letter {letter} of {event} overtook")
                last_place[route] = got[0][2]
    verdict.expect(not fates, lambda: f"{len(fates)} letters were never sent, such as {next(iter(fates.items()))}")
    listed = len(closing["dead_letters"])
    verdict.expect(closing["counted"] == listed, lambda: f"{closing['counted']} dead letters counted, {listed} listed")
    verdict.notes.append(", ".join(f"{count:,} {fate}" for fate, count in tally.items()))
    return verdict


def _incarnations(serial):
    """Each stay of a rider at a path, with the events that began and ended it, and where the rider went."""
    found, present = collections.defaultdict(list), {}

    def arrive(path, event):
        present[path] = SimpleNamespace(arrival=event, departure=None, moved_to=None)
        found[path].append(present[path])

    for event in _committed(serial, "join", "hop", "drive", "strike"):
        name, args = event.call["event"], event.call["args"]
        if name == "join":
            arrive("/camp:{camp}/wagon:{wagon}/rider:{rider}".format(**args), event)
            continue
        if name == "strike":
            source, target = f"/camp:{args['camp']}", None
        else:
            segment = f"/rider:{args['rider']}" if name == "hop" else f"/wagon:{args['wagon']}"
            source, target = args["from"] + segment, args["to"] + segment
        for path in [path for path in present if f"{path}/".startswith(f"{source}/")]:
            stay = present.pop(path)
            stay.departure = event
            if target:
                stay.moved_to = target + path[len(source) :]
                arrive(stay.moved_to, event)
    return found


def subscriptions(record, serial):
    """A subscription brings one incarnation's outputs up to its last, and then says what became of it."""
    verdict, stays, tally = Verdict("ends of subscriptions"), _incarnations(serial), collections.Counter()
    verses, stamps = {}, collections.defaultdict(list)
    for event in _committed(serial, "sing"):
        verses[event.call["to"], event.stamp] = event.call["args"]["verse"]
        stamps[event.call["to"]].append(event.stamp)
    for event in serial:
        if event.call["event"] in ("join", "hop", "drive", "strike"):
            verdict.expect("ok" in event.reply, lambda: f"{event} got {event.reply}, though nothing stood in its way")

    def explains(stay, line):
        path, error, left = line["context"], line["error"], stay.departure
        if stay.arrival.sent > line["confirmed"] or left and left.done < line["asked"]:
            return False
        last = bisect.bisect(stamps[path], left.stamp) if left else len(stamps[path])
        whole = [n for n, _, _ in line["outputs"]] == list(range(line["next"], last + 1)) and line["next"] <= last + 1
        own = len({stamp for _, stamp, _ in line["outputs"]}) == len(line["outputs"]) and all(
            verses.get((path, stamp)) == verse and stay.arrival.stamp < stamp and (not left or stamp < left.stamp)
            for _, stamp, verse in line["outputs"]
        )
        if not left or not error:
            return whole and own and not left and not error
        told = line["ended"] and error["code"] == "no_such_context" and error.get("moved_to") == stay.moved_to
        return whole and own and told and left.sent < line["until"]

    for line in record["subscription"]:
        here, error = stays[line["context"]], line["error"]
        if "next" in line:
            verdict.expect(not line["gaps"] and any(explains(stay, line) for stay in here), lambda: f"{line}"[:900])
            tally["still open" if not error else "moved" if "moved_to" in error else "deleted"] += 1
            continue
        there_throughout = any(
            stay.arrival.done < line["asked"] and (not stay.departure or line["until"] < stay.departure.sent)
            for stay in here
        )
        verdict.expect(error and not line["ended"] and not there_throughout, lambda: f"never confirmed: {line}")
        tally["refused"] += 1
    outputs = sum(len(line["outputs"]) for line in record["subscription"])
    verdict.notes.append(", ".join(f"{count:,} {end}" for end, count in tally.items()) + f"; {outputs:,} outputs")
    return verdict


def scoped_ids(serial):
    """Callers who use the same ids at the same home get their own results. `retries` judges their repeats."""
    verdict, seen = Verdict("ids are scoped to subject and role"), set()
    for event in serial:
        if event.call["to"] == BARD:
            own = event.reply.get("ok") == [event.call["args"]["verse"], ""] and event.stamp not in seen
            verdict.expect(own, lambda: f"{event} got {event.reply}")
            seen.add(event.stamp)
    return verdict


def bounded_records(record):
    """A player is refused at its bound and no sooner. Its retries are still answered, and one `ack` frees it."""
    verdict, bound = Verdict("retry records are bounded"), PLAYER_RECORDS_MIB << 20
    least, most = bound // (HOARDED_BYTES + RECORD_OVERHEAD), bound // HOARDED_BYTES + 1
    for line in record["hoard"]:
        verdict.expect(least <= line["results"] <= most and all(line["retries"]) and line["freed"], lambda: f"{line}")
    verdict.expect(record["hoard"], lambda: "the bound was never met")
    verdict.notes.append(f"refused after {sorted({line['results'] for line in record['hoard']})} results")
    return verdict


def _received(record):
    return record["closing"][0]["diaries"]["ann0"]["received"]


def _ended(record):
    return next(line for line in record["subscription"] if line["outputs"] and "moved_to" in (line["error"] or {}))


def lose_a_letter(record):
    _received(record).pop()


def deliver_a_letter_twice(record):
    _received(record).append(_received(record)[0])


def reverse_letters(record):
    _received(record).reverse()


def lose_a_dead_letter(record):
    record["closing"][0]["dead_letters"].pop()
    record["closing"][0]["counted"] -= 1


def end_before_the_last_output(record):
    _ended(record)["outputs"].pop()


def never_end(record):
    _ended(record)["error"] = None


def name_no_new_owner(record):
    del _ended(record)["error"]["moved_to"]


def share_a_record(record):
    first, second = [line for line in record["event"] if line["call"]["to"] == BARD and line["call"]["seq"] == 1][:2]
    second["reply"] = first["reply"]


def pass_the_bound(record):
    record["hoard"][0]["results"] += 3


def forget_a_record(record):
    record["hoard"][0]["retries"][0] = False


FALSIFICATIONS = {
    lose_a_letter: "follow-ups",
    deliver_a_letter_twice: "follow-ups",
    reverse_letters: "follow-ups",
    lose_a_dead_letter: "follow-ups",
    end_before_the_last_output: "ends of subscriptions",
    never_end: "ends of subscriptions",
    name_no_new_owner: "ends of subscriptions",
    share_a_record: "ids are scoped to subject and role",
    pass_the_bound: "retry records are bounded",
    forget_a_record: "retry records are bounded",
}
