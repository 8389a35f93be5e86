"""Judges a record of `record_rig` against the promises. The ids are those of the list of promises."""

import bisect
import collections
import itertools
import json
import math
import re

from support.record_clients import HEROES
from support.record_model import FailedError, GoneError, Model, Order, PanicError, fails

UNFORETOLD = re.compile(r"~t\[[^\]]*\]|~u\w+|~k\w+=\w+")
GRACE_S = 4
# Clocks are compared in whole milliseconds, and a node counts one for 10 s after it has heard it.
CLOCKS_HEARD_S = 10
# So long after a fault a shard may still count as silent, and may not have heard of the latest era.
SILENCE_S = 60
# The promises that one step of a program puts to the test.
STEPS = {
    "add": "P149",
    "sum": "P149",
    "drain": "P149",
    "push": "N9",
    "recent": "N9",
    "forget": "N9",
    "move": "N14",
    "fetch": "N14",
    "range": "N49",
    "back": "N49",
    "rank": "N50",
    "page": "N50",
    "count": "P150",
    "nth": "P150",
    "len": "N51",
    "ends": "N51",
    "names": "N51",
    "clear": "N51",
    "season": "N51",
    "born": "P98",
    "named": "P156",
    "where": "P156",
    "fail": "P22",
    "panic": "P22",
}
FAULTS = {
    "wipe": "P2",
    "rewound": "P2 P144",
    "reboot": "P144",
    "power": "P4",
    "blackout": "P3 P4 N1",
    "add": "P102",
    "three_disks": "N134",
    "slow": "P13",
}
STEP = re.compile(r'\["({})"'.format("|".join(STEPS)))


def difference(seen, wanted, where=""):
    if isinstance(seen, dict) and isinstance(wanted, dict):
        key = next(key for key in [*seen, *wanted] if seen.get(key, "nothing") != wanted.get(key, "nothing"))
        return difference(seen.get(key, "nothing"), wanted.get(key, "nothing"), f"{where}/{key}")
    return f"{where} is {str(seen)[:150]}, and should be {str(wanted)[:150]}"


class Judge:
    def __init__(self, options, record):
        self.options, self.window = options, options.get("window", 600)
        self.cases, self.broken, self.figures = (
            collections.Counter(),
            collections.defaultdict(list),
            collections.Counter(),
        )
        self.of = collections.defaultdict(list)
        for entry in record:
            self.of[entry["is"]].append(entry)
        self.model, self.order = Model(), Order()
        self.restored = self.of["restored"][0]["stamp"] if self.of["restored"] else None
        self.is_piecemeal = bool(self.restored) and "piecemeal" in options
        if self.is_piecemeal and self.of["feed"]:
            self.of["feed"][0] = self.of["feed"][0] | {
                "records": self.of["restored"][0]["earlier"] + self.of["feed"][0]["records"]
            }
        self.stays = collections.defaultdict(list)
        self.outputs, self.sends, self.tasks, self.retirements, self.keys = {}, {}, {}, {}, {}
        self.hosts = {}
        self.fetched = {id: entry["time"] for entry in reversed(self.of["batch"]) for id in entry["ids"]}
        self.revisions, self.unique_ids, self.last_mail, self.lapses, self.applied = {None: -1}, set(), {}, {}, {}
        self.retried = {entry["id"] for entry in self.of["letter"] if entry["deed"] == "retry"}
        self.discarded, self.timers = {entry["id"] for entry in self.of["letter"] if entry["deed"] == "discard"}, {}
        self.deploys = [
            fault["time"] for fault in self.of["fault"] if fault["sort"] == "deploy" and len(fault["nodes"]) == 1
        ]
        lanes = [lane for entry in self.of["why"] for lane in entry["answer"].get("lanes", [])]
        self.is_starved = not lanes or max(lane["time"]["core"] for lane in lanes) > 0.25  # Then no time is judged.
        self.figures["starved"] = int(self.is_starved)
        closed = next((entry["time"] for entry in self.of["closed"] + self.of["rest"]), 0)
        facts = [record["data"] for entry in self.of["feed"] for record in entry["records"]]
        self.is_at_rest = not self.of["restless"] and not any(
            fact["sort"] != "upgrade" and fact["now"] > closed * 1000 - 1000 for fact in facts
        )
        self.rest = self.of["rest"][0]["time"] if self.of["rest"] else 0

    def judge(self, promises, holds, why):
        if self.is_starved and promises in ("P39", "P42", "P81", "P84", "N123"):
            return holds
        for promise in promises.split():
            self.cases[promise] += 1
        if not holds:
            why = str(why() if callable(why) else why)
            self.broken[
                promises.split()[0] + (" " + why.partition(":")[0] if why.startswith("record-") else "")
            ].append(why)
        return holds

    def faults_within(self, begin, end, node=None):
        return [
            fault
            for fault in self.of["fault"]
            if fault["sort"] != "none"
            and fault["time"] < end
            and fault.get("ended", end) > begin
            and (node is None or node in fault["nodes"])
        ]

    def run(self):
        self.judge_the_run()
        if self.of["feed"]:
            self.judge_calls()
            if self.replay():
                self.judge_order()
                self.judge_what_is_left()
                self.judge_subscriptions()
                self.judge_ends_of_mirrors()
                self.judge_visits()
                self.count_faults()
            self.judge_feed()
            for promise in self.of["restored"][0]["by"].split() if self.restored else ():
                self.cases[promise] += len(self.calls)
        return self

    def judge_the_run(self):
        for entry in self.of["crash"]:
            self.judge("P118", False, f"n{entry['node']} ended by itself with {entry['code']}: {entry['log']}")
        for entry in self.of["log"]:
            panics = [line for line in entry["lines"] if "panicked" in line and "record_parts.in" not in line]
            self.judge("P118", not panics, f"n{entry['node']}: {panics[:2]}")
        for _ in self.of["healed"]:
            self.judge(
                "P6",
                not self.of["not_whole"],
                lambda: f"not whole a minute after the last fault: {self.of['not_whole'][0]['status']}",
            )
        for entry in self.of["no_restore"]:
            self.judge("P140", False, entry["why"])
        for entry in self.of["no_rescue"]:
            self.figures["rescues that were not called whole"] += 1
            self.judge("P105", entry["code"] == 4 and len(entry["disks"]) < len(entry["nodes"]), entry)
        for entry in self.of["no_backup"]:
            self.figures["backups that failed"] += 1
            self.judge("N123", self.faults_within(entry["time"] - 40, entry["time"]), entry["why"])
        self.cases["N123"] += len(self.of["backup"])
        for entry in self.of["unanswered"]:
            self.judge(
                "P42",
                False,
                (
                    f"n{entry['node']} answered pings, and for 6.5 s not a call to {entry['to']}, from "
                    f"{entry['since']:.2f}"
                ),
            )
        for fault in self.of["fault"]:
            self.figures["fault " + fault["sort"] + " (rewound)" * fault.get("rewound", 0)] += 1
        self.figures["moves"] = sum(entry["code"] == 200 for entry in self.of["move"])
        self.pauses = [
            entry["pause_ms"]
            for entry in self.of["move"]
            if entry["code"] == 200 and not self.faults_within(entry["time"] - 5, entry["time"])
        ]

    def judge_calls(self):
        """Sorts the calls and the facts by stamp, and judges what needs no model."""
        self.facts, self.calls, by_id, by_seq = collections.defaultdict(list), {}, {}, {}
        for call in self.of["call"]:
            by_id[call["args"].get("id")] = by_seq[call["who"], call["client"], call["seq"]] = call
        for record in self.of["feed"][0]["records"]:
            if record["data"]["sort"] == "upgrade":
                self.judge("P109", record["data"]["got"] == "1", record)
                continue
            self.facts[record["stamp"]].append(
                fact := record["data"] | {"caller": record["caller"], "record": record["id"]}
            )
            if fact["sort"] == "call":
                call = by_id.get(fact["id"])
                if self.judge(
                    "P145" if not self.restored else "P107", call, f"{fact} belongs to no call that may be applied"
                ):
                    if self.judge("P28 P33", fact["id"] not in self.applied, f"{fact['id']} was applied twice"):
                        self.applied[fact["id"]], self.calls[record["stamp"]] = record["stamp"], call
        for call in self.of["call"]:
            reply, applied = call["reply"] or {}, self.applied.get(call["args"].get("id"))

            def label(call=call, reply=reply):
                return (
                    f"{call['who']} {call['client']} {call['seq']} {call['to']} {call['event']} "
                    f"{str(call['args'])[:200]}: {reply}"
                )

            if stamp := reply.get("stamp"):
                self.judge(
                    "P18", self.calls.setdefault(stamp, call) is call, lambda: f"two events have the stamp {stamp}"
                )
                if call["event"] in ("run", "away") and "ok" in reply:
                    self.judge(
                        "P154 P1", applied == stamp, lambda applied=applied: f"the feed has it at {applied}: {label()}"
                    )
                elif call["event"] in ("run", "away"):
                    self.judge("P21", not applied, lambda: f"it was applied too: {label()}")
            elif error := reply.get("error"):
                self.figures["final " + error["code"]] += not error["retry"]
                if call.get("given_up"):
                    self.judge("P61", not applied, label)
                elif call["event"] in ("nothing", "mail") or call["args"].get("program") == 7:
                    self.judge("P31 N7 N95 N93", not applied, label)
                elif not call["client"]:
                    self.judge("P132", error["code"] == "outcome_unknown" or error["retry"] and not applied, label)
                else:
                    self.judge(
                        "P36 P29",
                        error["code"] == "expired" and call["answered"] - call["at"] / 1000 > self.window - 0.1,
                        label,
                    )
                    if applied:
                        fact = next(fact for fact in self.facts[applied] if fact["sort"] == "call")
                        self.judge(
                            "P30 P31",
                            fact["now"] < call["answered"] * 1000 + 20,
                            lambda fact=fact, call=call: (
                                f"it was applied at {fact['now']}, after {call['answered']:.3f}: {label()}"
                            ),
                        )
                    self.cases.update(["P30", "P31", "P35"])
            elif call["client"] and not call.get("is_old"):
                self.judge(
                    "P23",
                    False,
                    lambda call=call: (
                        f"it never got an outcome, after {call.get('errors')}, {call.get('last_error')}: {label()}"
                    ),
                )
            if "errors" in call and reply and not self.restored:
                self.cases["P42"] += call["copies"] * (not self.is_starved)
                self.cases["N21"] += "`at` is in the future" in call.get("last_error", "")
                self.cases["N98"] += bool(call["errors"]["unauthorized"])
                self.cases["P23"] += 1
                self.cases["P37"] += "errors" in call and "last_error" in call
                self.cases["P36"] += bool(
                    self.options["faults"].count("clock")
                    and any(fault["sort"] == "clock" for fault in self.faults_within(call["sent"], call["answered"]))
                )
                self.figures["longest wait, ms"] = max(
                    self.figures["longest wait, ms"], int((call["answered"] - call["sent"]) * 1000)
                )
                if self.options.get("judges_waits"):
                    self.judge(
                        "P39",
                        call["answered"] - call["sent"] < 10,
                        lambda call=call: (
                            f"{call['answered'] - call['sent']:.1f} s, {call['errors']}, "
                            f"{call.get('last_error')}: {label()}"
                        ),
                    )
        for again in self.of["again"]:
            call, reply = by_seq.get(tuple(again["id"])), again["reply"] or {}
            if (
                not call
                or not call["reply"]
                or call["event"] in ("ask", "loom.find", "loom.visit")
                or not reply
                or reply.get("error", {}).get("retry")
            ):
                continue
            is_expired = reply.get("error", {}).get("code") == "expired"

            def label(again=again, call=call):
                return f"{again} after {call}"

            if again.get("other"):
                if again["time"] - call["at"] / 1000 < self.window - 0.1:
                    self.judge("P145", is_expired, label)
            elif "stamp" in call["reply"]:
                is_same = all(reply.get(key) == call["reply"].get(key) for key in ("stamp", "ok", "rejected"))
                if again["time"] - call["at"] / 1000 > self.window - 0.1 or again["acked"] >= call["seq"]:
                    self.judge("P30 P38" + " N129" * bool(self.restored), is_same or is_expired, label)
                else:
                    self.judge(
                        "P29 P38 N18" + " N129" * bool(self.restored) + " P32" * (call["to"].count("/") > 1),
                        is_same,
                        label,
                    )

    # Running the events again.

    def replay(self):
        looks = [
            (update["stamp"], 1, self.judge_update, mirror, update)
            for mirror in self.of["mirror"]
            if self.goes_forward(mirror)
            for update in mirror["log"]
            if "stamp" in update
        ]
        looks += [
            (backup["stamp"], -1, self.judge_backup, backup, None)
            for backup in self.of["backup"]
            if "contexts" in backup
        ]
        looks += [(stamp, 0, self.run_event, stamp, None) for stamp in {*self.facts, *self.calls}]
        for _, _, look, *arguments in sorted(looks, key=lambda look: look[:2]):
            look(*arguments)
            if len(self.broken.get("P18", ())) > 3:
                return False
        return True

    def play(self, it, program):
        try:
            got = self.model.run(it, program)
            if any(effect[0] == "parcel" for effect in self.model.effects):
                self.cases["N15"] += 1
                raise PanicError
            return "ok", got
        except FailedError as failure:
            return "failed", failure.args[0]
        except (PanicError, GoneError) as failure:
            self.model.take_back((0, 0, 0))
            del self.model.touched[:]
            return "no_such_context" if isinstance(failure, GoneError) else "handler_failed", ""

    def compare(self, stamp, what, seen, wanted, label):
        plain = UNFORETOLD.sub(lambda found: found[0][:2], seen[1])
        is_same = seen[0] == wanted[0] and (
            plain == wanted[1] or "?" in wanted[1] and re.fullmatch(re.escape(wanted[1]).replace(r"\?", "[01]"), plain)
        )
        self.judge("P18 P17 N13 P25" + what, is_same, lambda: f"{stamp} gave {seen}, and should give {wanted}: {label}")

    def run_event(self, stamp, _):
        model, call, facts = self.model, self.calls.get(stamp), self.facts.get(stamp, [])
        reply = (call or {}).get("reply") or {}
        reply = reply if reply.get("stamp") == stamp else {}
        main = [fact for fact in facts if fact["sort"] != "leave" or fact["got"] in ("left", "lapsed")]
        self.judge("P154", len(main) <= 1 and (main or not facts), f"{stamp} has the facts {facts}")
        fact = main[0] if main else None
        seen = ("ok", reply["ok"]) if "ok" in reply else ("ok", fact["got"]) if fact else None
        if rejected := reply.get("rejected"):
            seen = rejected["code"], rejected.get("fields", {}).get("got", "")
        if not seen:
            return
        model.begin(fact and fact["now"])
        if (
            seen[0] == "handler_failed"
            and self.deploys
            and not re.search("as asked|[Pp]arcel|i64", rejected["message"])
            and call["answered"] > self.deploys[0]
            and call["sent"] < self.deploys[-1] + 5
        ):
            self.figures["events that met an old node"] += 1
        elif seen[0] == "handler_failed" and "the directory of names has yet to hear" in rejected["message"]:
            self.figures["calls that gave up on a deleted hero's name"] += 1
            self.judge("P98", self.may_give_up(call), f"it has not waited for half a retry window: {call}")
        elif call and call["event"] == "loom.find":
            self.judge_find(call, seen)
        elif (
            call
            and (host := self.hosts.get(call["args"].get("visit")))
            and host is not model.find(call["to"].rstrip("/"))
        ):
            self.judge_way_to_host(call, rejected or {}, host)
        elif call and not (it := model.find(call["to"].rstrip("/"))):
            self.compare(stamp, " P21", (seen[0], ""), ("no_such_context", ""), call)
            self.judge_moved_to(call, rejected or {})
        elif call and "program" in call["args"]:
            wanted = self.play(it, json.loads(call["args"]["program"]))
            if (
                wanted[0] == "ok"
                and seen[0] == "handler_failed"
                and '"born"' in call["args"]["program"]
                and '"panic"' in call["args"]["program"]
            ):
                model.take_back((0, 0, 0))
            elif seen[0] != "handler_failed" or not (
                '"born"' in call["args"]["program"] and '"panic"' in call["args"]["program"]
            ):
                what = {"ask": " P151 N2", "read": " N2", "away": " N16", "run": ""}[call["event"]] + " P158" * (
                    seen[0] == "failed"
                )
                self.compare(
                    stamp,
                    " ".join([what, *{STEPS[step] for step in STEP.findall(call["args"]["program"])}]),
                    seen,
                    wanted,
                    call,
                )
        elif call and call["event"] == "loom.visit":
            is_here = call["args"]["visit"] in it.visits
            self.judge(
                "P152", seen[0] == "ok" and (seen[1]["ended"] is None) == is_here, f"{call}, and it is here: {is_here}"
            )
            elsewhere = [
                other.path for other in model.at.values() if call["args"]["visit"] in other.visits and other is not it
            ]
            self.judge("P152", not elsewhere, f"{call}, and it goes on at {elsewhere}")
        elif call and call["event"] == "loom.leave" and not fact:
            self.judge("N39", call["args"]["visit"] not in it.visits, f"the visit goes on after {call}")
        elif self.judge("P154", fact, f"no fact for {call}"):
            self.run_background(stamp, fact)
        left = sorted((fact["id"], fact["got"], fact["path"]) for fact in facts if fact["sort"] == "leave")
        wanted = sorted(effect[1:] for effect in model.effects if effect[0] == "leave")
        if left or wanted:
            self.judge("P152 N39", left == wanted, f"{stamp} ended the visits {left}, and should end {wanted}")
        self.order.touch(stamp, model.touched)
        self.take_effects(stamp, call, reply, str(seen[1]))

    def may_give_up(self, call):
        steps = [
            abs(fault.get("step", 0)) for fault in self.faults_within(call["sent"] - CLOCKS_HEARD_S, call["answered"])
        ]
        return call["answered"] - call["at"] / 1000 + sum(steps) > self.window / 2 - 0.1

    def run_background(self, stamp, fact):
        model, sort, (id, _, more) = self.model, fact["sort"], fact["id"].partition(" ")
        if not self.judge("P17", it := model.find(fact["path"]), f"{stamp}: {fact} ran where no context is"):
            return
        program, origin = None, None
        if sort == "join":
            self.hosts[id] = it
            model.put(it.visits, id, fact["got"])
            model.step(it, "add", 1)
        elif sort == "leave":
            if self.judge("P152", id in it.visits, f"{stamp}: {fact} ends no visit"):
                model.leave(it, id, fact["got"])
                self.lapses[id] = fact
        elif sort == "retire":
            self.judge("P18", fact["got"] == str(it.own["value"]), f"{stamp}: {fact}, with {it.own['value']}")
            self.judge("N11", self.retirements.pop(id, None) is it, f"{stamp}: {fact} was asked of a namesake")
            if int(fact["got"]) % 2 == 0:
                model.delete(it)
        elif sort == "ring":
            origin = next((timer for timer in it.timers.values() if timer["id"] == id), None)
            self.judge("P130", id not in self.retried, f"{stamp}: {fact} is a dead letter that panics")
            if self.judge("P87", origin, f"{stamp}: {fact} fired, and is not set there"):
                origin["periods"] += 1 + int(more)
                due = origin["set"] + origin["periods"] * origin["delay"]
                self.judge(
                    "P87" if origin["sort"] == "timer" else "P88",
                    fact["now"] >= due - 20 * ("clock" in self.options["faults"]),
                    f"{stamp}: {fact} was due at {due}: {origin}",
                )
                if origin["sort"] != "timer":
                    self.judge(
                        "N33",
                        fact["now"] < due + origin["delay"] + 12000 if origin["sort"] == "every" else more == "0",
                        f"{stamp}: {fact} for {due}: {origin}",
                    )
                else:
                    del it.timers[origin["name"]]
                fact["earliest"] = origin["began"] + origin["periods"] * origin["delay"] / 1000
                program = origin["program"]
        elif sort == "task":
            origin = self.tasks.get(id)
            if self.judge(
                "P96", origin and "mark" not in origin and origin["context"] is it, f"{stamp}: {fact} for {origin}"
            ):
                origin["mark"], program = more, origin["program"]
        elif sort == "back" and id in self.timers and id in self.retried:
            pass
        elif self.is_piecemeal and id in self.retried and "end" in (origin := self.sends.get(id, {})):
            self.judge("P89 N131", False, f"{stamp}: {fact} for {origin}")
            program = origin["program"] if sort == "mail" else None
        elif self.judge(
            "P89 P92", (origin := self.sends.get(id)) and "end" not in origin, f"{stamp}: {fact} for {origin}"
        ):
            origin["end"] = sort
            if id in self.retried:
                self.cases["P93"] += 1
                program = origin["program"] if sort == "mail" else None
            elif sort == "back":
                is_at_address = any(
                    stay["context"] is it and stay["from"] >= origin["stamp"] for stay in self.stays[origin["from"]]
                )
                self.judge(
                    "P91",
                    it is origin["sender"],
                    f"{'at its address: ' * is_at_address}{stamp}: {fact} went to a namesake of its sender: {origin}",
                )
                self.judge_rejection(origin, fact["got"], fact["now"], stamp)
            else:
                program = origin["program"]
                self.judge_receiver(stamp, origin, it)
        if origin:
            self.order.add(origin["stamp"], stamp, "it sent it")
        if program is not None:
            self.compare(stamp, "", ("ok", fact["got"]), self.play(it, program), (fact, program))

    def judge_receiver(self, stamp, send, it):
        by_name, last = not send["to"].startswith("/"), self.last_mail.get((send["from"], send["to"]))
        self.judge(
            "P99" if by_name else "P90",
            not last or last["number"] < send["number"],
            lambda: f"{stamp}: {send} came after {last}",
        )
        self.last_mail[send["from"], send["to"]] = send
        if by_name:
            self.judge("P99", it.name == send["to"], f"{stamp}: {send} came to {it.path}")
        elif send["receiver"]:
            self.figures["follow-ups that went after their receivers"] += it.path != send["to"]
            changes = [] if it is send["receiver"] else self.changes_to(it, send)
            self.figures["follow-ups to a later context at the address"] += bool(changes)
            excess = min((self.beyond_limit(send, *each) for each in changes), default=math.inf)
            self.judge(
                "P91",
                it is send["receiver"] or excess <= 0,
                lambda: (
                    f"{stamp}: a follow-up came to a namesake "
                    f"at {it.path}, {excess:.3f} s beyond the limit: {send}; its receiver: {send['receiver'].own}"
                ),
            )

    def changes_to(self, it, send):
        """The stamp and the earliest time of each event after the sending from which on its address meant `it`."""
        return [
            (former["until"], former["went"]) if not former["moved_to"] else (stay["from"], stay["came"])
            for former, stay in itertools.pairwise(self.stays[send["to"]])
            if stay["context"] is it and stay["from"] >= send["stamp"]
        ]

    def beyond_limit(self, send, stamp, began):
        """How long after the sending's end that change began. Only one that has begun earlier can have come first."""
        if stamp == send["stamp"] or self.restored and send["stamp"] < self.restored < stamp:
            return math.inf
        return began - send["ended"]

    def may_be_in_doubt(self, send):
        """Whether its receiver's shard may have been silent, and its address has lately changed hands."""
        sent = send["now"] / 1000
        lately = sent - 2 * self.window - SILENCE_S
        has_changed = any("until" in stay and stay["now"] / 1000 > lately for stay in self.stays.get(send["to"], ()))
        return has_changed and bool(self.is_starved or self.faults_within(sent - SILENCE_S, send["ended"] + 1))

    def span(self, stamp, call):
        """When an event began at the earliest, and when it had ended at the latest."""
        began, ends = call["sent"] if call else 0, [self.fetched.get(it["record"]) for it in self.facts.get(stamp, ())]
        if self.model.now and not self.is_near_a_wrong_clock(self.model.now / 1000):
            began = max(began, self.model.now / 1000)
        if call and (call["reply"] or {}).get("stamp") == stamp:
            ends.append(call["answered"])
        return began, min(filter(None, ends), default=math.inf)

    def is_near_a_wrong_clock(self, time):
        return any(
            fault["time"] - abs(fault["step"])
            < time
            < fault.get("ended", math.inf) + CLOCKS_HEARD_S + abs(fault["step"])
            for fault in self.of["fault"]
            if "step" in fault
        )

    def judge_rejection(self, send, code, time_ms, stamp):
        if code != "no_such_context":
            self.judge(
                "P89",
                {"failed": ["fail"], "handler_failed": ["panic"]}.get(code) in send["program"],
                f"{send} was rejected with {code}",
            )
        elif (
            not self.is_piecemeal
            and (receiver := send["receiver"])
            and receiver.own["alive"]
            and time_ms - send["now"] < self.window * 1000
        ):
            others = any(
                stay["context"] is not receiver and stay["from"] >= send["stamp"]
                for stay in self.stays.get(send["to"], ())
            )
            self.judge(
                "P91" if send["to"].startswith("/") else "P99",
                others or self.may_be_in_doubt(send),
                f"{stamp}: {send} found no context, which is at {receiver.path}",
            )

    def judge_moved_to(self, call, rejected):
        stays = self.stays.get(call["to"], [])
        last, moved_to = stays[-1] if stays else {}, rejected.get("moved_to")
        if (
            last.get("alone")
            and last["moved_to"]
            and call["answered"] * 1000 - last["now"] < self.window * 900
            and last["owner"] is self.model.at.get(call["to"].rpartition("/")[0])
        ):
            if self.stays[last["owner"].path][-1]["from"] < last["until"] and not self.restored:
                self.judge(
                    "P100", moved_to == last["moved_to"], f"{call}: it went to {last['moved_to']} at {last['until']}"
                )

    def judge_way_to_host(self, call, rejected, host):
        """A visit's context has left the path. Its client must be sent after it, and after no other."""
        stay = next((stay for stay in reversed(self.stays.get(call["to"], [])) if stay["context"] is host), {})
        went_to = stay.get("moved_to")
        is_remembered = went_to and not self.restored and call["answered"] * 1000 - stay["now"] < self.window * 900
        self.judge(
            "P152",
            rejected.get("code") == "no_such_context"
            and rejected.get("moved_to") in ([went_to] if is_remembered else [went_to, None]),
            lambda: f"{call}: its context went to {went_to}",
        )

    def judge_find(self, call, seen):
        if seen[0] != "ok":
            return
        kind, name, paths = call["args"]["kind"], call["args"]["name"], seen[1]["paths"]
        wanted = sorted(path for path, it in self.model.at.items() if (it.kind, it.name) == (kind, name))
        if call["sent"] > self.rest:
            self.judge("P100 P98", sorted(paths) == wanted, f"at rest {call} should give {wanted}")
        elif wanted:
            hero = self.model.heroes[name]
            self.figures["finds of a unique name with several paths"] += len(paths) > 1
            self.judge(
                "P100",
                any(stay["context"] is hero for path in paths for stay in self.stays[path]),
                f"{call} should lead to {wanted}",
            )

    def take_effects(self, stamp, call, reply, seen):
        model, answered = self.model, call["answered"] if reply else None
        revisions = set()
        for word in UNFORETOLD.findall(seen):
            if word[1] == "t":
                rows = json.loads(word[2:])
                revisions |= set(rows) if len(rows) == 3 else {None if not rows else "a part"}
            elif word[1] == "u":
                self.judge("N10", word not in self.unique_ids, f"{word} was given twice")
                self.unique_ids.add(word)
            else:
                id, _, key = word[2:].partition("=")
                self.judge("P95", key not in self.unique_ids, f"two tasks have the key {key}")
                self.unique_ids.add(key)
                self.keys[id] = key
        revision = -1
        if revisions and not (self.is_piecemeal and stamp > self.restored):
            self.judge(
                "P155 N47",
                len(revisions) == 1 and revisions <= self.revisions.keys(),
                f"{stamp} saw the revisions {revisions}",
            )
            revision = self.revisions.get(revisions.pop(), -1)
            if call and call["sent"] > self.rest:
                self.judge("N47", revision == len(self.revisions) - 2, f"at rest {stamp} saw an old revision")
        if call and model.now and not self.restored:
            early, late = call["sent"] * 1000 - model.now, model.now - (answered or 1e12) * 1000
            self.figures["an event's time before its call, ms"] = max(
                self.figures["an event's time before its call, ms"], int(early)
            )
            self.figures["an event's time after its reply, ms"] = max(
                self.figures["an event's time after its reply, ms"], int(late)
            )
        written = {effect[1] for effect in model.effects if effect[0] == "set"}
        began, ended = self.span(stamp, call)
        for sort, first, *rest in model.effects:
            if sort == "came":
                count = self.stays[first][-1]["last"] if self.stays[first] else 0
                rest[0].own.setdefault("birth", (stamp, first))
                self.stays[first].append(
                    {
                        "context": rest[0],
                        "from": stamp,
                        "came": began,
                        "first": count + 1,
                        "last": count,
                        "owner": rest[0].own["owner"],
                    }
                )
            elif sort == "went":
                self.stays[first][-1] |= {
                    "until": stamp,
                    "went": began,
                    "moved_to": rest[1],
                    "alone": rest[2],
                    "now": model.now,
                    "began": call["sent"] if call else 0,
                }
            elif sort == "output" and (not self.restored or stamp > self.restored):
                stay = self.stays[first][-1]
                stay["last"] += 1
                self.outputs[first, stamp, rest[0]] = {
                    "hearers": rest[1],
                    "stay": stay,
                    "place": len(self.outputs),
                    "conflicts": rest[2] in written,
                    "call": call,
                }
            elif sort in ("send", "task", "timer"):
                first |= {
                    "stamp": stamp,
                    "now": model.now,
                    "number": len(self.sends),
                    "ended": ended,
                    "began": call["sent"] if call else 0,
                }
                {"send": self.sends, "task": self.tasks, "timer": self.timers}[sort][first["id"]] = first
            elif sort == "retire":
                self.retirements[first] = rest[0]
            elif sort == "publish":
                self.revisions[first] = len(self.revisions) - 1
            elif sort == "unseat":
                first.unseated[rest[0]] = stamp
            elif sort == "table" and reply and not self.is_piecemeal and first is not model.root and "~t" in seen:
                first.revisions.append((call["sent"], answered, revision, stamp))
            elif sort == "set" and reply and first.own["alive"]:
                it, asked = first, first.asked
                while it:
                    it, asked = it.own["owner"], max(asked, it.asked_by_server)
                self.judge(
                    "P80",
                    asked <= answered,
                    lambda asked=asked, first=first: (
                        f"a mirror that was asked for at {asked:.3f} lacks {stamp} at {first.path}, answered at "
                        f"{answered:.3f}"
                    ),
                )

    def goes_forward(self, mirror):
        stamps = [update["stamp"] for update in mirror["log"] if "stamp" in update]
        mirror["copy"] = mirror["context"] = None
        self.cases["P79"] += len(stamps)
        return self.judge(
            "P79",
            stamps == sorted(stamps),
            lambda: (
                f"the stamps of a mirror of {mirror['path']} fell: "
                f"{next(pair for pair in zip(stamps, stamps[1:], strict=False) if pair[0] > pair[1])}"
            ),
        )

    def judge_update(self, mirror, update):
        if mirror.get("is_wrong"):
            return
        who, it = mirror["who"] if mirror["who"] in HEROES else None, self.model.at.get(update["path"].rstrip("/"))
        label = (
            f"{mirror['who']}'s mirror of {update['path']} at {update['stamp']}, from n{update['node']} at "
            f"{update['time']:.3f} (first: {update['first']})"
        )
        mirror["is_wrong"] = True
        if not self.judge("P78", it, f"{label}: no context is there") or not self.judge(
            "N29",
            mirror["context"] in (None, it),
            lambda: f"{'twins: ' * (mirror['context'].own['birth'] == it.own['birth'])}{label} shows a namesake",
        ):
            return
        if not self.judge(
            "P83" if who else "P78", not who or it.kind != "room" or who in it.seats, f"{label}: it is no viewer"
        ):
            return
        if who:
            named = re.findall(r'"units", "\d{4,}"|"units": {[^}]*"\d{4,}": 3\b', json.dumps(update["changes"]))
            self.judge("P83", not named, f"{label} names {named}")
        mirror["context"], mirror["count"] = it, mirror.get("count", 0) + 1
        try:
            for keys, *value in json.loads(json.dumps(update["changes"])):
                holder, keys = mirror, ["copy", *keys]
                for key in keys[:-1]:
                    holder = holder[key]
                holder.pop(keys[-1], None) if not value else holder.__setitem__(keys[-1], value[0])
        except (KeyError, TypeError, AttributeError):
            return self.judge("P82", False, f"{label}: {keys} does not apply to the copy")
        self.cases["P82"] += update["first"] and (not update["changes"] or update["changes"][0][0] != [])
        mirror["is_wrong"] = False
        if mirror["count"] % self.options.get("compares_every", 1) == 0:
            wanted = it.view(who)
            mirror["is_wrong"] = not self.judge(
                "P78" + " P83 N32 P138" * bool(who),
                mirror["copy"] == wanted,
                lambda: f"{label}: {difference(mirror['copy'], wanted)}",
            )
        if update["asked"]:
            it.asked = max(it.asked, update["asked"])
            it.asked_by_server = max(it.asked_by_server, update["asked"] * (not who))
            self.judge(
                "P81", update["time"] - update["asked"] < 10, f"{label} took {update['time'] - update['asked']:.1f} s"
            )

    def judge_backup(self, backup, _):
        seen = {path.rstrip("/"): shown for path, shown in backup["contexts"].items()}
        if not self.judge(
            "P107",
            seen.keys() == self.model.at.keys(),
            lambda: f"the backup at {backup['stamp']} differs in {seen.keys() ^ self.model.at.keys()}",
        ):
            return
        for path, it in self.model.at.items():
            fields = seen[path].get("fields", {})
            found = {name: fields.get(name, 0) for name in ("value", "sum", "sign", "tag", "secret")}
            wanted = {name: it.own[name] for name in found}
            for name in ("map", "ranks", "units", "seats"):
                found[name], wanted[name] = (
                    fields.get(name, {}),
                    {str(key): value for key, value in getattr(it, name).items()},
                )
            found["recent"], wanted["recent"] = dict(fields.get("recent", {}).get("entries", [])), it.recent
            found["here"], wanted["here"] = (
                {visit["id"]: visit["name"] for visit in fields.get("here", {}).values()},
                it.visits,
            )
            self.judge(
                "P107" + " N126" * backup.get("in_series", 0),
                found == wanted,
                lambda path=path, found=found, wanted=wanted: (
                    f"in the backup at {backup['stamp']}, {path}: {difference(found, wanted)}"
                ),
            )

    # What is judged after the replay.

    def judge_order(self):
        sessions, answers = collections.defaultdict(list), []
        for stamp, call in self.calls.items():
            if call["client"]:
                sessions[call["who"], call["client"]].append((call["seq"], stamp, call))
            if (call["reply"] or {}).get("stamp") == stamp:
                answers.append((call["answered"], stamp))
        behind_queries = []
        for calls in sessions.values():
            last, queries = None, []
            for _, stamp, call in sorted(calls):
                if last:
                    self.order.add(last, stamp, "one client")
                    self.cases["P20"] += 1
                if call["event"] not in ("ask", "loom.find", "loom.visit"):
                    behind_queries += [(query, stamp) for query in queries]
                    last, queries = stamp, []
                elif call["copies"] == 1:
                    queries.append(stamp)
        answers.sort()
        for n, (_, stamp) in enumerate(answers):
            self.order.add(stamp, ("time", n), "real time")
            self.order.add(("time", n - 1), ("time", n), "real time")
        for stamp, call in self.calls.items():
            self.order.add(("time", bisect.bisect_left(answers, (call["sent"], "")) - 1), stamp, "real time")
        cycle = self.order.cycle()
        self.cases["P19"] += len(self.calls)
        self.judge(
            "P20" if cycle and any(why == "one client" for _, why in cycle) else "P19",
            not cycle,
            lambda: f"no order has each of these after the next: {cycle[:12]}",
        )
        for query, stamp in behind_queries:
            self.order.add(query, stamp, "one client")
        late = not cycle and self.order.cycle()
        self.judge(
            "P151",
            not late,
            lambda: f"a query that was sent once comes after a later call of its client: {late[:6]}",
        )
        for it in {stay["context"] for stays in self.stays.values() for stay in stays}:
            ended, newest, n = sorted(it.revisions, key=lambda seen: seen[1]), (-1, None), 0
            for began, _, revision, stamp in sorted(it.revisions):
                while n < len(ended) and ended[n][1] < began:
                    newest, n = max(newest, ended[n][2:], key=lambda seen: seen[0]), n + 1
                self.judge(
                    "P155", revision >= newest[0], f"{it.path} saw revision {revision} at {stamp}, after {newest}"
                )

    def judge_what_is_left(self):
        if self.of["restless"]:
            return self.judge("P89", False, f"the world did not come to rest: {self.of['waits']}")
        letters, parked = self.of["dead_letters"][0]["items"], self.of["parked"][0]["items"]
        self.judge("N167", letters is not None and parked is not None, "dead letters or tasks can't be listed")
        for letter in letters or []:
            send = self.sends.get(str((letter["args"] or {}).get("id")))
            if not letter["args"] or letter["event"] not in ("mail", "ring"):
                self.figures["dead letters too long to tell"] += 1
            elif letter["event"] == "ring":
                timer = self.timers.get(letter["args"]["id"])
                if self.judge(
                    "P130", timer and ["panic"] in timer["program"] and "end" not in timer, f"{letter} for {timer}"
                ):
                    timer["end"] = "dead"
            elif self.judge("P89 P93", send and "end" not in send, f"{letter} for {send}"):
                send["end"] = "dead"
                if (
                    send["id"] in self.retried
                    or letter["code"] == "restored"
                    and "P107" not in self.of["restored"][0]["by"]
                ):
                    continue
                is_handled = (
                    send["sender"].kind == "hero" or send["sender"].kind == "room" and "/bag:" not in send["to"]
                )
                self.judge(
                    "P91",
                    not is_handled
                    or not send["sender"].own["alive"]
                    or letter["at"] - send["now"] > self.window * 1000,
                    f"{letter}: its sender is at {send['sender'].path}",
                )
                self.judge_rejection(send, letter["code"], letter["at"], letter["id"])
        lost = [send for send in self.sends.values() if "end" not in send and send["id"] not in self.discarded]
        self.judge(
            "P89 N167",
            len(lost) <= self.figures["dead letters too long to tell"],
            lambda: f"{len(lost)} follow-ups have no end, such as {lost[0]}; waits: {self.of['waits']}",
        )
        tries = collections.defaultdict(set)
        for id, key, mark in self.of["tries"][0]["lines"]:
            tries[id].add(mark)
            if not self.restored or self.tasks.get(id, {}).get("stamp", "z") < self.restored:
                self.judge(
                    "P95",
                    id in self.tasks and self.keys.get(id) == key,
                    f"a try of {id} with {key}, whose event gave {self.keys.get(id)}",
                )
        parked = {task["key"]: task for task in parked or []}
        for id, task in self.tasks.items():
            found = parked.pop(self.keys.get(id), None)
            if "mark" in task:
                self.judge(
                    "P96 N34" + " N36" * (len(tries[id]) > 1),
                    not found and task["mark"] in tries[id],
                    f"{task} and {found}",
                )
            else:
                self.judge(
                    "P96 N35 N37",
                    found
                    and found["orphaned"] != task["context"].own["alive"]
                    and (
                        found["orphaned"]
                        or "very bad luck" in found["why"]
                        and found["context"] == task["context"].path
                    ),
                    f"{task} has not finished, at {task['context'].own}: {found}",
                )
        self.judge("P96", not parked, lambda: f"no event started {list(parked.values())[:2]}")
        for it in self.model.at.values():
            for timer in it.timers.values():
                self.judge("P87", fails(timer) or timer["sort"] != "timer", f"{timer} at {it.path} never fired")
                if ["panic"] in timer["program"] and not self.figures["dead letters too long to tell"]:
                    self.judge(
                        "P130",
                        "end" in timer or timer["id"] in self.discarded | self.retried,
                        f"{timer} at {it.path} is no dead letter",
                    )
            self.judge(
                "P152 N40",
                not it.visits or any(fault["time"] > self.rest - 25 for fault in self.of["fault"]),
                f"the visits {it.visits} at {it.path} never ended",
            )
        for _ in self.retirements:
            self.figures["retirements that were not asked"] += 1

    def judge_subscriptions(self):
        numbered, withheld = collections.defaultdict(dict), []
        for entry in self.of["resumed"]:
            self.judge(
                "N27",
                [message["op"] for message in entry["got"]] == ["subscribed", "error"] and entry["got"][1].get("ended"),
                entry,
            )
        for entry in self.of["count"]:
            stays = self.stays[entry["path"]]
            if entry["next"] and stays and self.is_at_rest:
                self.judge(
                    "N128" if self.restored and self.restored != "0" else "N26 P71",
                    entry["next"] == stays[-1]["last"] + 1,
                    f"{entry}, after {stays[-1]['last']} outputs in {len(stays)} stays",
                )
        for subscription in self.of["subscription"]:
            path, who, expected, stay, heard, asked, end = (
                subscription["path"],
                subscription["who"],
                None,
                None,
                0,
                None,
                None,
            )

            def label():
                """It is meant to see the latest values."""
                state = f"expecting {expected}, asked {asked}, last heard at {heard:.2f}"  # noqa: B023
                return f"{who} at {path}, {state}: {message} at {time:.2f}"  # noqa: B023

            for time, message in subscription["log"]:
                if message["op"] == "subscribe":
                    asked, is_late = message, time - heard > 9 or "incarnation" not in message and "from" in message
                    continue
                if message["op"] == "subscribed":
                    self.judge("P74", expected in (None, message["next"]), label)
                    expected, is_old = message["next"], is_late
                elif message["op"] == "output":
                    self.judge("P71", message["n"] == expected, label)
                    expected, is_old, key = (
                        message["n"] + 1,
                        is_old and "from" in asked and "incarnation" not in asked,
                        (path, message["stamp"], message["data"]),
                    )
                    self.judge("P71", numbered[path].setdefault(message["n"], key) == key, label)
                    if self.judge("P70", output := self.outputs.get(key), label):
                        self.judge("P76", stay in (None, output["stay"]) or stay is output["stay"], label)
                        stay = output["stay"]
                        self.judge(
                            "N26",
                            stay["first"] <= message["n"] <= stay["last"],
                            lambda stay=stay: f"{label()}, in {stay}",
                        )
                        if output["hearers"] is not None:
                            self.judge("P153", who not in HEROES or who in output["hearers"], label)
                elif message["op"] == "gap":
                    if message.get("withheld"):
                        self.judge("N43", who in HEROES and message["next"] > expected, label)
                        withheld += [(path, n, who) for n in range(expected, message["next"])]
                    else:
                        is_from_old = subscription["log"][0][1].get("from") == 1 or any(
                            m.get("from") == 1 and "incarnation" not in m for _, m in subscription["log"][:20]
                        )
                        self.judge("P74" if "incarnation" in asked else "P73", is_late or is_from_old, label)
                    expected = message["next"]
                elif message["op"] == "error" and not message["error"]["retry"]:
                    end = message
                    if message.get("ended"):
                        fits = [
                            each
                            for each in ([stay] if stay else self.stays[path])
                            if "until" in each
                            and each["began"] < time
                            and each["last"] + 1 == expected
                            and each["moved_to"] == message["error"].get("moved_to")
                        ]
                        self.judge(
                            "P76 N25",
                            fits,
                            lambda stay=stay, path=path: f"{label()}; the stay was {stay or self.stays[path][-3:]}",
                        )
                    else:
                        self.judge(
                            "P77",
                            message["error"]["code"] == "no_such_context"
                            and expected is None
                            and (not self.stays[path] or "until" in self.stays[path][0]),
                            label,
                        )
                if not message.get("error"):
                    heard = time
            self.cases["P73"] += len(subscription["log"])
            if not end and self.stays[path] and self.is_at_rest:
                last = self.stays[path][-1]
                self.judge(
                    "P76",
                    "until" not in last and (stay is None or stay is last) and expected == last["last"] + 1,
                    lambda last=last: f"still open at the end: {label()}; {last}",
                )
        for path, n, who in withheld:
            if output := self.outputs.get(numbered[path].get(n)):
                self.judge(
                    "P153 N43",
                    output["hearers"] is not None and who not in output["hearers"],
                    f"{numbered[path][n]} was withheld from {who}",
                )
        for path, outputs in numbered.items():
            self.judge("P71", len(set(outputs.values())) == len(outputs), f"{path} has one output under two numbers")
            places, seqs = {}, {}
            for n in sorted(outputs):
                if output := self.outputs.get(outputs[n]):
                    for line in [outputs[n][1], *["value"] * output["conflicts"]]:
                        self.judge(
                            "P72", places.get(line, -1) < output["place"], f"output {n} is out of order: {outputs[n]}"
                        )
                        places[line] = output["place"]
                    if (call := output["call"]) and call["client"]:
                        self.judge(
                            "P72",
                            seqs.get(line := (call["who"], call["client"]), 0) <= call["seq"],
                            f"output {n} is out of its client's order: {outputs[n]}",
                        )
                        seqs[line] = call["seq"]

    def judge_ends_of_mirrors(self):
        for mirror in self.of["mirror"]:
            it, stamp = mirror.get("context"), ""
            for entry in mirror["log"]:
                stamp = entry.get("stamp", stamp)
                if (error := entry.get("error")) and error["retry"]:
                    self.figures["mirrors' retryable ends"] += 1
                    self.judge(
                        "P84",
                        self.faults_within(entry["time"] - 15, entry["time"])
                        or self.restored
                        or self.options.get("overloads"),
                        f"with no fault: {entry}",
                    )
                elif error and it and stamp and not mirror.get("is_wrong"):
                    stays = [
                        stay
                        for stay in self.stays.get(entry["path"], [])
                        if stay["context"] is it and stay.get("until", "") > stamp and stay["began"] < entry["time"]
                    ]

                    def label(mirror=mirror, stamp=stamp, entry=entry, stays=stays, it=it):
                        return (
                            f"{mirror['who']}'s mirror at {stamp} ended with {entry}; stays there since: {stays}; now "
                            f"{it.own}"
                        )

                    if error["code"] == "forbidden":
                        self.judge("P83 P84", stays or it.unseated.get(mirror["who"], "") > stamp, label)
                    else:
                        self.judge(
                            "P84 N29",
                            error["code"] == "no_such_context"
                            and stays
                            and (error.get("moved_to") or not it.own["alive"]),
                            label,
                        )
            if not mirror.get("dropped"):
                last = mirror["log"][-1] if mirror["log"] else {}
                self.judge(
                    "P81 P84",
                    "stamp" in last and self.of["closed"][0]["time"] - last["time"] < 8,
                    f"a mirror of {mirror['path']} hangs after {str(last)[:300]}",
                )

    def judge_visits(self):
        for visit in self.of["visit"]:
            if (fact := self.lapses.get(visit["visit"])) and fact["got"] == "lapsed":
                time = fact["now"] / 1000
                kept = [
                    span
                    for span in visit["kept"]
                    if span[0] < time - 1
                    and span[1] > time - GRACE_S + 0.5
                    and not self.faults_within(time - 12, time, span[2])
                ]
                self.judge("N40 P152", not kept, f"{fact} though it was kept in {visit['kept'][-3:]}")

    def count_faults(self):
        """A fault after which the whole record is right is a case of the promises about that fault."""
        for fault in self.of["fault"] * (not self.restored):
            self.cases.update(FAULTS.get("rewound" if fault.get("rewound") else fault["sort"], "").split())
            self.cases["B1"] += fault["sort"] in ("kill", "wipe", "reboot", "old_disk") and len(fault["nodes"]) == 2
            self.cases["P47"] += fault.get("code") == 200
            for call in self.calls.values() if "back" in fault else ():
                if fault["away"] < call["sent"] < fault["back"]:
                    self.judge(
                        "P5",
                        call["answered"] > fault["back"] or "stamp" not in (call["reply"] or {}),
                        f"with three disks away: {call}",
                    )
        self.cases["N131"] += sum(entry["letter"]["code"] == "restored" for entry in self.of["letter"])
        self.cases["P52"] += self.figures["moves"]
        self.cases["P16"] += len(self.calls) * (self.options.get("tolerate", 2) < 2)
        self.cases["P62"] += sum(call.get("copies", 0) for call in self.of["call"] if "errors" in call) * (
            not self.restored
        )
        for entry in self.of["bad_window"]:
            self.judge("P62", False, entry)
        for mirror in self.of["mirror"]:
            self.judge(
                "P85",
                mirror.get("largest", 0) <= 65536,
                f"a message of {mirror.get('largest')} bytes for {mirror['path']}",
            )
        for entry in self.of["upgraded"]:
            self.judge("N151", entry["answer"][0] == 0, entry)
        for entry in self.of["inspected"] * self.is_at_rest:
            if (it := self.model.at.get(entry["path"])) and entry["fields"]:
                found = {name: entry["fields"][name] for name in ("value", "sum")} | {"units": entry["fields"]["units"]}
                self.judge("N168", found == {name: it.view()[name] for name in found}, entry)
        for entry in self.of["searched"] * self.is_at_rest:
            if entry["answer"].get("missing") == [] == entry["answer"]["missing_shards"]:
                wanted = sorted(path for path in self.model.at if path.endswith("/" + entry["name"]))
                has_twins = len({self.model.at[path].own["birth"] for path in wanted}) < len(wanted)
                self.judge(
                    "P162",
                    sorted(found["context"] for found in entry["answer"]["found"]) == wanted,
                    f"{'twins: ' * has_twins}{entry} should give {wanted}",
                )

    def judge_feed(self):
        feed = self.of["feed"][0]
        ids = [record["id"] for record in feed["records"]]
        self.judge(
            "P154 N45",
            not feed["missed"] and len(set(ids)) == len(ids),
            f"the feed has missed {feed['missed']} records, or has one twice",
        )
        earliest = {fact["record"]: fact for facts in self.facts.values() for fact in facts if "earliest" in fact}
        position, acknowledged = lambda cursor: int(cursor.partition(".")[0]) if cursor else 0, {0}
        for entry in [entry for entry in self.record_order if entry["is"] in ("batch", "batch_ack")]:
            if entry["is"] == "batch_ack":
                acknowledged = {position(entry["cursor"])} | (set() if entry["sure"] else acknowledged)
                continue
            end = position(entry["cursor"]) or position(entry["from"]) or max(acknowledged)
            start = end - len(entry["ids"])
            self.judge(
                "P154 N44",
                ids[start:end] == entry["ids"]
                and start in ({position(entry["from"])} if entry["from"] else acknowledged),
                f"the batch {str(entry)[:300]}, after {acknowledged}",
            )
            for fact in filter(None, map(earliest.get, entry["ids"])):
                self.judge(
                    "P87" + " P36" * ("clock" in self.options["faults"]),
                    entry["time"] > fact["earliest"] - 0.02,
                    f"{fact} was in the feed at {entry['time']:.3f}",
                )
        if self.restored and "feed" in self.of["restored"][0]:
            old = {record["id"] for record in self.of["restored"][0]["feed"] if record["stamp"] < self.restored}
            new = {record["id"] for record in feed["records"] if record["stamp"] < self.restored}

            def strip(records):
                return collections.Counter(
                    (record["stamp"], record["data"]["id"]) for record in records if record["stamp"] < self.restored
                )

            self.cases["N46"] += len(old)
            self.judge(
                "N46",
                strip(self.of["restored"][0]["feed"]) == strip(feed["records"]),
                f"the restored feed differs in {list(old ^ new)[:5]}",
            )


def judge(options, record):
    it = Judge(options, record)
    it.record_order = record
    return it.run()
