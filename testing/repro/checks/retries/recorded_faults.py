"""Short records of the requests and faults behind known bugs, with `apps/record_world.rs`. Each fails while its bug is
open."""

import struct
import time

import lab
import marks
from lab import check, now_ms, outcome, require
from support.recorded_faults import run, world


@check
def record_known_wide_number(control):
    """N18, K20: a retry that writes a 128-bit integer as sixteen bytes, as replies do. In the control it keeps its
    form."""
    number, wide, at = b"\x81\xa6number\x07", b"\x81\xa6number\xc4\x10" + (7).to_bytes(16, "big"), now_ms()
    with world() as cluster, lab.Socket(cluster, 0, cluster.server) as socket:
        for client, args in (("c", number), ("other", wide)):
            require(socket.ask(lab.binary_call(client, 1, "/", "wide", args, at=at)) == lab.OK, "a form is not taken")
        is_same = socket.ask(lab.binary_call("c", 1, "/", "wide", number if control else wide, at=at)) == lab.OK
        return is_same, f"the retry got {'its first result' if is_same else 'an error'}"


@check
@marks.open_bug("K53")
def record_known_refusal_repeated(control):
    """P38, K53: a client sends a refused call again with each retry of the next. In the control it sends only the
    next."""
    with world() as cluster, lab.Socket(cluster, 0, cluster.server, "json") as socket:
        call = {"op": "call", "client": "c", "at": now_ms(), "to": "/", "args": {"id": "", "program": "[]"}}
        refused, good, answers = call | {"seq": 1, "event": "nothing"}, call | {"seq": 2, "event": "run"}, []
        require(outcome(socket.ask(refused)) == "unknown_event", "it was not refused")
        while len(answers) < 40 and "" not in answers:
            if not control:
                socket.ask(refused)
            answers.append(outcome(socket.ask(good)))
            time.sleep(0.1)
        return (
            "" in answers,
            f"{answers.count('unavailable')} of {len(answers)} copies of the next call were `unavailable`",
        )


@check
@marks.open_bug("K55")
def record_known_clocks_were_ahead(control):
    """P35, K55: all three clocks are 30 s ahead for 16 s, and then right. In the control they are always right."""

    def variables(cluster, _):
        if not (shift := cluster.folder / "shift").exists():
            shift.write_bytes(struct.pack("q", ahead_s))
        return {"LD_PRELOAD": lab.programs / "clockshift.so", "SHIFT_FILE": shift}

    ahead_s, began, answers = 0 if control else 30, time.monotonic(), []
    with world(3, ["--retry-window", "4"], environment=variables) as cluster:
        for _ in range(64):
            cluster.do("/", "run", {"id": "", "program": "[]"}, at=now_ms() + ahead_s * 1000)
            time.sleep(0.25)
        with open(cluster.folder / "shift", "r+b") as file:
            file.write(bytes(8))
        time.sleep(8)
        while time.monotonic() - began < 48:
            answers.append(outcome(cluster.call("/", "run", {"id": "", "program": "[]"})))
            time.sleep(0.25)
    return set(answers) == {
        ""
    }, f"with all clocks right for 8 s or more, {answers.count('expired')} of {len(answers)} new calls were `expired`"


@check
@marks.timed
@marks.open_bug("record-15")
def record_known_idle_watched(control):
    """P69, K111: nothing happens for 8 s at a context with a subscriber. In the control it has none."""
    with world() as cluster, lab.Socket(cluster, 0, cluster.server, "json") as socket:
        run(cluster, "/", [["create", "room", "a", [["emit", 1]]]])
        if not control:
            require(socket.ask({"op": "subscribe", "context": "/room:a"})["op"] == "subscribed", "no subscription")
        time.sleep(5)
        changes, last = 0, None
        for _ in range(16):
            written = max(file.stat().st_mtime_ns for file in (cluster.data(0) / "log").iterdir())
            changes, last = changes + (last not in (None, written)), written
            time.sleep(0.5)
        return changes <= 2, f"the log was written in {changes} of 15 half seconds"
