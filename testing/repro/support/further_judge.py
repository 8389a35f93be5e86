"""What `record_judge` leaves out."""

import math

from support import record_judge


class Judge(record_judge.Judge):
    def __init__(self, options, record):
        super().__init__(options, record)
        self.record_order, self.last_of_sender, self.last_report = record, {}, {}
        for record in (record for entry in self.of["feed"] for record in entry["records"]):
            if record["data"]["sort"] not in ("call", "upgrade"):
                self.judge("P154", record["context"] == record["data"]["path"], f"its context: {record}")
            self.judge("P154", record["time"] == record["data"]["now"] if "time" in record else True, record)

    def take_effects(self, stamp, call, reply, seen):
        super().take_effects(stamp, call, reply, seen)
        for fact in self.facts.get(stamp, ()) if call else ():
            self.judge("P117", fact["caller"] == call["who"], lambda fact=fact: f"{fact} for {call}")

    def run_background(self, stamp, fact):
        send = self.sends.get(fact["id"])
        if fact["sort"] == "back" and send and "end" not in send and fact["id"] not in self.retried:
            last = self.last_report.get(line := (send["sender"], send["to"]))
            self.last_report[line] = send | {"code": fact["got"]}
            if last and last["receiver"] is send["receiver"] and last["code"] == fact["got"] == "failed":
                self.judge("P90", last["number"] < send["number"], lambda: f"reports: {stamp}: {send} after {last}")
        super().run_background(stamp, fact)

    def judge_receiver(self, stamp, send, it):
        super().judge_receiver(stamp, send, it)
        last = self.last_of_sender.get(line := (send["sender"], send["to"], it))
        self.last_of_sender[line] = send
        self.judge("P90", not last or last["number"] < send["number"], lambda: f"one sender: {stamp}: {send}, {last}")
        if not send["receiver"] and send["to"].startswith("/") and not self.restored:
            self.judge_empty_address(stamp, send, it)

    def judge_empty_address(self, stamp, send, it):
        """It is for the last context to have left there for another owner, or else for the first that comes."""
        stays = self.stays[send["to"]]
        before = [stay for stay in stays if stay["from"] <= send["stamp"]]
        after = stays[len(before) :]
        allowed = [stay["context"] for stay in before[-1:] + after[:1]]
        allowed += [stay["context"] for stay in before if stay.get("moved_to")][-1:]
        excess = min((self.beyond_limit(send, *each) for each in self.changes_to(it, send)), default=math.inf)
        was_close = any(stay["context"] is it and stay.get("went", 0) > send["began"] - 5 for stay in before)
        self.judge(
            "P91",
            it in allowed or excess <= 0 or was_close,
            lambda: (
                f"an empty address: {stamp}: {send} came to {it.path}, {excess:.3f} s; {before[-2:]} and {after[:4]}"
            ),
        )

    def judge_rejection(self, send, code, time_ms, stamp):
        """A later context at the address excuses no rejection, unless it came during the sending."""
        super().judge_rejection(send, code, time_ms, stamp)
        is_recent = time_ms - send["now"] < self.window * 900
        if code != "no_such_context" or not send["to"].startswith("/") or not is_recent or self.restored:
            return
        stays = self.stays[send["to"]]
        before = [stay for stay in stays if stay["from"] < send["stamp"]]
        if not before or not before[-1]["context"].own["alive"] or before[-1].get("until") == send["stamp"]:
            return
        if not send["receiver"] and time_ms - (before[-1].get("now") or 0) > self.window * 900:
            return
        gaps = [self.beyond_limit(send, stay["from"], stay["came"]) for stay in stays[len(before) :]]
        self.judge(
            "P91",
            min(gaps, default=1) <= 0 or self.may_be_in_doubt(send),
            lambda: f"rejected: {stamp}: {send}; {stays[len(before) - 1 :][:4]}",
        )
