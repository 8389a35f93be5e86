"""Events with flat arguments and plain types, in both encodings, amid moves, kills and pauses.

A model runs them in stamp order, with their queries, follow-ups and timers, and must give every reply, output and
mirror. The conflicts that it finds must fit one order with each client's `seq` and with real time. The control has no
moves and no faults."""

# Each closure is called within the turn of the loop that made it.
# ruff: noqa: B023

import bisect
import collections
import io
import json
import multiprocessing
import pickle
import random
import signal
import struct
import threading
import time

import marks
from lab import Cluster, Socket, binary_call, check, end_with_parent, now_ms, require
from seeds import seed_of_run
from support.binary_protocol import Fields
from testing.harness import websocket

TOPS = ["a", "b", "a-long-name-of-over-24-bytes"]
NAMES = ["a", "a.", "ab", "eight888", "ninenine9", "z" * 64]
KEYS = ["g", "go", "gold", "seven77", "eight888", "elevenbytes", "twelve_bytes", "k" * 24, "k" * 25, "null", "1", "17"]
MISSING = -7


def wrap(number):
    return (number + 2**63) % 2**64 - 2**63


def fold(numbers):
    total = 0
    for number in numbers:
        total = total * 31 + number & 2**64 - 1
    return wrap(total)


def of_text(text):
    return fold(text.encode())


def pack(value, dice=None):
    """MessagePack in its shortest form. With `dice`, now and then in a longer one, and with keys in any order."""
    is_long = dice and dice.random() < 0.02
    if value is None or value is True or value is False:
        return {None: b"\xc0", False: b"\xc2", True: b"\xc3"}[value]
    if isinstance(value, int):
        if is_long and -(2**63) <= value < 2**63:
            return b"\xd3" + struct.pack(">q", value)
        if -32 <= value < 128:
            return struct.pack("b", value)
        for marker, form in (
            zip(b"\xcc\xcd\xce\xcf", "BHIQ", strict=False)
            if value > 0
            else zip(b"\xd0\xd1\xd2\xd3", "bhiq", strict=False)
        ):
            try:
                return bytes([marker]) + struct.pack(">" + form, value)
            except struct.error:
                pass
    if isinstance(value, float):
        return b"\xcb" + struct.pack(">d", value)
    if isinstance(value, str):
        data = value.encode()
        if len(data) < 32 and not is_long:
            return bytes([0xA0 | len(data)]) + data
        return (b"\xd9" + bytes([len(data)]) if len(data) < 256 else b"\xda" + struct.pack(">H", len(data))) + data
    if isinstance(value, dict):
        entries = list(value.items())
        if dice and dice.random() < 0.1:
            dice.shuffle(entries)
        head = (
            bytes([0x80 | len(value)]) if len(value) < 16 and not is_long else b"\xde" + struct.pack(">H", len(value))
        )
        return head + b"".join(pack(k, dice) + pack(v, dice) for k, v in entries)
    head = bytes([0x90 | len(value)]) if len(value) < 16 and not is_long else b"\xdc" + struct.pack(">H", len(value))
    return head + b"".join(pack(item, dice) for item in value)


class AnyFields(Fields):
    """Reads values as JSON would show them."""

    def value(self):
        return AnyFields(self.read(self.number())).unpack()

    def unpack(self):
        tag = self.whole()
        if tag >= 0xE0:
            return tag - 256
        if 0xD0 <= tag <= 0xD3:
            return int.from_bytes(self.read(1 << tag - 0xD0), "big", signed=True)
        if tag == 0xCB:
            return struct.unpack(">d", self.read(8))[0]
        self.seek(-1, io.SEEK_CUR)
        value = super().unpack()
        return {str(k): v for k, v in value.items()} if isinstance(value, dict) else value


class AnySocket(Socket):
    def replies(self):
        if self.encoding == "json":
            return [it for it in self.read() if it["op"] == "reply"]
        frame = b""
        while missing := websocket.frame_length(frame) - len(frame):
            frame += self._take(missing)
        opcode, _, payload = websocket.decode_frame(frame)
        if opcode == websocket.CLOSE:
            raise ConnectionError
        body, replies = AnyFields(payload[1:-4] if opcode == websocket.BINARY else b""), []
        while tag := body.whole():
            fields = AnyFields(body.read(body.number()))
            replies += [fields.reply(tag)] if tag in (17, 18, 19) else []
        return replies

    def send_calls(self, calls, dice):
        if self.encoding == "json":
            return self.stream.sendall(
                websocket.encode_frame(websocket.TEXT, json.dumps(calls, separators=",:").encode())
            )
        encoded = (
            binary_call(it["client"], it["seq"], it["to"], it["event"], pack(it["args"], dice), it["ack"], it["at"])
            for it in calls
        )
        self.send(b"".join(encoded))


class FailedError(Exception):
    pass


class PanickedError(Exception):
    pass


class Table(dict):
    """Hashed by its identity, so that it can name its cells."""

    __hash__ = object.__hash__
    __eq__ = object.__eq__


def new_node():
    return {field: Table() for field in ("nodes", "values", "sums", "gold", "numbers", "bags", "latest", "board")}


ALL = ("all",)


class Model:
    def __init__(self):
        self.root = new_node()
        self.root["nodes"].update({name: new_node() for name in TOPS})
        self.pending = {}

    def get(self, table, key, default=None):
        self.reads.add((table, key))
        return table.get(key, default)

    def all(self, table):
        self.reads.add((table, ALL))
        return table

    def set(self, table, key, value, is_sum=False):
        old = table.get(key)
        self.undo.append((table, key, old, is_sum))
        table.pop(key, None) if value is None else table.__setitem__(key, value)
        return old

    def swap(self, table, key, value, default=MISSING):
        old = self.get(table, key, default)
        self.set(table, key, value)
        return old

    def roll_back(self, mark):
        while len(self.undo) > mark:
            table, key, old, _ = self.undo.pop()
            table.pop(key, None) if old is None else table.__setitem__(key, old)

    def later(self, effect):
        self.set(self.effects, len(self.effects), effect)

    def find(self, path):
        node, reads = self.root, []
        for name in path.split("/node:")[1:]:
            reads.append((node["nodes"], name))
            if not (node := node["nodes"].get(name)):
                return None
        self.reads.update(reads)
        return node

    def step(self, path, node, ops):
        if node is None:
            return [-2]
        mark = len(self.undo)
        try:
            return self.interpret(path, node, ops)
        except FailedError:
            self.roll_back(mark)
            return [-3]

    def add(self, node, which, by):
        self.set(node["sums"], which, node["sums"].get(which, 0) + by or None, is_sum=True)

    def push(self, node, value):
        latest = self.get(node["latest"], 0, ())
        number = latest[-1][0] + 1 if latest else 1
        self.set(node["latest"], 0, (*latest, (number, value))[-5:])
        return number

    def interpret(self, path, node, ops):
        out, children, gold, at = [], node["nodes"], node["gold"], 0
        while at < len(ops):
            op, at = ops[at], at + 1
            kind, a = (op, None) if isinstance(op, str) else next(iter(op.items()))
            if isinstance(a, dict) and "length" in a:
                inner, at = ops[at : at + a["length"]], at + a["length"]
            if kind == "Set":
                self.set(node["values"], a["which"], a["value"] or None)
            elif kind == "Read":
                out.append(self.get(node["values"], a, 0))
            elif kind == "Bump":
                self.set(node["values"], a["which"], wrap(node["values"].get(a["which"], 0) + a["by"]) or None, True)
            elif kind == "Reset":
                out.append(self.swap(node["values"], a, None, 0))
            elif kind == "Add":
                self.add(node, a["which"], a["by"])
            elif kind == "Sum":
                out.append(self.get(node["sums"], a, 0))
            elif kind == "TakeSum":
                out.append(self.swap(node["sums"], a, None, 0))
            elif kind == "Put":
                out.append(self.swap(gold, a["key"], a["value"]))
            elif kind == "Get":
                out.append(self.get(gold, a, MISSING))
            elif kind == "Grow":
                self.set(gold, a["key"], wrap(gold.get(a["key"], 0) + a["by"]), True)
            elif kind == "Remove":
                out.append(self.swap(gold, a, None))
            elif kind == "Entries":
                out.append(fold(n for k, v in sorted(self.all(gold).items()) for n in (of_text(k), v)))
            elif kind == "Len":
                out.append(len(gold))
            elif kind == "Clear":
                [self.set(gold, key, None) for key in list(gold)]
            elif kind == "Fill":
                [self.set(gold, str(n), a["value"]) for n in range(a["from"], a["from"] + a["count"])]
            elif kind == "Number":
                out.append(self.swap(node["numbers"], a["key"], a["value"]))
            elif kind == "Numbers":
                keys = sorted(key for key in node["numbers"] if key >= a["from"])[: a["most"]]
                out.append(fold(n for key in keys for n in (key, self.get(node["numbers"], key))))
            elif kind == "Push":
                out.append(self.push(node, a))
            elif kind == "Latest":
                out.append(fold(n for entry in self.get(node["latest"], 0, ()) for n in entry))
            elif kind == "Score":
                out.append(self.swap(node["board"], a["key"], a["value"]))
            elif kind == "Rank":
                board = node["board"]
                out.append(1 + sum((-v, k) < (-board[a], a) for k, v in board.items()) if a in board else MISSING)
            elif kind == "Emit":
                self.later(("output", path, [0, [a]]))
            elif kind == "Create":
                out.append(int(self.get(children, a) is None))
                if out[-1]:
                    self.set(children, a, new_node())
            elif kind == "Delete":
                out.append(int(self.swap(children, a, None, None) is not None))
            elif kind == "Names":
                out.append(fold(map(of_text, sorted(children))))
            elif kind == "Child":
                out += self.step(f"{path}/node:{a['name']}", self.get(children, a["name"]), inner)
            elif kind == "Tell" and a["name"] in children:
                try:
                    self.interpret(f"{path}/node:{a['name']}", children[a["name"]], inner)
                except FailedError:
                    pass
            elif kind == "Each":
                for name in sorted(children):
                    out += self.step(f"{path}/node:{name}", children[name], inner)
            elif kind == "Post":
                self.later(("work", a["id"], (f"/node:{a['top']}", inner, path)))
            elif kind == "Alarm":
                self.later(("work", a["id"], (path, inner, None)))
            elif kind == "Fail":
                raise FailedError
            elif kind == "Panic":
                raise PanickedError
        return out

    def spend(self, node, item, count):
        if node is None:
            raise FailedError
        left = wrap(self.get(node["gold"], item, 0) - count)
        self.set(node["gold"], item, left)
        if left % 5 == 0:
            raise FailedError
        return left

    def earn(self, node, item, count):
        if node is None:
            raise FailedError
        self.add(node, 0, 1)
        self.set(node["gold"], item, wrap(self.get(node["gold"], item, 0) + count))
        return node["gold"][item]

    def handle(self, path, node, event, a):
        if event in ("run", "look", "peek"):
            return self.interpret(path, node, a["ops"])
        if event == "deliver":
            try:
                out = self.interpret(path, node, a["ops"])
            except FailedError:
                out = [-3]
            self.later(("output", path, [a["id"], out]))
            return out
        if event in ("earn", "spend"):
            return getattr(self, event)(node, a["item"], a["count"])
        if event == "give":
            left = self.spend(self.get(node["nodes"], a["from"]), a["item"], a["count"])
            got = self.earn(self.get(node["nodes"], a["to"]), a["item"], a["count"])
            self.later(("output", path, [0, [left, got]]))
            return [left, got, self.push(node, got)]
        if event == "pay":
            left = self.spend(self.find(a["from"]), a["item"], a["count"])
            return [left, self.earn(self.find(a["to"]), a["item"], a["count"])]
        if event == "travel":
            origin = self.find(a["from"])
            parcel = origin and self.swap(origin["nodes"], a["name"], None, None)
            goal = parcel and self.find(a["to"])
            if not goal or a["name"] in goal["nodes"]:
                raise FailedError
            self.set(goal["nodes"], a["name"], parcel)
            return {}
        if event == "balance":
            return self.get(node["gold"], a["item"])
        if event == "store":
            return self.swap(node["bags"], a["key"], json.loads(json.dumps(a.get("bag"))), None)
        return [list(it) for it in sorted(self.all(node["bags"]).items(), key=lambda it: it[0].encode())]

    def event(self, path, event, args):
        """The reply, and what the event has read, changed and left for later."""
        self.undo, self.reads, self.effects = [], set(), Table()
        if (node := self.find(path)) is None:
            return "no_such_context", (), {}, []
        try:
            out = self.handle(path, node, event, args)
        except (FailedError, PanickedError) as why:
            self.roll_back(0)
            return "failed" if isinstance(why, FailedError) else "handler_failed", (), {}, []
        first, is_only_added = {}, {}
        for table, key, old, is_sum in self.undo:
            first.setdefault((table, key), old)
            is_only_added[table, key] = is_only_added.get((table, key), True) and is_sum
        changed = {
            cell: is_only_added[cell]
            for cell, old in first.items()
            if cell[0] is not self.effects and cell[0].get(cell[1]) is not old and cell[0].get(cell[1]) != old
        }
        return out, self.reads, changed, list(self.effects.values())


def any_path(dice, names):
    return f"/node:{dice.choice(TOPS)}" + "".join(
        f"/node:{dice.choice(names)}" for _ in range(dice.choice([0, 1, 1, 1, 2]))
    )


def any_number(dice):
    if dice.random() < 0.5:
        return dice.randrange(3)
    edge = dice.choice([5, 7, 8, 15, 16, 31, 32, 63])
    return max(-(2**63), min(2**63 - 1, dice.choice([1, -1]) * 2**edge + dice.randint(-2, 1)))


def any_text(dice):
    length = dice.choice([0, 1, 7, 8, 9, 31, 32, 255, 256, 8100 if dice.random() < 0.1 else 3]) + dice.randrange(2)
    return "".join(dice.choices('ab"\\\n\0\x7fé\U0001f600 ' if dice.random() < 0.3 else "ab", k=min(length, 40))).ljust(
        length, "x"
    )


def any_bag(dice):
    def item():
        sort = dice.choice(
            ["Plain", {"Sharp": abs(any_number(dice)) % 2**32}, {"Magic": {"level": -128, "word": any_text(dice)}}]
        )
        return {
            "id": any_number(dice) % 2**64,
            "power": any_number(dice),
            "owner": dice.choice([None, *KEYS]),
            "sort": sort,
            "at": [dice.randint(-(2**15), 2**15 - 1) >> dice.randrange(16), dice.randrange(256)],
            "weight": dice.choice([0.5, -1e300, 5e-324, dice.random()]),
        }

    def size():
        return dice.choice([0, 1, 2, 15, 16, 17]) if dice.random() < 0.2 else dice.randrange(3)

    counts = {dice.choice(KEYS) if dice.random() < 0.5 else f"n{n}": dice.randrange(200) for n in range(size())}
    marks_ = {any_number(dice): dice.random() < 0.5 for _ in range(size())}
    return {"items": [item() for _ in range(size())], "counts": counts, "marks": marks_, "note": any_text(dice)}


def program(dice, names, level, only_reads, depth=0, is_later=False):
    reads = {
        "Read": 3,
        "Sum": 1,
        "Get": 4,
        "Entries": 0.5,
        "Len": 0.3,
        "Numbers": 1,
        "Latest": 1,
        "Rank": 1,
        "Names": 0.5,
    }
    writes = {"Set": 5, "Bump": 3, "Reset": 1, "Add": 3, "TakeSum": 0.5, "Put": 6, "Grow": 3, "Remove": 2, "Clear": 0.1}
    writes |= {"Fill": 0.3, "Number": 3, "Push": 2, "Score": 2, "Emit": 1, "Fail": 1}
    if level < 3:
        writes |= {"Create": 5, "Delete": 0.15}
    if level < 4 and depth < 2:
        reads |= {"Child": 3, "Each": 1 if only_reads else 0.2}
        writes |= {"Tell": 1}
    if not is_later:
        writes |= {"Panic": 0.1} | ({"Post": 1, "Alarm": 2 * (level == 1)} if depth == 0 else {})
    weights, ops = reads if only_reads else reads | writes, []
    for kind in dice.choices(list(weights), list(weights.values()), k=dice.randint(1, 6 - depth)):
        key, name, value, inner = dice.choice(KEYS), dice.choice(names), any_number(dice), []
        which = dice.randrange(8)
        if kind in ("Child", "Tell", "Each"):
            inner = program(dice, names, level + 1, only_reads, depth + 1, is_later)
        elif kind in ("Post", "Alarm"):
            inner = program(dice, names, 1, False, 1, True)
        simple = {"Read": which, "Reset": which, "Sum": which % 2, "TakeSum": which % 2, "Push": value, "Emit": value}
        simple |= {"Get": key, "Remove": key, "Rank": key, "Create": name, "Delete": name}
        make = {
            "Set": lambda: {"which": which, "value": value},
            "Bump": lambda: {"which": which, "by": value},
            "Add": lambda: {"which": which % 2, "by": value if abs(value) < 2**40 else value >> 25},
            "Put": lambda: {"key": key, "value": value},
            "Score": lambda: {"key": key, "value": value},
            "Grow": lambda: {"key": key, "by": value},
            "Fill": lambda: {"from": dice.randrange(100), "count": dice.choice([5, 30, 300]), "value": value},
            "Number": lambda: {"key": any_number(dice), "value": value},
            "Numbers": lambda: {"from": value, "most": which},
            "Child": lambda: {"name": name, "length": len(inner)},
            "Tell": lambda: {"name": name, "length": len(inner)},
            "Each": lambda: {"length": len(inner)},
            "Post": lambda: {"top": dice.choice(TOPS), "id": 1 + dice.getrandbits(52), "length": len(inner)},
            "Alarm": lambda: {"id": 1 + dice.getrandbits(52), "ms": dice.choice([0, 5, 900]), "length": len(inner)},
        }.get(kind)
        ops += [{kind: make()} if make else {kind: simple[kind]} if kind in simple else kind, *inner]
    return ops


MIX = {
    "run": 8,
    "look": 1,
    "peek": 2,
    "earn": 3,
    "spend": 2,
    "give": 3,
    "balance": 2,
    "store": 1,
    "bags": 0.2,
    "pay": 1,
    "travel": 0.3,
}
QUERIES = ("peek", "balance", "bags")


def any_call(dice, names, mix, path=None):
    path, [event] = path or any_path(dice, names), dice.choices(list(mix), list(mix.values()))
    sum_ = {"item": dice.choice(KEYS), "count": abs(any_number(dice)) % 2**32}
    if event in ("run", "look", "peek"):
        args = {"ops": program(dice, names, path.count("/"), event != "run")}
    elif event == "give":
        args = {"from": dice.choice(names), "to": dice.choice(names)} | sum_
    elif event == "pay":
        path, args = "/", {"from": path, "to": any_path(dice, names)} | sum_
    elif event == "travel":
        path, args = "/", {"from": path, "name": dice.choice(names), "to": any_path(dice, names)}
    elif event == "store":
        args = {"key": dice.choice(["", "\0", "é", "p" * 256, *KEYS[:3]])} | dice.choice(
            [{}, {"bag": None}, *[{"bag": any_bag(dice)}] * 4]
        )
    else:
        args = {"balance": {"item": sum_["item"]}, "bags": {}}.get(event, sum_)
    return {"to": path, "event": event, "args": args}


def gist(reply):
    return reply["stamp"], reply["ok"] if "ok" in reply else reply["rejected"]["code"]


def play(cluster, number, seed, until, file, names, mix, window_s):
    """One connection with several clients. Some acknowledge late or never, and all repeat answered calls."""
    end_with_parent()
    dice, log, faults, socket, repeats = random.Random(seed), [], [], None, 0
    token, clients = cluster.token(f"s{number}", ["server", "player", "server"][number % 3]), {}
    repeated = set()  # The repeat of a query may follow its client's later calls.
    for nth in range(6):
        first = dice.choice([0, 0, 0, 2**14 - 50, 2**42 - 300, 2**56 - 300, 2**63 - 300])
        client = {"seq": first, "open": {}, "done": {}, "lag": [0, 0, 2, 300, None][(number + nth) % 5], "ack": 0}
        clients[f"c{nth}".ljust(dice.choice([2, 20, 64]), "x")] = client | {
            "most": dice.choice([1, 3, 16]),
            "home": None,
        }
    while (is_on := time.time() < until) or any(it["open"] for it in clients.values()):
        if time.time() > until + 40:
            faults.append("calls were still open 40 s after the end")
            break
        try:
            batch = []
            if not socket:
                socket = AnySocket(
                    cluster, dice.choice(cluster.nodes), token, dice.choice(["json", "binary", "binary"]), timeout=3
                )
                batch = [call for it in clients.values() for _, (call, _) in sorted(it["open"].items())]
                repeated |= {(call["client"], call["seq"]) for call in batch if call["event"] in QUERIES}
            for name, it in clients.items():
                if it["lag"] is not None:
                    it["ack"] = max(it["ack"], min(it["open"], default=it["seq"] + 1) - 1 - it["lag"])
                while is_on and len(it["open"]) < it["most"]:
                    it["seq"] += 1
                    if dice.random() < 0.02:
                        it["home"] = dice.choice([None, any_path(dice, names)])
                    call = {"op": "call", "client": name, "seq": it["seq"], "at": now_ms(), "ack": it["ack"]}
                    call |= any_call(dice, names, mix, it["home"])
                    it["open"][it["seq"]] = call, time.time()
                    batch.append(call)
                if it["done"] and dice.random() < 0.03:
                    batch += it["done"].get(it["seq"] - int(dice.expovariate(dice.choice([0.1, 0.002]))), [])[:1]
            if batch:
                socket.send_calls(batch, dice)
            must_leave = dice.random() < 0.002
            for reply in socket.replies():
                it, seq, error = clients[reply["client"]], reply["seq"], reply.get("error")
                if error and error["retry"]:
                    must_leave = True
                elif seq in it["open"]:
                    call, sent = it["open"].pop(seq)
                    if error:
                        faults.append(f"{error} for a call that was {time.time() - sent:.1f} s old: {str(call)[:300]}")
                        continue
                    if call["event"] not in QUERIES:
                        it["done"][seq] = call, gist(reply)
                    place = (number, reply["client"]), (seq, (reply["client"], seq) in repeated)
                    log.append((*gist(reply), call["to"], call["event"], call["args"], *place, sent, time.time()))
                elif seq in it["done"]:
                    call, first = it["done"][seq]
                    repeats += 1
                    may_expire = seq <= it["ack"] or now_ms() - call["at"] > window_s * 1000
                    if not (error["code"] == "expired" and may_expire if error else gist(reply) == first):
                        faults.append(
                            f"a repeat of {str(call)[:300]} got {str(reply)[:300]}, and not {str(first)[:200]}"
                        )
            if must_leave:
                raise ConnectionError
        except OSError:
            if socket:
                socket.__exit__()
            socket = None
            time.sleep(0.02)
    file.write_bytes(pickle.dumps((log, faults, repeats)))


def listen(cluster, ends, file):
    end_with_parent()
    outputs, faults, dice, heard = {f"/node:{top}": [] for top in TOPS}, [], random.Random(), time.time()
    while not ends.value or time.time() < max(ends.value, heard) + 4:
        try:
            with Socket(cluster, dice.choice(cluster.nodes), cluster.server, "json", timeout=1.5) as socket:
                socket.send(
                    [{"op": "subscribe", "context": path, "from": len(got) + 1} for path, got in outputs.items()]
                )
                while True:
                    for message in socket.read():
                        if message["op"] == "output":
                            got, heard = outputs[message["context"]], time.time()
                            if message["n"] != len(got) + 1:
                                faults.append(f"output {message['n']} came after {len(got)}")
                            got.append((message["stamp"], message["data"]))
                        elif message["op"] == "gap":
                            faults.append(f"{message}")
                            outputs[message["context"]] += [None] * (
                                message["next"] - 1 - len(outputs[message["context"]])
                            )
                        elif message["op"] == "error":
                            raise ConnectionError
        except OSError:
            time.sleep(0.05)
    file.write_bytes(pickle.dumps((outputs, faults)))


def watch(cluster, ends, file):
    """Mirrors each top and one child of it, and starts afresh or resumes now and then."""
    end_with_parent()
    paths, dice = [f"/node:{top}{child}" for top in TOPS for child in ("", "/node:a")], random.Random()
    updates, stamps = {path: [] for path in paths}, {}
    while not ends.value:
        try:
            with Socket(cluster, dice.choice(cluster.nodes), cluster.server, "json", timeout=1.5) as socket:
                asked, parts, until = [None], collections.defaultdict(list), time.time() + dice.uniform(0, 10)

                def ask(path, may_resume):
                    asked.append(path)
                    resumed = {"from": stamps[path]} if may_resume and path in stamps else {}
                    socket.send([{"op": "mirror", "id": len(asked) - 1, "context": path} | resumed])

                [ask(path, True) for path in paths]
                while not ends.value and time.time() < until:
                    for message in socket.read():
                        if message["op"] == "update":
                            path = asked[message["id"]]
                            parts[message["id"]] += message["changes"]
                            if "stamp" in message:
                                stamps[path] = message["stamp"]
                                updates[path].append((message["stamp"], parts.pop(message["id"])))
                        elif message["op"] == "error" and "id" in message:
                            stamps.pop(asked[message["id"]], None)
                            time.sleep(0.002)
                            ask(asked[message["id"]], False)
        except OSError:
            time.sleep(0.05)
    file.write_bytes(pickle.dumps(updates))


def view_of(node):
    view = {f"v{n}": node["values"].get(n, 0) for n in range(8)} | {f"c{n}": node["sums"].get(n, 0) for n in range(2)}
    view |= {field: {str(k): v for k, v in node[field].items()} for field in ("gold", "numbers", "bags", "board")}
    view["latest"] = {str(number): value for number, value in node["latest"].get(0, ())}
    return view | {"nodes": {name: view_of(child) for name, child in node["nodes"].items()}}


def difference(one, other, keys=()):
    if not (isinstance(one, dict) and isinstance(other, dict)):
        return f"{keys}: {str(one)[:100]} and not {str(other)[:100]}"
    key = next(key for key in [*one, *other] if one.get(key, ...) != other.get(key, ...))
    return difference(one.get(key, ...), other.get(key, ...), (*keys, key))


class Mirrors:
    def __init__(self, updates):
        self.updates = sorted(((*it, path) for path, own in updates.items() for it in own), key=lambda it: it[0])[::-1]
        self.views, self.fell = (
            {},
            [path for path, own in updates.items() if any(a[0] > b[0] for a, b in zip(own, own[1:], strict=False))],
        )

    def compare_before(self, stamp, model):
        while self.updates and self.updates[-1][0] < stamp and not self.fell:
            at, changes, path = self.updates.pop()
            for keys, *value in changes:
                *way, last = [path, *keys]
                place = self.views
                for key in way:
                    place = place[key]
                place.__setitem__(last, value[0]) if value else place.pop(last, None)
            if len(self.updates) % 3 == 0 and self.views[path] != (due := (node := model.find(path)) and view_of(node)):
                return f"at {at}, the mirror of {path} has {difference(self.views[path], due)}"
        return self.fell and f"the stamps of the mirrors {self.fell} fell"


def find_cycle(count, edges):
    waits = [0] * count
    for later in edges:
        for other in later:
            waits[other] += 1
    ready = [node for node in range(count) if not waits[node]]
    while ready:
        for other in edges[ready.pop()]:
            waits[other] -= 1
            if not waits[other]:
                ready.append(other)
    left = {node for node in range(count) if waits[node]}
    earlier = {other: node for node in left for other in edges[node] if other in left}
    node, seen = min(left, default=None), {}
    while left and node not in seen:
        seen[node], node = len(seen), earlier[node]
    return list(seen)[seen[node] :][::-1] if left else []


def judge(log, outputs, mirrors):
    model, seen, places = Model(), collections.defaultdict(list), collections.defaultdict(dict)
    for path, got in outputs.items():
        for place, (stamp, data) in enumerate(filter(None, got)):
            seen[stamp].append((path, data))
            places[stamp][path] = place
            if data[0]:
                log.append((stamp, data[1], path, "deliver", {"id": data[0]}, None, 0, None, None))
    log.sort(key=lambda entry: entry[0])
    if len({entry[0] for entry in log}) < len(log):
        return "two events have one stamp"
    edges, cells, sent_last = [set() for _ in log], {}, {}

    def use(nth, cell, how):
        """Uses of one sort commute, but for writes."""
        sort, present, former = cells.get(cell, (None, [], []))
        if sort != how or how == "write":
            present, former = [], present
        cells[cell] = how, present, former
        present.append(nth)
        for other in former[-20:]:
            edges[other].add(nth) if other != nth else None

    model.reads = set()
    for nth, (stamp, got, path, event, args, *_) in enumerate(log):
        if wrong := mirrors.compare_before(stamp, model):
            return wrong
        if event == "deliver":
            if args["id"] not in model.pending:
                return f"the follow-up or timer {args['id']} ran at {stamp}, and was not pending"
            to, args["ops"], sender, sent = model.pending.pop(args["id"])
            edges[sent[0]].add(nth)
            if to != path or sender and sent_last.get((sender, to), (-1,)) > sent:
                return f"the follow-up {args['id']} from {sender} was overtaken, or came to {path}"
            sent_last[sender, to] = sent
        due, reads, changed, effects = model.event(path, event, args)
        if due != got:
            return (
                f"event {nth} ({stamp}), {event} at {path}, got {str(got)[:300]}, "
                f"and the model {str(due)[:300]}: {str(args)[:900]}"
            )
        emitted = [(at, data) for kind, at, data in effects if kind == "output" and at in outputs]
        if sorted(emitted, key=lambda it: it[0]) != sorted(seen.pop(stamp, []), key=lambda it: it[0]):
            return f"event {nth} ({stamp}), {event} at {path}, had other outputs than {emitted}"
        model.pending.update({id_: (*work, (nth, n)) for n, (kind, id_, work) in enumerate(effects) if kind == "work"})
        for cell in reads:
            if cell not in changed:
                use(nth, cell, "read")
        for cell, is_sum in changed.items():
            use(nth, cell, "add" if is_sum and cell not in reads else "write")
            use(nth, (cell[0], ALL), "add")
    if seen or model.pending:
        return f"{len(seen)} stamps of outputs are no event's, and {len(model.pending)} follow-ups or timers never ran"
    last, calls = {}, [nth for nth, entry in enumerate(log) if entry[5]]
    for nth in sorted(calls, key=lambda nth: log[nth][5:7]):
        if (before := last.get(log[nth][5])) is not None:
            edges[before].add(nth)
        if not log[nth][6][1]:
            last[log[nth][5]] = nth
    for nth, later in enumerate(edges):
        for other in later if log[nth][0] in places else ():
            for path, place in places.get(log[other][0], {}).items():
                if places[log[nth][0]].get(path, -1) > place:
                    return (
                        f"at {path}, the outputs of {str(log[other])[:500]} came before those of {str(log[nth])[:500]}"
                    )
    answered = sorted(calls, key=lambda nth: log[nth][8])
    times = [log[nth][8] for nth in answered]
    edges += [{len(log) + place + 1} if place + 1 < len(times) else set() for place in range(len(times))]
    for place, nth in enumerate(answered):
        edges[nth].add(len(log) + place)
        if before := bisect.bisect_left(times, log[nth][7]):
            edges[len(log) + before - 1].add(nth)
    if cycle := [log[nth] for nth in find_cycle(len(edges), edges) if nth < len(log)]:
        return f"no order fits these {len(cycle)} events: " + "\n".join(
            f"{it[0]} {it[2:4]} {it[5:]} {str(it[4])[:300]}" for it in cycle[:12]
        )
    return None


def storm(
    seconds, seed, faults=("moves", "kills", "pauses"), flags=(), window_s=600, cores=1, size=5, names=NAMES, mix=MIX
):
    dice, counts = random.Random(seed), collections.Counter()
    cluster = Cluster("plain_model", size, tolerate=(size - 1) // 2, flags=[*flags, "--retry-window", str(window_s)])
    for settings in cluster.settings.values():
        settings["cores"] = cores
    with cluster:
        for name in TOPS:
            cluster.do("/", "plant", {"name": name})
        until, forking = time.time() + seconds, multiprocessing.get_context("fork")
        files, ends = [cluster.folder / f"log{number}" for number in range(5)], forking.RawValue("d", 0)

        def arguments(n):
            return (cluster, n, dice.random(), until, files[n], names, mix, window_s)

        players = [forking.Process(target=play, args=arguments(n)) for n in range(3)]
        listener = forking.Process(target=listen, args=(cluster, ends, files[3]))
        watcher = forking.Process(target=watch, args=(cluster, ends, files[4]))
        [process.start() for process in [*players, listener, watcher]]

        def move(dice):
            while time.time() < until:
                order = {"context": any_path(dice, names), "node": f"n{dice.choice(cluster.nodes)}"}
                counts["moves"] += cluster.http(dice.choice(cluster.nodes), "/v1/move", order, timeout=3)[0] == 200
                time.sleep(dice.random() * dice.choice([0.1, 0.1, 2]))

        mover, ended = threading.Thread(target=move, args=(random.Random(dice.random()),)), []
        if "moves" in faults:
            mover.start()
        while time.time() < until and not ended:
            time.sleep(dice.uniform(1, 5))
            ended = [node for node in cluster.nodes if not cluster.is_running(node)]
            if (kinds := [kind for kind in faults if kind != "moves"]) and not ended:
                victims, kind = dice.sample(cluster.nodes, dice.choice([1, 1, cluster.tolerate])), dice.choice(kinds)
                counts[kind] += len(victims)
                how = {"kills": signal.SIGKILL, "stops": signal.SIGTERM}.get(kind)
                for node in victims:
                    cluster.stop(node, how) if how else cluster.processes[node].send_signal(signal.SIGSTOP)
                time.sleep(dice.uniform(0, 1.5))
                for node in victims:
                    cluster.start(node) if how else cluster.processes[node].send_signal(signal.SIGCONT)
                cluster.await_health()
        [each.join() for each in [*players, *[mover] * ("moves" in faults)]]
        ends.value = time.time()
        listener.join()
        watcher.join()
        require(all(file.exists() for file in files), "a player's process failed")
        logs, found, repeats = zip(*(pickle.loads(file.read_bytes()) for file in files[:3]), strict=False)
        outputs, unheard = pickle.loads(files[3].read_bytes())
        mirrors = Mirrors(pickle.loads(files[4].read_bytes()))
        updates = len(mirrors.updates)
        lines = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "as asked" not in line]
        alarms = [line for line in lines if "panicked at" in line or "ERROR" in line]
    log = sum(logs, [])
    longest, calls = max(answered - sent for *_, sent, answered in log), len(log)
    found = (
        [f"n{node} ended" for node in ended]
        + alarms[:3]
        + sum(found, [])[:3]
        + unheard[:2]
        + list(filter(None, [judge(log, outputs, mirrors)]))
    )
    done = sum(not isinstance(entry[1], str) for entry in log)
    figure = (
        f"{calls} calls, {len(log) - calls} later events, {done} ok, {sum(repeats)} "
        f"repeats, {updates} updates, {dict(counts)}, longest wait {longest:.1f} s"
    )
    return not found, "; ".join([figure, *found])


@check
@marks.slow
def model_of_plain_types(control):
    return storm(40, seed_of_run(), () if control else ("moves", "kills", "pauses"))
