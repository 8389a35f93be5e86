"""Random programs on a tree, on nodes with almost no memory, amid moves and kills. One at a time in stamp order, a model must
give every reply; and every repeat of an answered call must get its first answer. The control has no moves and no kills."""

import collections
import json
import multiprocessing
import pickle
import random
import signal
import threading
import time
import zlib

import marks
from lab import Cluster, Socket, check, end_with_parent, now_ms, require
from seeds import seed_of_run

NAMES = ["a", "a.", "ab"]
TOPS = NAMES[:2]
PREFIXES = ["", "k", "\0", "\0\0\0", "p" * 11, "p" * 12, "p" * 13, "q" * 240, "é"]
WINDOW_S = 16
FLAGS = ["--resident-mib", "1", "--pending-mib", "1", "--retry-window", str(WINDOW_S)]


def text(length, seed):
    unit = f"{seed},"
    return (unit * (length // len(unit) + 1))[:length]


def digest(value):
    return -1 if value is None else zlib.crc32(text(*value).encode())


def digest_all(entries):
    total = 0
    for key, value in entries:
        total = zlib.crc32(text(*value).encode(), zlib.crc32(str(key).encode(), total))
    return total


class Failed(Exception):
    pass


class Panicked(Exception):
    pass


def new_node():
    return {"nodes": {}, "maps": {0: {}, 1: {}}, "values": {}, "sum": 0, "latest": (), "pushed": 0}


class Model:
    def __init__(self):
        self.root, self.undo = new_node(), []
        self.root["nodes"] = {name: new_node() for name in TOPS}

    def set(self, table, key, value):
        old = table.get(key)
        self.undo.append((table, key, old))
        table.pop(key, None) if value is None else table.__setitem__(key, value)
        return old

    def roll_back(self, mark):
        while len(self.undo) > mark:
            table, key, old = self.undo.pop()
            table.pop(key, None) if old is None else table.__setitem__(key, old)

    def find(self, path):
        node = self.root
        for name in path.split("/node:")[1:]:
            node = node and node["nodes"].get(name)
        return node

    def owned(self, owner, path):
        return self.find(path) if path.startswith(owner + "/") else None

    def step(self, path, node, ops):
        if node is None:
            return [-2]
        mark = len(self.undo)
        try:
            return self.interpret(path, node, ops)
        except Failed:
            self.roll_back(mark)
            return [-3]

    def interpret(self, path, node, ops):
        out, children = [], node["nodes"]
        for op in ops:
            kind, a = (op, None) if isinstance(op, str) else next(iter(op.items()))
            if kind == "Put":
                out.append(digest(self.set(node["maps"][a[0]], a[1], (a[2], a[3]))))
            elif kind == "Get":
                out.append(digest(node["maps"][a[0]].get(a[1])))
            elif kind == "Remove":
                out.append(digest(self.set(node["maps"][a[0]], a[1], None)))
            elif kind in ("Entries", "Take"):
                out.append(digest_all(sorted(node["maps"][a].items())))
                if kind == "Take":
                    self.set(node["maps"], a, {})
            elif kind == "Fill":
                for n in range(a[2], a[2] + a[3]):
                    self.set(node["maps"][a[0]], f"{a[1]}{n}", (a[4], n))
            elif kind == "Drop":
                keys = (f"{a[1]}{n}" for n in range(a[2], a[2] + a[3]))
                out.append(sum(self.set(node["maps"][a[0]], key, None) is not None for key in keys))
            elif kind == "Set":
                self.set(node["values"], a[0], (a[1], a[2]))
            elif kind in ("Read", "Reset"):
                out.append(digest(node["values"].get(a, (0, 0))))
                if kind == "Reset":
                    self.set(node["values"], a, None)
            elif kind == "Add":
                self.set(node, "sum", node["sum"] + a)
            elif kind == "Sum":
                out.append(node["sum"])
            elif kind == "Push":
                self.set(node, "pushed", node["pushed"] + 1)
                self.set(node, "latest", (*node["latest"], (node["pushed"], tuple(a)))[-7:])
                out.append(node["pushed"])
            elif kind in ("Latest", "Forget"):
                out.append(digest_all(node["latest"]))
                if kind == "Forget":
                    self.set(node, "pushed", 0)
                    self.set(node, "latest", ())
            elif kind == "Create":
                out.append(int(a not in children))
                if a not in children:
                    self.set(children, a, new_node())
            elif kind == "Delete":
                out.append(int(self.set(children, a, None) is not None))
            elif kind == "Names":
                out.append(zlib.crc32(",".join(sorted(children)).encode()))
            elif kind == "Child":
                out += self.step(f"{path}/node:{a[0]}", children.get(a[0]), a[1])
            elif kind == "Tell" and a[0] in children:
                try:
                    self.interpret(f"{path}/node:{a[0]}", children[a[0]], a[1])
                except Failed:
                    pass
            elif kind == "Deep":
                out += self.step(a[0], self.owned(path, a[0]), a[1])
            elif kind == "Each":
                for name in sorted(children):
                    out += self.step(f"{path}/node:{name}", children[name], a)
            elif kind == "Travel":
                origin = self.owned(path, a[0])
                parcel = origin and self.set(origin["nodes"], a[1], None)
                out.append(int(bool(parcel)))
                if parcel:
                    goal = self.owned(path, a[2])
                    if not goal or a[1] in goal["nodes"]:
                        self.set(self.parcels, "dropped", True)
                        raise Failed
                    self.set(goal["nodes"], a[1], parcel)
            elif kind == "Fail":
                raise Failed
            elif kind == "Panic":
                raise Panicked
        return out

    def event(self, path, ops):
        self.undo, self.parcels, node = [], {}, self.find(path)
        if node is None:
            return "no_such_context"
        try:
            out = self.interpret(path, node, ops)
            # `Tell` swallows a failure without undoing it, and an event that has dropped a parcel is rejected.
            if self.parcels:
                raise Panicked
            return out
        except (Failed, Panicked) as why:
            self.roll_back(0)
            return "failed" if isinstance(why, Failed) else "handler_failed"


def beneath(dice, path, most):
    return path + "".join(f"/node:{dice.choice(NAMES)}" for _ in range(dice.randint(1, most)))


def any_path(dice):
    top = f"/node:{dice.choice(TOPS)}"
    return top if dice.random() < 0.08 else beneath(dice, top, 3)


def any_length(dice):
    if dice.random() < 0.01:
        return dice.randint(0, 400_000)
    return dice.choice([0, 8, 30, 250, 1000, 2030, 4080, 20_000][: dice.choice([3, 8])]) + dice.randint(0, 20)


def program(dice, path, only_reads, depth=0):
    reads = {"Get": 5, "Entries": 1, "Read": 3, "Sum": 1, "Latest": 1, "Names": 1}
    writes = {"Put": 10, "Remove": 3, "Take": 0.2, "Fill": 0.7, "Drop": 0.5, "Set": 6, "Reset": 1, "Add": 3, "Push": 2}
    writes |= {"Forget": 0.2, "Emit": 1, "Fail": 1, "Panic": 0.1}
    if path.count("/") < 4:
        writes |= {"Create": 6, "Delete": 0.1}
    if path.count("/") < 3:
        writes |= {"Travel": 1}
    if path.count("/") < 5 and depth < 3:
        reads |= {"Child": 3, "Deep": 1.5, "Each": 2 if only_reads else 0.5}
        writes |= {"Tell": 1.5}
    weights, ops = reads if only_reads else reads | writes, []
    for kind in dice.choices(list(weights), list(weights.values()), k=dice.randint(1, 6 - depth)):
        table, prefix, name, seed = dice.randrange(2), dice.choice(PREFIXES), dice.choice(NAMES), dice.randrange(10**6)
        key = prefix + ("" if dice.random() < 0.1 else str(dice.randrange(dice.choice([5, 1000]))))
        inner = lambda path: program(dice, path, only_reads, depth + 1)
        first, count, far = dice.randrange(1000), dice.randrange(300), beneath(dice, path, 2)
        make = {
            "Put": lambda: [table, key, any_length(dice), seed],
            "Get": lambda: [table, key],
            "Remove": lambda: [table, key],
            "Entries": lambda: table,
            "Take": lambda: table,
            "Fill": lambda: [table, prefix, first, count, dice.choice([0, 5, 20, 100, 300])],
            "Drop": lambda: [table, prefix, first, 2 * count],
            "Set": lambda: [dice.randrange(10), any_length(dice), seed],
            "Read": lambda: dice.randrange(10),
            "Reset": lambda: dice.randrange(10),
            "Add": lambda: dice.randint(-(2**40), 2**40) >> dice.randrange(40),
            "Push": lambda: [any_length(dice), seed],
            "Emit": lambda: count,
            "Create": lambda: name,
            "Delete": lambda: name,
            "Child": lambda: [name, inner(f"{path}/node:{name}")],
            "Tell": lambda: [name, inner(f"{path}/node:{name}")],
            "Deep": lambda: [far, inner(far)],
            "Each": lambda: inner(f"{path}/node:{name}"),
            "Travel": lambda: [far, name, beneath(dice, path, 2)],
        }.get(kind)
        ops.append({kind: make()} if make else kind)
    return ops


def gist(reply):
    if "ok" in reply:
        return reply["stamp"], reply["ok"][0], zlib.crc32(reply["ok"][1].encode())
    return reply["stamp"], reply["rejected"]["code"], None


def play(cluster, number, seed, until, file):
    """One connection with four clients. Some acknowledge late or never, and all repeat answered calls."""
    end_with_parent()
    dice, log, faults, socket, repeats = random.Random(seed), [], [], None, 0
    clients = {}
    for nth in range(4):
        lag = [0, 0, 300, None][(number + nth) % 4]
        clients[f"c{number}-{nth}"] = {"seq": 0, "open": {}, "done": {}, "lag": lag, "most": dice.choice([1, 3, 8]), "ack": 0}
    while (is_on := time.time() < until) or any(it["open"] for it in clients.values()):
        if time.time() > until + 60:
            faults.append("calls were still open a minute after the end")
            break
        try:
            batch = []
            if not socket:
                socket = Socket(cluster, dice.choice(cluster.nodes), cluster.server, "json", timeout=6)
                batch = [call for it in clients.values() for _, (call, _) in sorted(it["open"].items())]
            for name, it in clients.items():
                if it["lag"] is not None:
                    it["ack"] = max(it["ack"], min(it["open"], default=it["seq"] + 1) - 1 - it["lag"])
                while is_on and len(it["open"]) < it["most"]:
                    it["seq"] += 1
                    path, only_reads = any_path(dice), dice.random() < 0.2
                    args = {"ops": program(dice, path, only_reads), "padding": any_length(dice) // 2}
                    call = {"op": "call", "client": name, "seq": it["seq"], "at": now_ms(), "ack": it["ack"]}
                    call |= {"to": path, "event": "look" if only_reads else "run", "args": args}
                    it["open"][it["seq"]] = call, time.time()
                    batch.append(call)
                if it["done"] and dice.random() < 0.03:
                    batch.append(it["done"].get(it["seq"] - int(dice.expovariate(dice.choice([0.1, 0.002]))), [None])[0])
            if any(batch):
                socket.send([call for call in batch if call])
            for reply in socket.read():
                if reply["op"] != "reply":
                    continue
                it, seq, error = clients[reply["client"]], reply["seq"], reply.get("error")
                if error and error["retry"]:
                    raise ConnectionError
                if seq in it["open"]:
                    call, sent = it["open"].pop(seq)
                    if error:
                        faults.append(f"{error['code']} for a call that was {time.time() - sent:.1f} s old")
                        continue
                    it["done"][seq] = call, gist(reply)
                    log.append((*gist(reply), call["to"], call["args"], sent, time.time()))
                elif seq in it["done"]:
                    call, first = it["done"][seq]
                    repeats += 1
                    may_expire = seq <= it["ack"] or now_ms() - call["at"] > WINDOW_S * 1000
                    if not (error["code"] == "expired" and may_expire if error else gist(reply) == first):
                        faults.append(f"a repeat got {str(reply)[:200]}, and not {str(first)[:200]}")
        except OSError:
            if socket:
                socket.__exit__()
            socket = None
            time.sleep(0.03)
    file.write_bytes(pickle.dumps((log, faults, repeats)))


def judge(log):
    model = Model()
    log.sort(key=lambda entry: entry[0])
    if len({entry[0] for entry in log}) < len(log):
        return "two events have one stamp"
    for nth, (stamp, got, padding, path, args, _, _) in enumerate(log):
        due = model.event(path, args["ops"])
        if due != got or padding not in (None, digest((args["padding"],) * 2)):
            return f"event {nth} ({stamp}) at {path} got {got}, and the model {due}: {json.dumps(args)[:600]}"
    return None


def storm(seconds, seed, with_faults=True, flags=FLAGS, players=3, after=lambda cluster: None):
    dice, counts = random.Random(seed), collections.Counter()
    with Cluster("engine_model", flags=flags) as cluster:
        for name in TOPS:
            cluster.do("/", "plant", {"name": name})
        until, forking = time.time() + seconds, multiprocessing.get_context("fork")
        files = [cluster.folder / f"log{number}" for number in range(players)]
        processes = [forking.Process(target=play, args=(cluster, n, dice.random(), until, f)) for n, f in enumerate(files)]
        [process.start() for process in processes]

        def move(dice):
            while time.time() < until:
                order = {"context": any_path(dice), "node": f"n{dice.choice(cluster.nodes)}"}
                counts["moves"] += cluster.http(dice.choice(cluster.nodes), "/v1/move", order, timeout=3)[0] == 200
                time.sleep(dice.random() / 10)

        movers = [threading.Thread(target=move, args=(random.Random(dice.random()),)) for _ in range(2 * with_faults)]
        [mover.start() for mover in movers]
        ended = []
        while time.time() < until and not ended:
            time.sleep(dice.uniform(1, 5))
            ended = [node for node in cluster.nodes if not cluster.is_running(node)]
            if with_faults and not ended:
                victims, kind = dice.sample(cluster.nodes, dice.choice([1, 1, 2])), dice.choice(["kills", "kills", "pauses"])
                counts[kind] += len(victims)
                for node in victims:
                    cluster.stop(node, signal.SIGKILL) if kind == "kills" else cluster.processes[node].send_signal(signal.SIGSTOP)
                time.sleep(dice.uniform(0, 1.5))
                for node in victims:
                    cluster.start(node) if kind == "kills" else cluster.processes[node].send_signal(signal.SIGCONT)
                cluster.await_health()
        [each.join() for each in movers + processes]
        require(all(file.exists() for file in files), "a player's process failed")
        logs, faults, repeats = zip(*(pickle.loads(file.read_bytes()) for file in files))
        after(cluster)
    log = sum(logs, [])
    faults = [f"n{node} ended" for node in ended] + sum(faults, []) + list(filter(None, [judge(log)]))
    longest = max(answered - sent for *_, sent, answered in log)
    done = sum(isinstance(entry[1], list) for entry in log)
    figure = f"{len(log)} events ({done} ok), {sum(repeats)} repeats, {dict(counts)}, longest wait {longest:.1f} s"
    return not faults, "; ".join([figure, *faults[:2], *faults[2:][-1:]])


@check
@marks.guard
def engine_model(control):
    return storm(60, seed_of_run(), with_faults=not control)
