"""Random programs of ranges, ranks, pages of children, counters, unique names, shared tables and queries, amid moves
and kills. One at a time in stamp order, a model must give every reply. The control has no moves and no kills.

TYPES_SECONDS, TYPES_SEED and TYPES_MANNER (crowded, large, huge, names, mail) choose a run, and TYPES_FLAGS adds flags
for the nodes."""

import bisect
import collections
import json
import multiprocessing
import os
import pickle
import random
import signal
import threading
import time

import marks
from lab import Cluster, Socket, check, end_with_parent, now_ms, poll, require

NAMES = ["a", "a.", "ab"]
TOPS = NAMES[:2]
PREFIXES = ["", "k", "\0", "k\0", "k\0\0", "p" * 12, "q" * 200, "é"]
WINDOW_S = 30
FLAGS = ["--retry-window", str(WINDOW_S), "--disk-mib", "700", "--memory-mib", "900"]


class FailedError(Exception):
    pass


class RejectedError(Exception):
    pass


class Sorted:
    def __init__(self):
        self.keys, self.values = [], {}

    def put(self, key, value):
        old = self.values.get(key)
        if value is None and old is not None:
            del self.keys[bisect.bisect_left(self.keys, key)], self.values[key]
        elif value is not None:
            if old is None:
                bisect.insort(self.keys, key)
            self.values[key] = value
        return old


class Table(dict):
    def put(self, key, value):
        old = self.get(key)
        self.pop(key, None) if value is None else self.__setitem__(key, value)
        return old


def new_node():
    return Table(
        nodes=Table(),
        accounts=Table(),
        leaves=Sorted(),
        texts=Sorted(),
        lots=Sorted(),
        scores=Table(),
        order=Sorted(),
        sum=0,
    )


def short(value):
    return "-" if value is None else f"{value[1]}/{value[0] + len(str(value[1]))}"


def flag(truth):
    return "true" if truth else "false"


def place(key, score):
    return -score[0], tuple(-ord(letter) for letter in score[1]) + (1,), key


def show_score(score):
    return "-" if score is None else f"{score[0]}|{score[1]}"


class Model:
    def __init__(self):
        self.root, self.undo, self.freed = new_node(), [], Table()
        self.root["nodes"] = Table({name: new_node() for name in TOPS})

    def set(self, table, key, value):
        old = table.put(key, value)
        self.undo.append((table, key, old))
        return old

    def roll_back(self, mark):
        while len(self.undo) > mark:
            table, key, old = self.undo.pop()
            table.put(key, old)

    def find(self, path):
        node = self.root
        for name in path.split("/node:")[1:]:
            node = node and node["nodes"].get(name)
        return node

    def owned(self, owner, path):
        return self.find(path) if path.startswith(owner + "/") else None

    def accounts(self, node, path=""):
        for name in node["accounts"]:
            yield name, path
        for name, child in node["nodes"].items():
            yield from self.accounts(child, f"{path}/node:{name}")

    def step(self, path, node, ops):
        if node is None:
            return ["missing"]
        mark = len(self.undo)
        try:
            return self.interpret(path, node, ops)
        except FailedError:
            self.roll_back(mark)
            return ["undone"]

    def walk(self, table, low, high, steps, show, out):
        """`low` and `high` are places in the list of keys."""
        for step in steps:
            kind, n = (step, 0) if isinstance(step, str) else next(iter(step.items()))
            if kind == "Count":
                return out.append(str(max(0, high - low)))
            if n >= high - low:
                low = high = 0
                out.append("-")
            else:
                is_front = kind in ("Next", "Nth", "Pop")
                key = table.keys[low + n if is_front else high - 1 - n]
                low, high = (low + n + 1, high) if is_front else (low, high - 1 - n)
                out.append(show(key, table.values[key]))
                if kind.startswith("Pop"):
                    self.set(table, key, None)
                    low, high = (low - 1, high - 1) if is_front else (low, high)
            if kind == "Last":
                return

    def score(self, node, key, score):
        old = self.set(node["scores"], key, score)
        if old:
            self.set(node["order"], place(key, old), None)
        if score:
            self.set(node["order"], place(key, score), score)
        return old

    def interpret(self, path, node, ops):
        out, children, left, right = [], node["nodes"], bisect.bisect_left, bisect.bisect_right

        def entry(key, value):
            return f"{key}={short(value)}"

        def lot(key, value):
            return f"{key[0]}|{key[1]}|{key[2]}={value}"

        def number(value):
            return "-" if value is None else str(value)

        for op in ops:
            kind, a = (op, None) if isinstance(op, str) else next(iter(op.items()))
            texts, lots, order = node["texts"], node["lots"], node["order"]
            if kind == "Put":
                out.append(short(self.set(texts, a[0], (a[1], a[2]))))
            elif kind == "Get":
                out.append(short(texts.values.get(a)))
            elif kind == "Remove":
                out.append(short(self.set(texts, a, None)))
            elif kind == "Fill":
                for n in range(a[1], a[1] + a[2]):
                    self.set(texts, f"{a[0]}{n}", (a[3], n))
            elif kind == "Range":
                keys = texts.keys
                low = (
                    0
                    if a[0] == "Unbounded"
                    else left(keys, a[0]["Included"])
                    if "Included" in a[0]
                    else right(keys, a[0]["Excluded"])
                )
                high = (
                    len(keys)
                    if a[1] == "Unbounded"
                    else right(keys, a[1]["Included"])
                    if "Included" in a[1]
                    else left(keys, a[1]["Excluded"])
                )
                low = low if a[2] is None else max(low, right(keys, a[2]))
                high = high if a[3] is None else min(high, left(keys, a[3]))
                self.walk(texts, low, high, a[4], entry, out)
            elif kind == "Ends":
                out += [entry(texts.keys[at], texts.values[texts.keys[at]]) if texts.keys else "-" for at in (0, -1)]
            elif kind == "Len":
                out.append(f"{len(texts.keys)} {len(lots.keys)}")
            elif kind == "Empty":
                out.append(f"{flag(not texts.keys)} {flag(not order.keys)}")
            elif kind == "Clear":
                self.set(node, "texts", Sorted())
            elif kind == "PutLot":
                out.append(number(self.set(lots, tuple(a[0]), a[1])))
            elif kind == "RemoveLot":
                out.append(number(self.set(lots, tuple(a), None)))
            elif kind == "FillLots":
                for n in range(a[2]):
                    self.set(lots, (a[0], a[1] + n % 5, n), n)
            elif kind == "Lots1":
                low, high = left(lots.keys, (a[0],)), left(lots.keys, (a[0], 2**70))
                self.walk(lots, low if a[1] is None else max(low, right(lots.keys, tuple(a[1]))), high, a[2], lot, out)
            elif kind == "Lots2":
                low, high = left(lots.keys, tuple(a[0])), left(lots.keys, (*a[0], 2**70))
                self.walk(lots, low, high if a[1] is None else min(high, left(lots.keys, tuple(a[1]))), a[2], lot, out)
            elif kind == "ClearLots":
                self.set(node, "lots", Sorted())
            elif kind == "Score":
                out.append(show_score(self.score(node, a[0], tuple(a[1]))))
            elif kind == "Raise":
                points, tie = node["scores"].get(a[0], (0, ""))
                self.score(node, a[0], (points + a[1], tie))
            elif kind == "Unscore":
                out.append(show_score(self.score(node, a, None)))
            elif kind == "FillScores":
                for n in range(a[1], a[1] + a[2]):
                    self.score(node, f"{a[0]}{n}", (n * a[3] % 101 - 50, ""))
            elif kind == "Rank":
                score = node["scores"].get(a)
                out.append(number(score and left(order.keys, place(a, score)) + 1))
            elif kind == "Page":
                first = max(a[0], 1)
                page = order.keys[first - 1 : first - 1 + a[1]]
                out += [f"{first + n}:{it[2]}={show_score(order.values[it])}" for n, it in enumerate(page)]
            elif kind == "Scores":
                out.append(str(len(order.keys)))
            elif kind == "ClearScores":
                self.set(node, "scores", Table())
                self.set(node, "order", Sorted())
            elif kind == "Add":
                self.set(node, "sum", node["sum"] + a)
            elif kind in ("Sum", "TakeSum"):
                if not -(2**63) <= node["sum"] < 2**63:
                    raise RejectedError("handler_failed")
                out.append(str(node["sum"]))
                if kind == "TakeSum":
                    self.set(node, "sum", 0)
            elif kind == "Create":
                out.append(flag(a not in children))
                if a not in children:
                    self.set(children, a, new_node())
            elif kind == "Delete":
                gone = self.set(children, a, None)
                out.append(flag(gone))
                for name, _ in self.accounts(gone) if gone else []:
                    self.set(self.freed, name, True)
            elif kind in ("Grow", "Pluck"):
                old = self.set(node["leaves"], a, True if kind == "Grow" else None)
                out.append(flag(bool(old) == (kind == "Pluck")))
            elif kind == "LeavesAfter":
                first = right(node["leaves"].keys, a[0])
                out.append(",".join(node["leaves"].keys[first : first + a[1]]))
            elif kind == "Leaves":
                out.append(f"{len(node['leaves'].keys)} {flag(not node['leaves'].keys)}")
            elif kind == "Child":
                out += self.step(f"{path}/node:{a[0]}", children.get(a[0]), a[1])
            elif kind == "Deep":
                out += self.step(a[0], self.owned(path, a[0]), a[1])
            elif kind == "Each":
                for name in sorted(children):
                    out += self.step(f"{path}/node:{name}", children[name], a)
            elif kind in ("Travel", "Carry"):
                field, origin = "nodes" if kind == "Travel" else "accounts", self.owned(path, a[0])
                parcel = origin and self.set(origin[field], a[1], None)
                out.append(flag(parcel))
                if parcel:
                    goal = self.owned(path, a[2])
                    if not goal or a[1] in goal[field]:
                        raise FailedError
                    self.set(goal[field], a[1], parcel)
            elif kind == "Close":
                gone = self.set(node["accounts"], a, None)
                out.append(flag(gone))
                if gone:
                    self.set(self.freed, a, True)
            elif kind == "Accounts":
                out.append(",".join(sorted(node["accounts"])))
            elif kind == "Fail":
                raise FailedError
            elif kind == "Panic":
                raise RejectedError("handler_failed")
        return out

    def interpret_root(self, ops):
        out = []
        for op in ops:
            kind, a = (op, None) if isinstance(op, str) else next(iter(op.items()))
            owners = dict(self.accounts(self.root))
            if kind == "Open":
                owner, name = a.split("/account:")
                # The event that deletes an account can't take its name again.
                is_free = name not in owners and name not in self.freed
                if is_free and not self.find(owner):
                    raise RejectedError("no_such_context")
                out.append(flag(is_free))
                if is_free:
                    self.set(self.find(owner)["accounts"], name, Table(gold=0))
            elif kind == "Named":
                account = a[0] in owners and self.find(owners[a[0]])["accounts"][a[0]]
                if account:
                    self.set(account, "gold", account["gold"] + a[1])
                out.append(str(account["gold"]) if account else "-")
            elif kind == "Locate":
                out.append(f"{owners[a]}/account:{a}" if a in owners else "-")
            elif kind == "Deep":
                out += self.step(a[0], self.find(a[0]), a[1])
            elif kind == "Bring":
                goal = self.find(a[1])
                out.append(flag(a[0] in owners and goal))
                if a[0] in owners and goal:
                    self.set(goal["accounts"], a[0], self.set(self.find(owners[a[0]])["accounts"], a[0], None))
            elif kind == "Fail":
                raise FailedError
        return out

    def event(self, path, ops):
        self.undo, self.freed, node = [], Table(), self.find(path)
        if node is None:
            return "no_such_context"
        try:
            return self.interpret_root(ops) if path == "/" else self.interpret(path, node, ops)
        except (FailedError, RejectedError) as why:
            self.roll_back(0)
            return "failed" if isinstance(why, FailedError) else why.args[0]


class Writer:
    """Makes the programs."""

    def __init__(self, dice, manner):
        self.dice, self.manner, self.keys = dice, manner, {"large": 3000, "huge": 30_000}.get(manner, 6)
        self.names = NAMES if manner == "names" else TOPS

    def beneath(self, path, most):
        return path + "".join(f"/node:{self.dice.choice(self.names)}" for _ in range(self.dice.randint(1, most)))

    def path(self):
        top = f"/node:{self.dice.choice(TOPS)}"
        return top if self.dice.random() < 0.3 else self.beneath(top, 2)

    def key(self):
        dice = self.dice
        return dice.choice(PREFIXES) + ("" if dice.random() < 0.1 else str(dice.randrange(self.keys)))

    def lot(self):
        dice = self.dice
        return [
            dice.choice(PREFIXES),
            dice.choice([-(2**63), -256, -1, 0, 1, 255, 256, 2**32]),
            dice.randrange(self.keys),
        ]

    def account(self):
        return f"u{self.dice.randrange(8)}"

    def steps(self, only_reads):
        dice, steps = self.dice, []
        for kind in dice.choices(
            ["Next", "Back", "Nth", "NthBack", *["Pop", "PopBack"] * (not only_reads)], k=dice.randrange(4)
        ):
            steps.append({kind: dice.randrange(dice.choice([3, self.keys]))} if "Nth" in kind else kind)
        return steps + dice.choice([[], [], ["Count"], ["Last"]])

    def program(self, path, only_reads, depth=0):
        dice, is_large, is_names = self.dice, self.manner in ("large", "huge"), self.manner in ("names", "mail")
        reads = dict(Get=1, Range=6, Ends=1, Len=0.5, Empty=1, Lots1=2, Lots2=2, Rank=3, Page=3, Scores=0.5, Sum=1)
        reads |= dict(LeavesAfter=2, Leaves=0.5, Draw=1, Edition=3, Accounts=0.3)
        writes = dict(
            Put=8,
            Remove=3,
            Clear=0.3,
            PutLot=5,
            RemoveLot=1,
            ClearLots=0.2,
            Score=4,
            Raise=3,
            Unscore=2,
            ClearScores=0.2,
        )
        writes |= dict(Add=3, TakeSum=0.5, Grow=2, Pluck=2, Fail=4 if depth else 1, Panic=0.1, Close=1)
        if is_large:
            writes |= dict(Fill=1.5, FillLots=0.5, FillScores=0.5)
        if path.count("/") < 3:
            writes |= dict(Create=4, Delete=0.15)
            reads |= dict(Child=12, Deep=6, Each=6 if only_reads else 2) if depth < 3 else {}
        if path.count("/") < 2:
            writes |= dict(Travel=10 if is_names else 1, Carry=30 if is_names else 1, Mail=40 if is_names else 1)
        if self.manner == "huge":
            writes |= dict(Clear=0.03, ClearLots=0.03, ClearScores=0.03, Delete=0.02, Travel=0.1)
        if self.manner == "mail":
            writes |= dict(Close=0, Delete=0)
        weights, ops = reads if only_reads else reads | writes, []

        def maybe(make):
            return make() if dice.random() < 0.3 else None

        def bound():
            return dice.choice(["Unbounded", {"Included": self.key()}, {"Excluded": self.key()}])

        def inner(path):
            return self.program(path, only_reads, depth + 1)

        for kind in dice.choices(list(weights), list(weights.values()), k=dice.randint(1, 5 - depth)):
            name, far, prefix = (
                dice.choice(self.names),
                self.beneath(path, 3 - path.count("/") or 1) if path.count("/") < 3 else path,
                dice.choice(PREFIXES),
            )
            make = {
                "Put": lambda: [self.key(), dice.choice([0, 0, 8, 30, 250, 2030, 4090]), dice.randrange(10**6)],
                "Get": self.key,
                "Remove": self.key,
                "Fill": lambda prefix=prefix: [
                    prefix,
                    dice.randrange(self.keys),
                    dice.randrange(1500),
                    dice.choice([0, 20, 200]),
                ],
                "Range": lambda: [bound(), bound(), maybe(self.key), maybe(self.key), self.steps(only_reads)],
                "PutLot": lambda: [self.lot(), dice.randrange(10**6)],
                "RemoveLot": self.lot,
                "FillLots": lambda prefix=prefix: [prefix, self.lot()[1], dice.randrange(1500)],
                "Lots1": lambda prefix=prefix: [prefix, maybe(self.lot), self.steps(only_reads)],
                "Lots2": lambda: [self.lot()[:2], maybe(self.lot), self.steps(only_reads)],
                "Score": lambda: [self.key(), [dice.randint(-3, 3), dice.choice(PREFIXES)]],
                "Raise": lambda: [self.key(), dice.randint(-3, 3)],
                "Unscore": self.key,
                "FillScores": lambda prefix=prefix: [
                    prefix,
                    dice.randrange(self.keys),
                    dice.randrange(1000),
                    dice.randrange(100),
                ],
                "Rank": self.key,
                "Page": lambda: [dice.randrange(dice.choice([3, 5 * self.keys])), dice.randrange(4)],
                "Add": lambda: dice.choice([2**63 - 1, -(2**63)]) if dice.random() < 0.003 else dice.randint(-300, 300),
                "Create": lambda name=name: name,
                "Delete": lambda name=name: name,
                "Grow": lambda: f"l{dice.randrange(12)}",
                "Pluck": lambda: f"l{dice.randrange(12)}",
                "LeavesAfter": lambda: [dice.choice(["", f"l{dice.randrange(12)}"]), dice.randrange(4)],
                "Child": lambda name=name: [name, inner(f"{path}/node:{name}")],
                "Deep": lambda far=far: [far, inner(far)],
                "Each": lambda name=name: inner(f"{path}/node:{name}"),
                "Travel": lambda name=name: [self.beneath(path, 1), name, self.beneath(path, 1)],
                "Carry": lambda far=far: [far, self.account(), self.beneath(path, 2)],
                "Close": self.account,
                "Mail": self.account,
            }.get(kind)
            ops.append({kind: make()} if make else kind)
        return ops

    def root_program(self, only_reads):
        dice, ops = self.dice, []
        weights = dict(Locate=3, Deep=2, Edition=1) | ({} if only_reads else dict(Open=1, Named=3, Bring=4, Fail=0.2))
        for kind in dice.choices(list(weights), list(weights.values()), k=dice.randint(1, 4)):
            path = self.path()
            make = {
                "Open": lambda path=path: f"{path}/account:{self.account()}",
                "Named": lambda: [self.account(), dice.randrange(100)],
                "Locate": self.account,
                "Deep": lambda path=path: [path, self.program(path, only_reads, 1)],
                "Bring": lambda path=path: [self.account(), path],
            }.get(kind)
            ops.append({kind: make()} if make else kind)
            if kind == "Open":
                weights.pop("Open", None)
        opens = [op for op in ops if "Open" in op]
        return [op for op in ops if not any(op is it for it in opens[1:])]

    def call(self):
        only_reads = self.dice.random() < 0.3
        event, path = "look" if only_reads else "run", self.path()
        if self.dice.random() < (0.5 if self.manner in ("names", "mail") else 0.1):
            return {"to": "/", "event": event, "args": {"home": path, "ops": self.root_program(only_reads)}}
        return {"to": path, "event": event, "args": {"ops": self.program(path, only_reads)}}


def play(cluster, number, seed, manner, until, file):
    end_with_parent()
    dice, log, faults, socket = random.Random(seed), [], [], None
    writer = Writer(dice, manner)
    clients = {f"c{number}-{nth}": {"seq": 0, "open": {}, "most": dice.choice([1, 2, 4])} for nth in range(3)}
    while (is_on := time.time() < until) or any(it["open"] for it in clients.values()):
        if time.time() > until + 25:
            faults.append(
                f"calls were still open 25 s after the end: {[str(it['open'])[:300] for it in clients.values()]}"
            )
            break
        try:
            batch = []
            if not socket:
                socket = Socket(cluster, dice.choice(cluster.nodes), cluster.server, "json", timeout=6)
                for it in clients.values():
                    for _, entry in sorted(it["open"].items()):
                        entry[2] += 1
                        batch.append(entry[0])
            for name, it in clients.items():
                while is_on and len(it["open"]) < it["most"]:
                    ack = min(it["open"], default=it["seq"] + 1) - 1
                    it["seq"] += 1
                    call = {"op": "call", "client": name, "seq": it["seq"], "at": now_ms(), "ack": ack} | writer.call()
                    it["open"][it["seq"]] = [call, time.time(), 1]
                    batch.append(call)
            if batch:
                socket.send(batch)
            for reply in socket.read():
                if reply["op"] != "reply":
                    continue
                it, seq, error = clients[reply["client"]], reply["seq"], reply.get("error")
                if error and error["retry"]:
                    raise ConnectionError
                if seq in it["open"]:
                    call, sent, copies = it["open"].pop(seq)
                    if error:
                        faults.append(f"{error} for a call that was {time.time() - sent:.1f} s old")
                        continue
                    got = reply["ok"] if "ok" in reply else reply["rejected"]["code"]
                    why = reply.get("rejected", {}).get("message")
                    log.append((reply["stamp"], got, call, sent, time.time(), copies, why))
        except OSError:
            if socket:
                socket.__exit__()
            socket = None
            time.sleep(0.03)
    file.write_bytes(pickle.dumps((log, faults)))


def settled(cluster, model, manner):
    """What is wrong with the directory of names or the mail, once all follow-ups have arrived."""
    places = collections.defaultdict(set, {("account", f"u{n}"): set() for n in range(8)})

    def visit(node, path):
        for name in node["accounts"]:
            places["account", name].add(f"{path}/account:{name}")
        for name, child in node["nodes"].items():
            places["node", name].add(f"{path}/node:{name}")
            visit(child, f"{path}/node:{name}")

    visit(model.root, "")
    for (kind, name), paths in places.items():
        if (found := set(cluster.do("/", "loom.find", {"kind": kind, "name": name})["paths"])) != paths:
            return f"`find` of {kind} {name} gives {found - paths} too, and lacks {paths - found}"
    for top in TOPS:
        for name, (sent, received, late, returned) in cluster.do(f"/node:{top}", "mail"):
            if sent != received + returned or late or (returned and manner == "mail"):
                return (
                    f"of {sent} letters from {top} to {name}, {received} were received, {late} late, and {returned} "
                    f"came back"
                )
    return cluster.status(0).get("dead_letters") and f"dead letters: {cluster.http(0, '/v1/dead-letters')}"


def judge(model, log):
    draws, editions = set(), collections.defaultdict(list)
    log.sort(key=lambda entry: entry[0])
    if len({entry[0] for entry in log}) < len(log):
        return "two events have one stamp"
    for nth, (stamp, got, call, sent, answered, _, why) in enumerate(log):
        if isinstance(got, list):
            notes, got = [line.split() for line in got if line[:1] == "!"], [line for line in got if line[:1] != "!"]
            seen = {note[2] for note in notes if note[0] == "!edition"}
            if len(seen) > 1 or any(note[-1] == "false" for note in notes):
                return f"event {stamp} saw several revisions, or a part of one: {notes}"
            for note in notes:
                if note[0] == "!draw":
                    if note[1] in draws:
                        return f"event {stamp} drew a number again: {json.dumps(call)} {notes}"
                    draws.add(note[1])
                elif note[1] != "-":
                    editions[note[1]].append((sent, answered, int(note[2]), stamp))
        if "the directory of names has yet to hear" in (why or "") and answered - call["at"] / 1000 > WINDOW_S / 2:
            continue
        due = model.event(call["to"], call["args"]["ops"])
        if due != got:
            return (
                f"event {nth} ({stamp}) got {str(got)[:500]} {why}, and the model {str(due)[:500]}: "
                f"{json.dumps(call)[:1500]}"
            )
    for context, reads in editions.items():
        moments = sorted(
            [(sent, 0, *rest) for sent, _, *rest in reads] + [(answered, 1, *rest) for _, answered, *rest in reads]
        )
        latest = 0, None
        for _, is_end, edition, stamp in moments:
            if is_end:
                latest = max(latest, (edition, stamp), key=lambda it: it[0])
            elif edition < latest[0]:
                return f"context {context} went back from edition {latest} to {edition} at {stamp}"
    return None


def storm(seconds, seed, manner, with_faults, flags=FLAGS, players=4):
    dice, counts = random.Random(seed), collections.Counter()
    cluster = Cluster("types_model", flags=flags)
    cluster.settings = {node: {"cores": int(os.environ.get("TYPES_CORES", 1))} for node in cluster.nodes}
    with cluster:
        for name in TOPS:
            cluster.do("/", "plant", {"name": name})
        cluster.do("/", "tune", {"edition": 1})
        model = Model()
        for ops in ([{"Open": f"/node:a/account:u{n}"}] for n in range(8)):
            cluster.do("/", "run", {"home": "/node:a", "ops": ops})
            model.event("/", ops)
        time.sleep(2)
        time.sleep(0.5)
        buckets = [
            path for n in range(256) if cluster.http(0, f"/v1/where?context={(path := f'/loom.names:{n}')}")[0] == 200
        ]
        counts["buckets"] = len(buckets)
        until, forking = time.time() + seconds, multiprocessing.get_context("fork")
        files = [cluster.folder / f"log{number}" for number in range(players)]
        processes = [
            forking.Process(target=play, args=(cluster, n, dice.random(), manner, until, f))
            for n, f in enumerate(files)
        ]
        [process.start() for process in processes]

        def move(dice):
            writer = Writer(dice, manner)
            while time.time() < until:
                bucket = dice.choice(buckets)
                path = dice.choices(
                    [writer.path(), f"{writer.path()}/account:{writer.account()}", "/", bucket], [10, 3, 0.3, 2]
                )[0]
                order = {"context": path, "node": f"n{dice.choice(cluster.nodes)}"}
                counts["moves"] += cluster.http(dice.choice(cluster.nodes), "/v1/move", order, timeout=3)[0] == 200
                time.sleep(dice.random() / 5)

        def tune(dice):
            while time.time() < until:
                counts["editions"] += 1
                cluster.call("/", "tune", {"edition": 1 + counts["editions"]})
                time.sleep(dice.random() * 1.5)

        threads = [
            threading.Thread(target=job, args=(random.Random(dice.random()),))
            for job in [tune, *[move] * 2 * with_faults]
        ]
        [thread.start() for thread in threads]
        ended = []
        while time.time() < until and not ended:
            time.sleep(dice.uniform(1, 5))
            ended = [node for node in cluster.nodes if not cluster.is_running(node)]
            if with_faults and not ended:
                victims, kind = (
                    dice.sample(cluster.nodes, dice.choice([1, 1, 2])),
                    dice.choice(["kills", "kills", "pauses"]),
                )
                how = dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
                if dice.random() < 0.15:
                    victims, kind = cluster.nodes, "kills"
                counts[kind] += len(victims)
                for node in victims:
                    cluster.stop(node, how) if kind == "kills" else cluster.processes[node].send_signal(signal.SIGSTOP)
                time.sleep(dice.uniform(0, 1.5))
                for node in victims:
                    cluster.start(node) if kind == "kills" else cluster.processes[node].send_signal(signal.SIGCONT)
                cluster.await_health()
        [each.join() for each in threads + processes]
        require(all(file.exists() for file in files), "a player's process failed")
        logs, faults = zip(*(pickle.loads(file.read_bytes()) for file in files), strict=False)
        panics = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "panicked at" in line]
        log = sum(logs, [])
        wrong = judge(model, log)
        if not wrong and not poll(lambda: not settled(cluster, model, manner), 40, 1):
            wrong = settled(cluster, model, manner)
    faults = [f"n{node} ended" for node in ended] + panics[:2] + sum(faults, []) + list(filter(None, [wrong]))
    longest = max(answered - sent for _, _, _, sent, answered, *_ in log)
    codes = collections.Counter("ok" if isinstance(entry[1], list) else entry[1] for entry in log)
    figure = f"{manner}, seed {seed}: {dict(codes)}, {dict(counts)}, longest wait {longest:.1f} s"
    return not faults, "; ".join([figure, *faults[:3], *faults[3:][-1:]])


@check
@marks.slow
def types_model(control):
    seed = int(os.environ.get("TYPES_SEED") or int.from_bytes(os.urandom(4), "big"))
    manner = os.environ.get("TYPES_MANNER") or ["crowded", "large", "names", "mail"][seed % 4]
    flags = FLAGS + os.environ.get("TYPES_FLAGS", "").split()
    return storm(int(os.environ.get("TYPES_SECONDS", 60)), seed, manner, not control, flags)
