"""Random programs for "scripted_tree", and what the documents say that they do. A program is written while the model
runs it."""

# Each closure is called within the turn of the loop that made it.
# ruff: noqa: B023

import collections
import json
import pickle
import random
import time

KEYS = ["", "a", "a\0", "ab", "b", "k00003", "zzzzzzzzzzzzzzzzzzzzzzzz"]
VALUES = [0, 1, -1, 127, 128, 70000, -(2**40), 2**53 - 1]
HOUR_MS = 3_600_000
NAMES = ["a", "a-"]  # A hyphen sorts before the slash.
FILLS = [5, 40, 300]
ANY = "any"


class FailedError(Exception):
    """A method has returned an error."""


class RejectedError(Exception):
    """The whole event ends, with one of these codes."""


class AmbiguousError(Exception):
    """The documents allow several outcomes."""


class Draft(list):
    """A program that is yet to be written."""

    is_open = True

    def __init__(self, length, depth, mood=None):
        super().__init__()
        self.length, self.depth, self.mood = length, depth, mood


def new_context(uid, version):
    empty = {"value": 0, "count": 0, "map": {}, "ranks": {}, "recent": [], "pushed": 0, "log": [], "timers": {}}
    return {
        "uid": uid,
        "tag": 0,
        "version": version,
        "visits": 0,
        "farewell": [],
        "on_upgrade": [],
        "tenure": 0,
        **empty,
    }


def within(path, top):
    return path == top or path.startswith(top + "/")


def encoded(ops):
    """As JSON has an `Op`."""

    def part(value):
        return (
            encoded(value)
            if isinstance(value, list) and all(isinstance(it, Op) for it in value)
            else ([part(it) for it in value] if isinstance(value, (list, tuple)) else value)
        )

    return [
        op[0] if len(op) == 1 else {op[0]: part(op[1]) if len(op) == 2 else [part(it) for it in op[1:]]} for op in ops
    ]


class Op(tuple):
    def __new__(cls, *parts):
        return super().__new__(cls, parts)

    def __getnewargs__(self):
        return tuple(self)


class Model:
    """One subtree of the root. All that an error undoes is in `self.s`."""

    def __init__(self, name, seed, names=NAMES, most_depth=4, without=()):
        self.top, self.random, self.names, self.most_depth = f"/node:{name}", random.Random(seed), names, most_depth
        self.heroes, self.without = [f"{name}-{n}" for n in range(2)], set(without)
        self.number, self.version = 0, 2
        self.s = {"at": {self.top: new_context(0, 2)}, "left": {}, "facts": [], "outputs": [], "taken": set()}
        self.s |= {"letters": [], "tasks": [], "retirements": [], "loose": 0, "ends": []}
        self.weights = {}

    def fresh(self):
        self.number += 1
        return self.number

    def children(self, path, kind="node"):
        prefix = f"{path}/{kind}:"
        return sorted(
            it[len(prefix) :] for it in self.s["at"] if it.startswith(prefix) and "/" not in it[len(prefix) :]
        )

    def nodes(self, path):
        return sorted(it for it in self.s["at"] if within(it, path or self.top) and "/hero:" not in it)

    # Writing programs.

    def draft(self, ops, mood=None):
        return Draft(self.random.choice([1, 1, 2, 3, 4, 6]), ops.depth + 1, mood or ops.mood and ops.mood.lstrip("!"))

    def address(self):
        pick = self.random
        if pick.random() < 0.5:
            return pick.choice(self.nodes(self.top))
        return self.top + "".join(f"/node:{pick.choice(self.names)}" for _ in range(pick.randint(1, 2)))

    def invent(self, path, ops, hand):
        pick, deep = self.random, ops.depth < 4
        key, value, name, hero = (
            pick.choice(KEYS),
            pick.choice(VALUES),
            pick.choice(self.names),
            pick.choice(self.heroes),
        )
        child = pick.choice(self.children(path) or [name]) if pick.random() < 0.85 else name
        below = [it for it in self.nodes(path) if it != path]
        is_quiet = bool(ops.mood) and "quiet" in ops.mood
        if (hand[0] or hand[1]) and pick.random() < 0.6:
            parcel = (hand[0] or hand[1])[-1]
            to = parcel["to"] if pick.random() < 0.75 else pick.choice(self.nodes(path))
            attach = Op("Attach" if hand[0] else "AttachHero")
            if to == path:
                return attach
            if to in below:
                inner = self.draft(ops)
                inner.first = attach
                return Op("Owned", to, True, inner)
        target = pick.choice(below) if below and pick.random() < 0.9 else self.address()

        def items():
            return [self.draft(ops) for _ in range(pick.randint(1, 3))]

        def hero_at():
            return f"{pick.choice(self.nodes(self.top))}/hero:{hero}"

        if not path:
            choices = [
                ("Owned", 8, lambda: (target, pick.random() < 0.5, self.draft(ops))),
                ("Named", 2, lambda: (hero,)),
                ("CreateHero", 2, lambda: (hero_at(), self.fresh())),
                ("AtOnce", deep, lambda: (items(),)),
            ]
        else:

            def maybe():
                return pick.choice([None, None, *KEYS])

            own_hero = pick.choice(self.children(path, "hero") or [None])

            def elsewhere(gone):
                return pick.choice([it for it in self.nodes(self.top) if not within(it, gone)])

            def walk():
                return [
                    (Draft(pick.randint(0, 2), 4, ops.mood), pick.random() < 0.4, pick.choice([0, 0, 0, 1, 2]))
                    for _ in range(3)
                ]

            choices = [
                ("Set", 1, lambda: (value,)),
                ("Take", 0.3, tuple),
                ("Add", 1, lambda: (value // 64,)),
                ("Count", 1, tuple),
                ("CountTake", 0.3, tuple),
                ("Insert", 2, lambda: (key, value)),
                ("Bump", 1, lambda: (key,)),
                ("Remove", 0.7, lambda: (key,)),
                ("Lookup", 0.5, lambda: (key,)),
                ("Entries", 0.2, tuple),
                ("Clear", 0.3, tuple),
                ("Ends", 0.5, tuple),
                ("Walk", 0.5 * deep, lambda: (maybe(), maybe(), walk())),
                ("Fill", 0.1, lambda: (pick.randrange(20), pick.choice(FILLS))),
                ("Score", 1.5, lambda: (key, value)),
                ("Unscore", 0.4, lambda: (key,)),
                ("Rank", 0.5, lambda: (key,)),
                ("Page", 0.5, lambda: (pick.randrange(4), pick.randrange(4))),
                ("Unrank", 0.2, tuple),
                ("Push", 1, lambda: (value,)),
                ("Recent", 0.3, tuple),
                ("RecentTake", 0.2, tuple),
                ("Emit", 1, lambda: (self.fresh(),)),
                ("Fact", 1, lambda: (self.fresh(),)),
                ("Random", 0.7, tuple),
                ("Timer", 1.5, lambda: (name, HOUR_MS if is_quiet else pick.choice([0, 5, HOUR_MS]), self.fresh())),
                ("Cancel", 1, lambda: (name,)),
                ("Task", not is_quiet, lambda: (self.fresh(),)),
                ("Send", 4 * (not is_quiet), lambda: (self.address(), self.fresh(), pick.random() < 0.2)),
                ("SendNamed", not is_quiet, lambda: (hero, self.fresh())),
                ("Create", 4 * (path.count("/") < self.most_depth - 1), lambda: (name, self.fresh())),
                ("Delete", 1.5, lambda: (child,)),
                ("Names", 0.5, tuple),
                ("Call", 5 * deep, lambda: (child, pick.random() < 0.3, self.draft(ops))),
                ("Tell", deep, lambda: (child, self.draft(ops, "!quiet" if is_quiet else "!"))),
                ("Hold", 0.4 * deep, lambda: (child, Draft(2, 4, ops.mood), self.draft(ops))),
                ("Owned", 3 * deep, lambda: (target, pick.random() < 0.3, self.draft(ops))),
                ("AtOnce", 1.5 * deep, lambda: (items(),)),
                ("Each", 0.7 * deep, lambda: (self.draft(ops),)),
                ("Detach", 2.5 * (not hand[0]), lambda: (child, elsewhere(f"{path}/node:{child}"))),
                ("DeleteHero", 1.5 * bool(own_hero), lambda: (own_hero,)),
                ("DetachHero", 3 * bool(own_hero), lambda: (own_hero, elsewhere("none"))),
                ("Retire", 0.7 * (is_quiet and path != self.top), lambda: (pick.random() < 0.8,)),
                ("Visits", 0.2, tuple),
                ("Dismiss", 0.3, tuple),
                ("Farewell", 0.4, lambda: (self.rehearse(path, ops),)),
                ("Panic", 0.01, tuple),
            ]

        def is_barred(op):
            return op in self.without or (ops.mood or "").startswith("!") and op.startswith("Detach")

        choices = [it for it in choices if not is_barred(it[0])]
        weights = [weight * self.weights.setdefault(op, pick.choice([0.2, 1, 1, 3])) for op, weight, _ in choices]
        op, _, arguments = pick.choices(choices, weights)[0]
        return Op(op, *arguments())

    def rehearse(self, path, ops):
        """A program for later, which fits the present state."""
        if ops.depth >= 3:
            return []
        before, program = pickle.dumps(self.s), Draft(3, 3, "!quiet" if "quiet" in (ops.mood or "") else "!")
        try:
            self.follow(path, program, [], ([], []))
        except (FailedError, RejectedError, AmbiguousError):
            pass
        self.s = pickle.loads(before)
        return self.finished(program)

    def finished(self, value):
        if isinstance(value, Op):
            return Op(*map(self.finished, value))
        return [self.finished(it) for it in value] if isinstance(value, (list, tuple)) else value

    def each_op(self, path, ops, hand):
        if not getattr(ops, "is_open", False):
            yield from list(ops)
            return
        ops.is_open = False
        if hasattr(ops, "first"):
            ops.append(ops.first)
            yield ops[-1]
        while len(ops) < ops.length or (ops.depth == 0 and (hand[0] or hand[1]) and len(ops) < ops.length + 10):
            ops.append(self.invent(path, ops, hand))
            yield ops[-1]
        if self.random.random() < (0.22 if ops.depth else 0.04) and (ops.depth < 4 or self.random.random() < 0.3):
            ops.append(Op("Fail"))
            yield ops[-1]

    # Running them.

    def enter(self, path):
        context = self.s["at"].get(path)
        if context is None:
            raise RejectedError("no_such_context", "handler_failed")
        if context["version"] < self.version:
            context["version"] = self.version
            self.s["facts"].append((path, context["tag"], -2))
            program, context["on_upgrade"] = context["on_upgrade"], []
            self.quietly(path, program)

    def quietly(self, path, ops):
        try:
            self.follow(path, ops, [], ([], []))
        except FailedError:
            pass

    def call(self, path, gives, ops, trace, hand):
        if path is None:
            return trace.append("missing")
        before, more, own = pickle.dumps(self.s), [], (list(hand[0]), list(hand[1])) if gives else ([], [])
        if gives:
            hand[0].clear(), hand[1].clear()
        try:
            self.enter(path)
            self.follow(path, ops, more, own)
        except FailedError:
            self.s = pickle.loads(before)
            return trace.append("failed")
        trace += more
        hand[0].extend(own[0]), hand[1].extend(own[1])

    def succeeds(self, path, ops, trace, hand):
        try:
            self.follow(path, ops, trace, hand)
        except FailedError:
            return False
        return True

    def arrive(self, path, context):
        self.s["at"][path] = context
        self.s["left"].pop(path, None)
        for letter in self.s["letters"]:
            if letter["to"] == path and letter["for"] is None:
                letter["for"] = context["uid"]

    def leave(self, path):
        context = self.s["at"][path]
        context["visits"] -= 1
        self.s["facts"].append((path, context["tag"], -1))
        program, context["farewell"] = context["farewell"], []
        self.quietly(path, program)

    def close(self, path):
        if self.s["at"][path].get("visits"):
            self.enter(path)
        while self.s["at"][path].get("visits"):
            self.leave(path)
        for name in self.children(path):
            self.close(f"{path}/node:{name}")

    def delete(self, path):
        if path not in self.s["at"]:
            return False
        self.close(path)
        for gone in [it for it in self.s["at"] if within(it, path)]:
            del self.s["at"][gone]
            self.s["ends"].append((gone, len(self.s["outputs"]), None))
        return True

    def detach(self, path, to, parcels):
        if path not in self.s["at"]:
            return False
        self.s["at"][path]["tenure"] += 1
        contents = {it[len(path) :]: self.s["at"].pop(it) for it in sorted(self.s["at"]) if within(it, path)}
        self.s["left"] |= {path + suffix: context["uid"] for suffix, context in contents.items()}
        parcels.append(
            {
                "segment": path[path.rindex("/") :],
                "to": to,
                "contents": pickle.dumps(contents),
                "ends": len(self.s["ends"]),
            }
        )
        self.s["ends"] += [(path + suffix, len(self.s["outputs"]), None) for suffix in contents]
        self.s["loose"] += 1
        return True

    def attach(self, path, parcels):
        if not parcels:
            return None
        address = path + parcels[-1]["segment"]
        if address in self.s["at"]:
            return False
        parcel = parcels.pop()
        for place, (suffix, context) in enumerate(pickle.loads(parcel["contents"]).items(), parcel["ends"]):
            self.arrive(address + suffix, context)
            self.s["ends"][place] = (*self.s["ends"][place][:2], address + suffix)
        self.s["loose"] -= 1
        return True

    def holder(self, name):
        return next((it for it in self.s["at"] if it.endswith(f"/hero:{name}")), None)

    def follow(self, path, ops, trace, hand):
        for op, *a in self.each_op(path, ops, hand):
            me, seen, at = self.s["at"].get(path), None, self.s["at"]

            def child(name):
                return f"{path}/node:{name}" if f"{path}/node:{name}" in at else None

            def ranked():
                return sorted(me["ranks"].items(), key=lambda it: (-it[1], it[0]))

            match op:
                case "Set":
                    seen, me["value"] = me["value"], a[0]
                case "Take":
                    seen, me["value"] = me["value"], 0
                case "Add":
                    me["count"] += a[0]
                case "Count":
                    seen = me["tag"], me["value"], me["count"]
                case "CountTake":
                    seen, me["count"] = me["count"], 0
                case "Insert":
                    seen, me["map"][a[0]] = me["map"].get(a[0]), a[1]
                case "Bump":
                    me["map"][a[0]] = me["map"].get(a[0], 0) + 1
                case "Remove":
                    seen = me["map"].pop(a[0], None)
                case "Lookup":
                    seen = me["map"].get(a[0]), a[0] in me["map"]
                case "Entries":
                    seen = sorted(me["map"].items())
                case "Clear":
                    me["map"] = {}
                case "Ends":
                    seen = (
                        min(me["map"].items(), default=None),
                        max(me["map"].items(), default=None),
                        len(me["map"]),
                        not me["map"],
                    )
                case "Walk":
                    after, before, is_over = a[0], a[1], False

                    def rest():
                        return [
                            it
                            for it in sorted(self.s["at"][path]["map"].items())
                            if not is_over and (after is None or it[0] > after) and (before is None or it[0] < before)
                        ]

                    for between, is_back, skipped in a[2]:
                        self.follow(path, between, trace, hand)
                        entry = next(iter((rest()[::-1] if is_back else rest())[skipped:]), None)
                        is_over = entry is None
                        if entry:
                            after, before = (after, entry[0]) if is_back else (entry[0], before)
                        trace.append(entry)
                    seen = len(rest())
                case "Fill":
                    me["map"] |= {f"k{n:05}": n for n in range(a[0], a[0] + a[1])}
                case "Score":
                    seen, me["ranks"][a[0]] = me["ranks"].get(a[0]), a[1]
                case "Unscore":
                    seen = me["ranks"].pop(a[0], None)
                case "Rank":
                    seen = next((n for n, it in enumerate(ranked(), 1) if it[0] == a[0]), None), len(me["ranks"])
                case "Page":
                    seen = [(n, *it) for n, it in enumerate(ranked(), 1) if n >= a[0]][: a[1]]
                case "Unrank":
                    seen, me["ranks"] = sorted(me["ranks"].items()), {}
                case "Push":
                    seen = me["pushed"] = me["pushed"] + 1
                    me["recent"] = [*me["recent"], (seen, a[0])][-3:]
                case "Recent":
                    seen = me["recent"]
                case "RecentTake":
                    seen, me["recent"], me["pushed"] = me["recent"], [], 0
                case "Emit":
                    self.s["outputs"].append((path, a[0]))
                case "Fact":
                    self.s["facts"].append((path, me["tag"], a[0]))
                case "Random":
                    seen = ANY
                case "Timer":
                    me["timers"][a[0]] = a[1:]
                case "Cancel":
                    seen = me["timers"].pop(a[0], None) is not None
                case "Task":
                    seen, _ = ANY, self.s["tasks"].append((me["uid"], a[0]))
                case "Send":
                    receiver = at[a[0]]["uid"] if a[0] in at else self.s["left"].get(a[0])
                    self.s["letters"].append(
                        {"from": me["uid"], "to": a[0], "for": receiver, "number": a[1], "refuses": a[2]}
                    )
                case "SendNamed":
                    self.s["letters"].append(
                        {"from": me["uid"], "to": a[0], "for": "name", "number": a[1], "refuses": False}
                    )
                case "Create":
                    if seen := not child(a[0]):
                        self.arrive(f"{path}/node:{a[0]}", new_context(self.fresh(), self.version) | {"tag": a[1]})
                case "Delete":
                    seen = self.delete(f"{path}/node:{a[0]}")
                case "Names":
                    seen = self.children(path), len(self.children(path)), self.children(path, "hero")
                case "Call":
                    self.call(child(a[0]), a[1], a[2], trace, hand)
                case "Tell":
                    if seen := bool(child(a[0])):
                        self.enter(f"{path}/node:{a[0]}")
                        self.quietly(f"{path}/node:{a[0]}", a[1])
                case "Hold":
                    held = child(a[0])
                    self.follow(path, a[1], trace, hand)
                    self.call(held, False, a[2], trace, hand)
                case "Owned":
                    self.call(a[0] if a[0] in at and a[0].startswith(path + "/") else None, a[1], a[2], trace, hand)
                    if not path:
                        continue
                case "AtOnce":
                    seen = [self.succeeds(path, item, trace, hand) for item in a[0]]
                    if not path:
                        continue
                case "Each":
                    seen = len([self.call(f"{path}/node:{it}", False, a[0], trace, hand) for it in self.children(path)])
                case "Detach":
                    seen = self.detach(f"{path}/node:{a[0]}", a[1], hand[0])
                case "Attach":
                    seen = self.attach(path, hand[0])
                case "DeleteHero":
                    seen = self.delete(f"{path}/hero:{a[0]}")
                case "DetachHero":
                    seen = self.detach(f"{path}/hero:{a[0]}", a[1], hand[1])
                case "AttachHero":
                    seen = self.attach(path, hand[1])
                case "CreateHero":
                    name = a[0].rpartition(":")[2]
                    if seen := name not in self.s["taken"]:
                        if a[0].rpartition("/")[0] not in at:
                            raise RejectedError("no_such_context", "handler_failed")
                        self.s["taken"].add(name)
                        self.arrive(a[0], {"uid": self.fresh(), "tag": a[1], "log": [], "tenure": 0})
                case "Named":
                    seen = self.holder(a[0]), self.holder(a[0]) and at[self.holder(a[0])]["tag"]
                case "Retire":
                    self.s["retirements"] += [(me["uid"], me["tenure"])] * a[0]
                case "Visits":
                    seen = me["visits"]
                case "Dismiss":
                    seen = (self.leave(path) or True) if me["visits"] else None
                case "Farewell":
                    me["farewell"] = a[0]
                case "OnUpgrade":
                    me["on_upgrade"] = a[0]
                case "Fail":
                    raise FailedError
                case _:
                    raise RejectedError("handler_failed")
            trace.append(seen)

    def settle(self):
        """Lets all happen that the event has set going. Returns the letters that were applied."""

        def where():
            return {context["uid"]: path for path, context in self.s["at"].items()}

        def due():
            return [
                (it, name)
                for it in self.s["at"].values()
                for name, (ms, _) in it.get("timers", {}).items()
                if ms < HOUR_MS
            ]

        while self.s["retirements"]:
            if len(set(self.s["retirements"])) > 1 or self.s["letters"] or self.s["tasks"] or due():
                raise AmbiguousError
            (uid, tenure), self.s["retirements"] = self.s["retirements"][0], []
            if uid in where() and self.s["at"][where()[uid]]["tenure"] == tenure:
                self.enter(where()[uid].rpartition("/")[0] and where()[uid])
                try:
                    self.delete(where()[uid])
                except RejectedError:
                    raise AmbiguousError from None
                if self.s["loose"]:
                    raise AmbiguousError
        living, applied = {context["uid"]: context for context in self.s["at"].values()}, []

        def note(context, what, number):
            if context is not None:
                if context.get("version", self.version) < self.version:
                    raise AmbiguousError
                context["log"].append((what, number))

        for letter in self.s["letters"]:
            receiver = (
                self.s["at"].get(self.holder(letter["to"])) if letter["for"] == "name" else living.get(letter["for"])
            )
            if receiver is not None and not letter["refuses"]:
                note(receiver, "letter", letter["number"])
                applied.append(letter | {"for": receiver["tag"]})
            else:
                note(living.get(letter["from"]), "no_such_context" if receiver is None else "failed", letter["number"])
        for uid, number in self.s["tasks"]:
            note(living.get(uid), "task", number)
        for context, name in due():
            note(context, "timer", context["timers"].pop(name)[1])
        self.s["letters"], self.s["tasks"] = [], []
        return applied

    def run(self, path, ops):
        """The trace of an event, or the codes that it may be rejected with; and its letters. `path` is empty for the
        root."""
        before, trace = pickle.dumps(self.s), []
        self.s["taken"] = {name for name in self.heroes if self.holder(name)}
        try:
            if path:
                self.enter(path)
            self.follow(path, ops, trace, ([], []))
            if self.s["loose"]:
                raise RejectedError("handler_failed")
            letters = self.settle()
            if max(it.count("/") for it in self.s["at"]) > self.most_depth + 1:
                raise AmbiguousError
            return json.loads(json.dumps(trace)), letters
        except (FailedError, RejectedError, AmbiguousError) as error:
            self.s = pickle.loads(before)
            if isinstance(error, AmbiguousError):
                raise
            return set(error.args or ["failed"]), []

    def next_event(self, mood=None):
        """A new event: its target, its program, what it gives, and its letters."""
        while True:
            pick = self.random
            self.weights = self.weights if pick.random() < 0.8 else {}
            path = pick.choice(["", self.top, self.top, pick.choice(self.nodes(self.top))])
            ops = Draft(pick.randint(1, 7), 0, mood or ("quiet" if pick.random() < 0.15 else None))
            try:
                expected, letters = self.run(path, ops)
            except AmbiguousError:
                continue
            if isinstance(expected, list) or pick.random() < 0.4:
                return path, self.finished(ops), expected, letters

    def dump(self, path=None):
        path = path or self.top
        self.enter(path)
        me = self.s["at"][path]
        heroes = [(name, self.s["at"][f"{path}/hero:{name}"]) for name in self.children(path, "hero")]
        own = {key: me[key] for key in ("tag", "value", "count", "recent", "visits")}
        own |= {"map": sorted(me["map"].items()), "ranks": sorted(me["ranks"].items(), key=lambda it: (-it[1], it[0]))}
        own |= {"log": sorted(me["log"]), "heroes": [(name, (it["tag"], sorted(it["log"]))) for name, it in heroes]}
        everything = {path: json.loads(json.dumps(own))}
        for name in self.children(path):
            everything |= self.dump(f"{path}/node:{name}")
        return everything

    def view(self, path=None):
        path = path or self.top
        me = self.s["at"][path]
        shown = {key: me[key] for key in ("tag", "value", "count", "map", "ranks")}
        shown["recent"] = {str(number): entry for number, entry in me["recent"]}
        return shown | {"nodes": {name: self.view(f"{path}/node:{name}") for name in self.children(path)}}


def read_trace(trace):
    """Without its random numbers."""
    return [it if it in ("missing", "failed") else ANY if it.startswith('"random') else json.loads(it) for it in trace]


def read_dump(dump):
    """The state with sorted logs, and each log in its order by its context's tag."""
    state, logs = {path: json.loads(text) for path, text in dump}, collections.defaultdict(list)
    for own in state.values():
        for tag, log in [(own["tag"], own["log"]), *(hero for _, hero in own["heroes"])]:
            logs[tag].append([number for what, number in log if what == "letter"])
            log.sort()
    return state, logs


def differences(expected, found):
    lines = [f"{path} is {'missing' if path in expected else 'there'}" for path in expected.keys() ^ found.keys()]
    for path in expected.keys() & found.keys():
        for key, value in expected[path].items():
            if value != found[path][key] and key == "log":
                wanted, got = (collections.Counter(map(tuple, it)) for it in (value, found[path][key]))
                lines.append(f"the log of {path} lacks {list(wanted - got)}, and has {list(got - wanted)}")
            elif value != found[path][key]:
                lines.append(f"{key} of {path} is {found[path][key]}, not {value}")
    return lines


def play(model, path, ops, expected, letters, call, settle, patience_s=0):
    """Sends one event, and returns what is wrong, if anything, with the reply."""
    arguments = {"ops": encoded(ops)} | ({} if path else {"home": model.top})
    reply = call(path or "/", "play", arguments)
    if isinstance(expected, set):
        if reply.get("rejected", {}).get("code") not in expected:
            return f"it got {reply}, not one of {expected}", reply
    elif "ok" not in reply or read_trace(reply["ok"]) != expected:
        return f"it got {read_trace(reply['ok']) if 'ok' in reply else reply}, not {expected}", reply
    elif len(set(drawn := [it for it in reply["ok"] if it.startswith('"random')])) < len(drawn):
        return f"random numbers were repeated: {drawn}", reply
    deadline, wanted = time.monotonic() + patience_s, model.dump()
    while True:
        settle()
        dump = call(model.top, "dump", {})
        if "ok" not in dump:
            return f"the dump got {dump}", reply
        state, logs = read_dump(dump["ok"])
        if state == wanted:
            break
        if time.monotonic() >= deadline:
            return "; ".join(differences(wanted, state)), reply
    numbers, queues = collections.Counter(it["number"] for it in letters), collections.defaultdict(list)
    for letter in letters:
        if numbers[letter["number"]] == 1:
            queues[letter["from"], letter["to"], letter["for"]].append(letter["number"])
    for (_, to, tag), sent in queues.items():
        orders = [[it for it in log if it in sent] for log in logs[tag]]
        if not any(order[-len(sent) :] == sent for order in orders):
            return f"the letters {sent} to {to} came as {orders}", reply
    return None, reply
