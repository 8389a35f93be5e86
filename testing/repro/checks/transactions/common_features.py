"""Reminders, leaderboards, visits, ids and HTTP clients."""

import json
import random
import signal
import socket
import struct
import threading
import time

import lab
import marks
from lab import Socket, check, now_ms, outcome, poll, require
from support.elastic_cluster import TOWNS, Towns

TOWN = TOWNS[0]
ODD = [
    "a",
    "A",
    "a ",
    " a",
    "a b",
    "a\0",
    "\0",
    "é",
    "e\u0301",
    "İ",
    "ı",
    "😀",
    "__proto__",
    "-1",
    "01",
    "1",
    "a/b:c",
    "a" * 200,
    "\uffff",
    "…",
]


@check
def field_reminders_are_set_again_and_cancelled(control):
    """With odd names, times long past and times never reached, through a move and the loss of the leader."""
    with Towns() as cluster:
        cluster.open_towns()
        wanted, soon = [], now_ms() + 5000
        for name in ["a"] if control else ["", *ODD]:
            cluster.do(TOWN, "remind_at", {"name": name, "at": soon})
            require(cluster.do(TOWN, "cancel", {"name": name}), "a timer was not set")
            for at in (soon, 2**64 - 1, soon + 60_000, soon, soon):
                cluster.do(TOWN, "remind_at", {"name": name, "at": at})
            wanted.append([name, soon])
        for at in (0, 1, 1023, now_ms() // 1000, now_ms()):
            cluster.do(TOWN, "remind_at", {"name": f"past {at}", "at": at})
            wanted.append([f"past {at}", at])
        cluster.do(TOWN, "remind_after", {"name": "never", "ms": 2**64 - 1})
        cluster.http(0, "/v1/move", {"context": TOWN, "node": f"n{(cluster.where(TOWN) + 1) % 5}"})
        cluster.stop(cluster.where(TOWN), signal.SIGKILL)
        time.sleep(max(0, soon - now_ms()) / 1000 + 3)
        rung = cluster.do(TOWN, "rung")
        return sorted(it[:2] for it in rung) == sorted(wanted) and all(
            at >= due for _, due, at in rung
        ), f"{len(rung)} of {len(wanted)} rang"


def chimes(shifts, size=5, tolerate=2):
    """A job sets itself for the next whole period. It runs twice for one period if it sees a time before its own."""

    def environment(cluster, node):
        file = cluster.folder / f"shift{node}"
        file.write_bytes(struct.pack("q", shifts[node]))
        return {"LD_PRELOAD": lab.programs / "clockshift.so", "SHIFT_FILE": file}

    with Towns(size, tolerate, environment=environment) as cluster:
        cluster.open_towns()
        for n, town in enumerate(TOWNS):
            cluster.pin(town, n % size)
            cluster.do(town, "chime", {"period": 200, "due": 0})
        for turn in range(12):
            for n, town in enumerate(TOWNS[:4]):
                cluster.set_rule(0, {"target": town, "place": "pin", "node": f"n{(n + turn) % size}"})
            if turn % 3 == 2:
                cluster.stop(turn % size, signal.SIGKILL)
                time.sleep(0.5)
                cluster.start(turn % size)
            time.sleep(1)
        rung = [cluster.do(town, "rung") for town in TOWNS]
        twice = sum(len(it) - len({due for _, due, _ in it}) for it in rung)
        early = max(due - at for it in rung for _, due, at in it)
        return (
            not twice and early <= 0,
            (
                f"{sum(map(len, rung))} chimes, {twice} for a period that had one, the earliest saw {early} ms before "
                f"its time"
            ),
        )


@check
@marks.timed
def field_daily_job_with_clocks_that_differ(control):
    """A job that sets its own next time runs once a period, though the nodes' clocks are seconds apart."""
    return chimes([0] * 5 if control else [0, -1, 1, -2, 2])


@check
@marks.timed
def field_daily_job_with_one_wrong_clock(control):
    """A job that sets its own next time runs once a period, though one clock of three is an hour behind."""
    return chimes([0] * 3 if control else [0, -3600, 0], 3, 1)


@check
def field_leaderboard_against_a_model(control):
    """Ties, unchanged scores, removals, clearing and a namesake of the board, with odd names, through kills."""
    with Towns(flags=["--pending-mib", "1", "--resident-mib", "1"]) as cluster:
        cluster.open_towns()
        board, names = {}, ["a", "b"] if control else [*ODD, *map(str, range(600))]

        def order():
            return sorted(board, key=lambda who: (-board[who], who.encode()))

        for turn in range(240):
            steps, ranks = [], []
            for _ in range(random.choice((1, 5, 60))):
                who = "" if random.random() < 0.001 else random.choice(names)
                score = random.choice(
                    (None, 0, -1, 1, 255, 256, -(2**63), 2**63 - 1, board.get(who), random.randrange(-9, 9))
                )
                board.clear() if not who else board.pop(who, None) if score is None else board.update({who: score})
                steps.append([who, score])
                ranks.append(order().index(who) + 1 if who in board else None)
            start = random.randrange(len(board) + 3)
            page = [[rank, who, board[who]] for rank, who in enumerate(order(), 1) if rank >= start][:50]
            if (
                cluster.do(TOWN, "score", {"steps": steps}),
                cluster.do(TOWN, "standings", {"from": start, "most": 50}),
            ) != (ranks, page):
                return False, f"wrong at turn {turn}"
            if turn % 60 == 30:
                cluster.stop(node := cluster.where(TOWN), signal.SIGKILL)
                cluster.start(node)
                cluster.await_health()
            elif turn == 150:
                cluster.do("/", "close", {"town": "t0"})
                cluster.do("/", "open", {"town": "t0"})
                board.clear()
        return True, "240 turns"


@check
def field_old_connection_closes_after_the_new_one_came(control):
    """A phone keeps its visit on a second connection, and the first one ends only later. Then the second ends too."""
    with Towns() as cluster:
        cluster.open_towns()
        token = cluster.token("ada")
        for node in (0, 1):  # The second connection is at the same node, and then at another.
            visit = cluster.do(TOWN, "loom.attend", token=token)["visit"]
            keep = {"op": "subscribe", "context": f"{TOWN}/loom.visit:{visit}"}
            with Socket(cluster, node, token, "json") as new:
                if not control:
                    with Socket(cluster, 0, token, "json") as old:
                        old.ask(keep)
                        new.ask(keep)
                else:
                    new.ask(keep)
                for _ in range(10):
                    new.ask({"op": "ping"})
                    time.sleep(0.8)
                if cluster.do(TOWN, "loom.visit", {"visit": visit}, token=token)["ended"]:
                    return False, "the visit ended though its player is connected"
            if not poll(lambda visit=visit: cluster.do(TOWN, "loom.visit", {"visit": visit}, token=token)["ended"], 8):
                return False, "the visit never ended"
        return True, "one leave each, after the last connection"


@check
def field_retry_window_is_changed(control):
    """Ids are forgotten under a short window. The nodes restart with a long one, and the old calls come again."""
    with Towns(flags=["--retry-window", "2"]) as cluster:
        cluster.open_towns()
        ids = [{"client": f"key-{n}", "at": now_ms()} for n in range(len(TOWNS))]
        for town, it in zip(TOWNS, ids, strict=False):
            cluster.do(town, "bump", {"who": "ada", "note": ""}, **it)
        time.sleep(9)
        if not control:
            cluster.flags[-1] = "600"
        cluster.restart_one_by_one()
        for n, town in enumerate(TOWNS[:4]):
            cluster.pin(town, n)
        again = [
            outcome(cluster.call(town, "bump", {"who": "ada", "note": ""}, **it))
            for town, it in zip(TOWNS, ids, strict=False)
        ]
        return set(again) <= {1, "expired"}, str(again)


@check
def field_proxy_sends_each_post_to_all_nodes(control):
    """Copies of one call race at five nodes, under odd ids."""
    with Towns() as cluster:
        cluster.open_towns()
        clients = [it for it in ODD if len(it.encode()) <= 64]
        ids = [(client, seq) for client in clients for seq in (1, 2**53, 2**53 + 1, 2**63, 2**64 - 1)]
        applied = 0
        for client, seq in ids:
            call = {
                "client": client,
                "seq": seq,
                "at": now_ms(),
                "to": TOWN,
                "event": "bump",
                "args": {"who": "ada", "note": ""},
            }
            replies = []
            copies = [
                threading.Thread(
                    target=lambda n=n, replies=replies, call=call: replies.append(cluster.http(n, "/v1/call", call))
                )
                for n in range(1 if control else 5)
            ]
            [it.start() for it in copies], [it.join() for it in copies]
            outcomes = {(outcome(reply), reply.get("stamp")) for code, reply in replies if code not in (0, 429, 503)}
            applied += any(code == 200 for code, _ in replies)
            if len(outcomes) != 1 or next(iter(outcomes))[0] not in (applied, "bad_request"):
                return False, f"{client!r} {seq}: {replies}"
        tally = dict(cluster.do(TOWN, "books")[0])["ada"]
        return tally == applied, f"{applied} of {len(ids)} ids were taken, and the tally is {tally}"


@check
def field_http_clients_of_all_sorts(control):
    """Calls come chunked, pipelined, after `Expect`, by HTTP/1.0 and cut short. Each whole one is applied once."""
    with Towns(1, 0) as cluster:
        cluster.open_towns()
        body = json.dumps({"to": TOWN, "event": "bump", "args": {"who": "ada", "note": "x" * 2000}}).encode()
        head = f"POST /v1/call HTTP/1.1\r\nHost: loom\r\nAuthorization: Bearer {cluster.server}\r\n".encode()
        sized, chunked = b"Content-Length: %d\r\n\r\n" % len(body), b"Transfer-Encoding: chunked\r\n\r\n"
        chunks = b"".join(
            b"%x;x=1\r\n%s\r\n" % (len(body[at : at + 7]), body[at : at + 7]) for at in range(0, len(body), 7)
        )
        expect = b"Expect: 100-continue\r\n"
        cases = {  # What is sent before each status, the statuses, and how many events that makes.
            "plain": ([head + sized + body], [200], 1),
            "waits for 100": ([head + expect + sized, body], [100, 200], 1),
            "chunks after 100": ([head + expect + chunked, chunks + b"0\r\n\r\n"], [100, 200], 1),
            "waits, with a bad token": ([head.replace(b"Bearer ", b"Bearer x") + expect + sized], [401], 0),
            "trailers": ([head + chunked + chunks + b"0\r\nX-Sum: 1\r\n\r\n"], [200], 1),
            "pipelined": ([(head + sized + body) * 3, b"", b""], [200] * 3, 3),
            "1.0": ([head.replace(b"1.1", b"1.0") + sized + body], [200], 1),
            "a whole URL": ([head.replace(b"/v1", b"https://loom/v1", 1) + sized + body], [200], 1),
            "offers h2c": (
                [head + b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n" + sized + body, head + sized + body],
                [200] * 2,
                2,
            ),
            "a line break after the body": ([head + sized + body + b"\r\n", head + sized + body], [200] * 2, 2),
            "a mistyped health check": ([b"GET /healthz/ HTTP/1.1\r\nHost: loom\r\n\r\n"], [404], 0),
            "a malformed chunk": ([head + chunked + b"zz\r\n"], [400], 0),
            "no last chunk": ([head + chunked + chunks], [], 0),
        }
        faults, total = [], 0
        for name, (parts, wanted, events) in list(cases.items())[: 1 if control else None]:
            got = []
            with (
                cluster.tls.wrap_socket(socket.create_connection(cluster.address(0), 3)) as stream,
                stream.makefile("rb") as reader,
            ):
                try:
                    for part in parts:
                        stream.sendall(part)
                        if len(got) < len(wanted):
                            got.append(int(reader.readline().split()[1]))
                            lines = list(iter(lambda: reader.readline().strip().lower(), b""))
                            reader.read(sum(int(it[15:]) for it in lines if it.startswith(b"content-length:")))
                except (OSError, IndexError) as error:
                    got.append(repr(error))
            time.sleep(0.2)
            tally = dict(cluster.do(TOWN, "books")[0]).get("ada", 0)
            if (got, tally - total) != (wanted, events):
                faults.append(f"{name}: {got}, {tally - total} events")
            total = tally
        return not faults, "; ".join(faults) or f"{total} events"
