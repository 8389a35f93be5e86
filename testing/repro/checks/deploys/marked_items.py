"""A rollout of one new member, under calls that go straight and values that are read directly. See
`apps/marked_items.rs`."""

import collections
import contextlib
import random
import signal
import threading
import time

import marks
from lab import Socket, binary_call, check, is_ok, now_ms, outcome, poll, require
from seeds import seed_of_run
from support.binary_protocol import messages_in
from support.features_world import World
from support.rollouts import start_with
from testing.harness import websocket

PLAYERS = "abcdef"


def shortest(value):
    """MessagePack in the forms that the direct readers take."""
    if isinstance(value, dict):
        return bytes([0x80 | len(value)]) + b"".join(shortest(part) for entry in value.items() for part in entry)
    if isinstance(value, list):
        return bytes([0x90 | len(value)]) + b"".join(map(shortest, value))
    if isinstance(value, str):
        return bytes([0xA0 | len(value)]) + value.encode()
    return bytes([value]) if value < 128 else b"\xcd" + value.to_bytes(2)


def mark_of(number):
    """Every third item has the default, which an old node may leave out."""
    return 0 if number % 3 == 0 else 1000 + number


def spoilt(value):
    """The items within a value that lack their marks."""
    if isinstance(value, list):
        return [it for part in value for it in spoilt(part)]
    if not isinstance(value, dict):
        return []
    if "id" in value and "level" in value:
        return [value] * (value.get("mark", 0) != mark_of(value["id"]))
    return spoilt(list(value.values()))


class Frames(Socket):
    def read(self):
        frame = b""
        while missing := websocket.frame_length(frame) - len(frame):
            frame += self._take(missing)
        opcode, _, payload = websocket.decode_frame(frame)
        if opcode == websocket.BINARY:
            return list(messages_in(payload)) if getattr(self, "is_open", False) else []
        return websocket.json_messages(payload) if opcode == websocket.TEXT else []


def random_call(draw):
    def item():
        number = draw.randrange(4) * 3 + (draw.randrange(3) if draw.random() < 0.3 else 0)
        return {"id": number, "level": 1} | (
            {"mark": mark_of(number)} if mark_of(number) or draw.random() < 0.5 else {}
        )

    one, other = draw.sample(PLAYERS, 2)
    home, number = f"/player:{one}", draw.randrange(12)
    way = {"id": number, "source": draw.randrange(9), "sink": draw.randrange(16), "to": f"/player:{other}"}
    return draw.choices(
        [
            (home, "mint", {"item": item()}),
            (home, "mint_many", {"items": [item(), item()]} | draw.choice([{}, {"spare": item()}])),
            (home, "change", {"id": number, "way": draw.randrange(12)}),
            (home, "copy", way),
            (home, "all", {}),
            ("/", "hand_over", {"from": one, "to": other, "id": number}),
            ("/", "peek", {"from": one, "id": number}),
        ],
        [2, 1, 6, 20, 2, 1, 1],
    )[0]


def play(cluster, draw, tally, faults, is_over):
    while not is_over.is_set():
        encoding = draw.choice(["json", "binary"])
        with (
            contextlib.suppress(OSError),
            Frames(cluster, draw.choice(cluster.nodes), cluster.server, encoding, 3) as link,
        ):
            link.is_open = True
            if encoding == "json":
                link.send({"op": "subscribe", "context": f"/player:{draw.choice(PLAYERS)}"})
            for _ in range(30):
                # Each has a client of its own, so that none waits behind a call that needs the new build.
                calls = {f"{draw.getrandbits(60):x}": random_call(draw) for _ in range(20)}
                if encoding == "json":
                    fields = (
                        {"client": it, "to": to, "event": event, "args": args}
                        for it, (to, event, args) in calls.items()
                    )
                    link.send([{"op": "call", "seq": 1, "at": now_ms()} | it for it in fields])
                else:
                    link.send(b"".join(binary_call(it, 1, *call[:2], shortest(call[2])) for it, call in calls.items()))
                while calls:
                    for message in link.read():
                        call = calls.pop(message.get("client"), None)
                        if call:
                            tally["ok" if is_ok(message) else outcome(message)] += 1
                        if call and "rejected" in message:
                            faults.append((call, message["rejected"]))
                        faults.extend((call, it) for it in spoilt([message.get("ok"), message.get("data")]))
                time.sleep(0.005)


def facts(cluster):
    place = {"consumer": "judge"}
    while (batch := cluster.do("/loom.feed:items", "loom.feed.read", place))["records"]:
        yield from batch["records"]
        place["cursor"] = batch["cursor"]


@check
@marks.slow
def marked_items_keep_their_marks(control):
    """N259, P109. A build adds a member. It reaches one node, and for a minute the two others change builds, are
    killed, and are given contexts, while clients take items along every way that there is. No reply, output, record
    or stored value may have an item without its mark. In the control all nodes have the new build."""
    draw, tally, faults, is_over = random.Random(seed_of_run()), collections.Counter(), [], threading.Event()
    with World("marked_items", 3, 1, ["--disk-mib", "1024", "--no-balancing"], memory_mib=512) as cluster:
        for player in PLAYERS:
            cluster.do("/", "join", {"player": player})
        for node in cluster.nodes if control else [0]:
            require(start_with(cluster, node, "marked"), "the new build was refused")
            cluster.await_health()
        time.sleep(1)
        arguments = [(cluster, random.Random(draw.random()), tally, faults, is_over) for _ in range(3)]
        threads = [threading.Thread(target=play, args=it) for it in arguments]
        for thread in threads:
            thread.start()
        end, builds, straight = time.monotonic() + 60, {1: "", 2: ""}, 0
        while time.monotonic() < end:
            if draw.random() < 0.85:
                move = {"context": f"/player:{draw.choice(PLAYERS)}", "node": f"n{draw.choice(cluster.nodes)}"}
                cluster.http(0, "/v1/move", move, timeout=3)
                time.sleep(0.5)
                continue
            node = draw.choice([1, 2])
            cluster.stop(node, draw.choice([signal.SIGKILL, signal.SIGTERM]))
            # One of them stays old, or the deploy would be complete.
            builds[node] = "marked" if control or (not builds[3 - node] and draw.random() < 0.5) else ""
            require(start_with(cluster, node, builds[node]), f"a build was refused: {cluster.log(node)[-600:]}")
            cluster.await_health()
        is_over.set()
        for thread in threads:
            thread.join()
        for node in cluster.nodes:
            lines = str(cluster.http(node, "/metrics", headers={"Accept": "text/plain"})[1]).splitlines()
            straight += sum(float(it.split()[-1]) for it in lines if it.startswith("loom_straight_calls"))
        for node in (1, 2):
            require(start_with(cluster, node, "marked"), "the new build was refused")
            cluster.await_health()
        poll(lambda: not cluster.listed("tasks"), 3)
        time.sleep(3)
        faults += [("at the end", it) for player in PLAYERS for it in spoilt(cluster.do(f"/player:{player}", "all"))]
        records = list(facts(cluster))
        faults += [("a record", it) for it in spoilt([record["data"] for record in records])]
        faults += [("left over", it) for it in cluster.listed("tasks") + cluster.listed("dead-letters")]
    figure = f"{dict(tally)}, {straight:.0f} straight since the last starts, {len(records)} records"
    return not faults, f"{figure}; {len(faults)} faults: {faults[:4]}"
