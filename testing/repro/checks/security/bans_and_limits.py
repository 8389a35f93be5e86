"""Bans, limits for each caller, and what a player's input does to an operator's tools."""

import contextlib
import json
import os
import socket
import threading
import time
from pathlib import Path

import marks
from lab import Socket, check, now_ms, outcome, poll, require
from support.guarded_worlds import world
from support.shifted_clocks import environment, shift_clock


def banned(cluster):
    return [ban["subject"] for ban in cluster.http(0, "/v1/bans")[1]["bans"]]


def ask_to_lift(cluster, node, token, pause):
    """The status of one `POST /v1/bans/lift`, whose body follows its head after `pause` seconds."""
    body = json.dumps({"subject": "eve", "version": 2**63}).encode()
    head = (
        f"POST /v1/bans/lift HTTP/1.1\r\nHost: loom\r\nAuthorization: Bearer {token}\r\nContent-Length: "
        f"{len(body)}\r\n\r\n"
    )
    with cluster.tls.wrap_socket(socket.create_connection(cluster.address(node), 8)) as stream:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.sendall(head.encode() + (b"" if pause else body))
        if pause:
            stream.settimeout(pause)
            with contextlib.suppress(TimeoutError):
                return stream.recv(12)[9:].decode()
            stream.settimeout(8)
            stream.sendall(body)
        return stream.recv(12)[9:].decode()


def ban_through(disturb, pause):
    with world() as cluster:
        eve, statuses, is_over = cluster.token("eve", "operator"), {}, threading.Event()
        require(cluster.command("ban", "eve")[0] == 0, "the ban was refused")
        time.sleep(3)
        require(all(ask_to_lift(cluster, node, eve, 0) == "401" for node in cluster.nodes), "the ban does not hold")

        def keep_asking():
            while not is_over.is_set():
                try:
                    status = ask_to_lift(cluster, 2, eve, pause)
                    statuses[status] = statuses.get(status, 0) + 1
                    time.sleep(0.02)
                except OSError:
                    time.sleep(0.001)

        thread = threading.Thread(target=keep_asking)
        thread.start()
        try:
            for rounds in range(1, 9):
                disturb(cluster, rounds)
                time.sleep(pause + 1)
                if not banned(cluster):
                    break
        finally:
            is_over.set()
            thread.join()
        reads = [cluster.http(node, "/v1/inspect?context=/room:a/hero:ada", token=eve)[0] for node in cluster.nodes]
        figure = (
            f"after {rounds} rounds: bans {banned(cluster)}, her requests got {statuses}, her `inspect` gets {reads}"
        )
        return banned(cluster) == ["eve"] and reads == [401] * 3, figure


def restart(cluster, _):
    cluster.stop(2)
    cluster.start(2)
    cluster.await_health()


def replace_disk(cluster, number):
    cluster.settings[2]["data"] = f"new{number}"
    restart(cluster, number)


@check
def guard_banned_operator_at_a_restart(control):
    """A banned operator keeps asking to lift her own ban, while one node restarts on its own disk."""
    return ban_through((lambda *_: None) if control else restart, 0)


@check
@marks.slow
def guard_banned_operator_at_an_empty_disk(control):
    """The same, while one node restarts on an empty disk. Each request's body comes 2 s after its head."""
    return ban_through((lambda *_: None) if control else replace_disk, 2)


def resident_mb(cluster, node):
    lines = Path(f"/proc/{cluster.processes[node].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) // 1024 for line in lines if line.startswith("RssAnon:"))


@check
@marks.slow
def guard_long_event_names_are_kept(control):
    """One player, within her rate, calls events with names of 1 MB. The control has that text in an argument."""
    with world() as cluster:
        cluster.pin("/room:a", 1)
        text, codes, before = "x" * 1_000_000, {}, resident_mb(cluster, 0)
        call = {"op": "call", "to": "/room:a", "seq": 1}
        call |= {"event": "nothing", "args": {"text": text}} if control else {"event": text}
        began = time.monotonic()
        while time.monotonic() - began < 110 and resident_mb(cluster, 0) - before < 160:
            with contextlib.suppress(OSError), Socket(cluster, 0, cluster.token("eve"), "json") as client:
                for _ in range(2):
                    client.send([call | {"client": os.urandom(8).hex(), "at": now_ms()} for _ in range(4)])
                replies = []
                while len(replies) < 8:
                    replies += [message for message in client.read() if message["op"] == "reply"]
                for code in map(outcome, replies):
                    codes[code] = codes.get(code, 0) + 1
            time.sleep(4)
        growth, seconds = resident_mb(cluster, 0) - before, time.monotonic() - began
        code, printed = cluster.command("why", limit=30)
        figure = (
            f"the node grew by {growth} MiB in {seconds:.0f} s, for {codes}; `loom why` exits with {code}, and prints "
            f"{len(printed)} bytes"
        )
        return growth < 128, figure


def nested(levels):
    return json.loads("[" * levels + "]" * levels)


@check
def guard_deep_argument_hides_dead_letters(control):
    """A player's argument of 126 levels, which is within the limit, becomes a dead letter beside an ordinary one."""
    with world(1) as cluster:
        cluster.do("/room:a", "post", {"to": "/room:a/hero:ada", "item": "shield"}, token=cluster.token("bob"))
        card = nested(5 if control else 126)
        cluster.do("/room:a", "mail", {"to": "/room:a/hero:nobody", "card": card}, token=cluster.token("eve"))
        require(poll(lambda: len(cluster.http(0, "/v1/dead-letters")[1]["dead_letters"]) == 2, 10), "no dead letters")
        code, printed = cluster.command("dead-letters")
        retried, _ = cluster.command("dead-letters", "retry", "--from", "/", "--to-occupant")
        figure = f"`retry --from /` exits with {retried}, and `loom dead-letters` with {code}: {printed[:60]!r}"
        return (code, retried) == (0, 0) and "hero:ada" in printed, figure


@check
def guard_deep_value_stops_inspect(control):
    """A player stores a value of 126 levels, which is within the limits of arguments and of state."""
    with world(1) as cluster:
        cluster.do("/room:a", "pin", {"key": "k", "value": nested(5 if control else 126)}, token=cluster.token("eve"))
        code, printed = cluster.command("inspect", "/room:a")
        return code == 0, f"`loom inspect` exits with {code}: {printed[:90]!r}"


@check
def guard_panic_forges_log_lines(control):
    """A handler cuts a player's text inside a character. The panic quotes that text, which has line breaks."""
    with world(1) as cluster:
        line = "2027-01-01T00:00:00.000000Z  INFO loom_node::process::drain: drained"
        nickname = "éé" + (" " if control else "\n").join(["", line, "\r\b" * (not control)])
        reply = cluster.call("/room:a", "greet", {"nickname": nickname}, token=cluster.token("eve"))
        require(outcome(reply) == "handler_failed", f"the call got {reply}")
        require(poll(lambda: "panicked" in cluster.log(0), 5), "the panic is not in the log")
        forged = [each for each in cluster.log(0).splitlines() if each == line]
        return not forged, f"lines of the log that the player wrote whole: {forged}"


@check
def guard_timed_ban_at_a_slow_clock(control):
    """One node's clock of three is two hours behind, and `loom ban eve --for 1h` is sent to that node."""
    with world(environment=environment) as cluster:
        shift_clock(cluster, 2, 0 if control else -7200)
        time.sleep(4)
        code, printed = cluster.command("ban", "eve", "--for", "1h", nodes=[2])
        time.sleep(3)
        say = {"to": "/room:a", "event": "say", "args": {"text": "still here"}}
        codes = [cluster.http(node, "/v1/call", say, cluster.token("eve"))[0] for node in cluster.nodes]
        listed = [ban["subject"] for ban in cluster.http(2, "/v1/bans")[1]["bans"]]
        return code != 0 or codes == [
            401
        ] * 3, f"`loom ban` exits with {code}: {printed!r}; that node lists {listed}; her calls get {codes}"
