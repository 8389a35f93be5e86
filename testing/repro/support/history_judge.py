"""The checker of `tally_soak`. The feed gives each context's numbered history, and all else is held against that."""

import bisect
import collections
import graphlib
import itertools

LISTED_BYTES = 4096


def deeds_of(call):
    args = call["args"]
    return args.get("deeds", [args["deed"]] if "deed" in args else [args] * ("id" in args))


def names(*paths):
    """What stays of paths through changes of owner."""
    return tuple(path.rpartition("/")[2] for path in paths)


class Judge:
    def __init__(self, record, window):
        self.record, self.window = record, window
        self.cases, self.broken = collections.Counter(), collections.defaultdict(list)
        self.lines = [it["data"] | {"stamp": it["stamp"]} for it in record["feed"]]
        self.lines.sort(key=lambda line: (line["stamp"], line["n"]))
        self.books, self.by_id, self.by_path = (collections.defaultdict(list) for _ in range(3))
        for line in self.lines:
            self.books[line["who"]].append(line)
            self.by_id[line["id"]].append(line)
            self.by_path[line["path"]].append(line)
        self.deeds = {it["id"]: it for call in record["calls"] for it in deeds_of(call)}
        self.calls = {it["id"]: call for call in record["calls"] for it in deeds_of(call)}
        self.done = [call for call in record["calls"] if "stamp" in call.get("reply", {})]
        for part in (self.replies, self.histories, self.order, self.reads, self.timers, self.follow_ups, self.tasks):
            part()
        for part in (self.visits, self.tables, self.outputs, self.mirrors):
            part()

    def hold(self, promise, is_kept, *evidence):
        self.cases[promise] += 1
        if not is_kept:
            self.broken[promise].append(evidence)
        return is_kept

    def of(self, name, *sorts):
        return [line for line in self.by_id[name] if line["sort"] in sorts]

    def all_of(self, sort):
        return [line for line in self.lines if line["sort"] == sort]

    def last_before(self, lines, stamp):
        place = bisect.bisect(lines, stamp, key=lambda line: line["stamp"])
        return lines[place - 1] if place else None

    def death(self, who):
        return next((line for line in self.books[who][-120:] if line["sort"] == "died"), None)

    def world_at(self, stamp, under):
        last = filter(None, (self.last_before(book, stamp) for book in self.books.values()))
        near = [line for line in last if line["path"].startswith(under)]
        return [it for it in near if it is not self.books[it["who"]][-1] or not self.death(it["who"])]

    def replies(self):
        for call in self.record["calls"]:
            reply = call.get("reply", {})
            is_old = call.get("answered", 0) - call["sent"] > self.window
            if not self.hold("P49", "stamp" in reply or is_old, call) or "stamp" not in reply:
                continue
            later = ("ring", "mail", "back", "finished")
            lines = [line for it in deeds_of(call) for line in self.by_id[it["id"]] if line["sort"] not in later]
            if "rejected" in reply:
                self.hold("P21 P22", not lines and reply["rejected"]["code"] != "handler_failed", call, lines)
            elif deeds_of(call):
                told = [line | {"stamp": reply["stamp"]} for line in reply["ok"]]
                self.hold("P1 P17 P28 P154", len(told) == len(lines) and all(it in lines for it in told), call, lines)
        for call, reply, time in self.record["repeats"]:
            if "error" in reply:
                has_acks = call["client"][0] == "c" and int(call["client"][1:]) % 2
                may_expire = has_acks or time - call["sent"] > self.window
                self.hold("P30", reply["error"]["code"] == "expired" and may_expire, call, reply)
            else:
                self.hold("P29", reply | {"via": ""} == call["reply"] | {"via": ""}, call, reply)
        self.hold("P42", not self.record["unanswered"], self.record["unanswered"][:2])

    def histories(self):
        for book in self.books.values():
            goods = {}
            for n, line in enumerate(book, 1):
                if not self.hold("P18 P52", line["n"] == n, n, line):
                    break
                if line["sort"] == "clear":
                    goods.clear()
                elif line["sort"] in ("fill", "cut", "weigh"):
                    a, b, c = (self.deeds[line["id"]][part] for part in "abc")
                    there = [key for key in (range(a, a + b) if b < len(goods) else goods) if key in goods]
                    there = [key for key in there if a <= key < a + b]
                    self.hold("P1 P26", int(line["saw"]) == sum((key % 97 + 1) * goods[key] for key in there), line)
                    if line["sort"] == "fill":
                        goods.update((key, n - 1 + key + c) for key in range(a, a + b))
                    for key in there * (line["sort"] == "cut"):
                        del goods[key]

    def order(self):
        """No cycle runs through the contexts' histories, the clients' sequences and real time."""
        graph, last = graphlib.TopologicalSorter(), {}
        for book in self.books.values():
            for one, other in itertools.pairwise(book):
                graph.add(other["stamp"], *{one["stamp"]} - {other["stamp"]})
        for one, other in itertools.pairwise(sorted({call[it] for call in self.done for it in ("sent", "answered")})):
            graph.add(other, one)
        for call in self.done:
            graph.add(stamp := call["reply"]["stamp"], call["sent"], *last.get(call["client"], []))
            graph.add(call["answered"], stamp)
            if call["event"] != "count":
                last[call["client"]] = [stamp]
            for who, n in call["reply"].get("ok", []) if call["event"] in ("count", "census") else []:
                graph.add(stamp, *(line["stamp"] for line in self.books[who][n - 1 : n]))
                for line in self.books[who][n : n + 1]:
                    graph.add(line["stamp"], stamp)
        cycle = []
        try:
            graph.prepare()
        except graphlib.CycleError as error:
            cycle = [it for it in error.args[1] if isinstance(it, str)]
        self.hold("P19 P20 P151", not cycle, cycle)
        self.hold("P18", len({call["reply"]["stamp"] for call in self.done}) == len(self.done), "equal stamps")

    def reads(self):
        for call in self.done:
            reply, is_census = call["reply"], call["event"] == "census"
            is_missing = call["event"] == "act" and reply.get("rejected", {}).get("code") == "no_such_context"
            if is_census or is_missing or call["event"] == "count":
                world = [
                    it for it in self.world_at(reply["stamp"], call["to"]) if is_census or it["path"] == call["to"]
                ]
                expected = sorted([line["who"], line["n"]] for line in world)
                self.hold("P18 P151", sorted(reply.get("ok", [])) == expected, call, expected)

    def timers(self):
        for line in self.all_of("timer"):
            rings, due = self.of(line["id"], "ring"), line["now"] + self.deeds[line["id"]]["a"]
            is_once = len(rings) == 1 or (not rings and self.death(line["who"]))
            self.hold(
                "P87", is_once and all(it["who"] == line["who"] and it["now"] >= due for it in rings), line, rings
            )
        for line in self.all_of("beat"):
            periods, period = 0, self.deeds[line["id"]]["a"]
            end = next(it for it in self.books[line["who"]][line["n"] :] if it["sort"] in ("beat", "hush", "died"))
            for ring in self.of(line["id"], "ring"):
                periods += 1 + int(ring["saw"])
                is_due = 0 <= ring["now"] - line["now"] - periods * period < period + 250
                self.hold(
                    "P88 N80", is_due and ring["who"] == line["who"] and ring["n"] < end["n"], line, ring, periods
                )
            self.hold("P88", end["now"] - line["now"] - (periods + 1) * period < 20_000, line, end, periods)

    def dead_letters(self):
        """The ids of their follow-ups. A letter that is too large to be listed with its id must stand for a large
        follow-up between the same names, which has ended in no other way."""
        letters, unended = self.record["dead_letters"], collections.defaultdict(list)
        ids = [letter["args"]["id"] for letter in letters if letter["args"]]
        for line in self.all_of("send"):
            order = self.deeds[line["id"]]
            if order["c"] > LISTED_BYTES and line["id"] not in ids and not self.of(line["id"], "mail", "back"):
                unended[names(line["path"], order["to"])].append(line["id"])
        for letter in letters:
            candidates = unended[names(letter["sender"], letter["to"])]
            if not letter["args"] and self.hold("P89", candidates, letter):
                ids.append(candidates.pop())
        return ids

    def follow_ups(self):
        last, letters = {}, self.dead_letters()
        for line in self.all_of("send"):
            ends, order = self.of(line["id"], "mail", "back"), self.deeds[line["id"]]
            dead = [it for it in letters if line["id"] == it]
            if not self.hold("P89", len(ends + dead) == 1, line, ends, dead):
                continue
            if dead:
                self.hold("N87", self.death(line["who"]), line)
                continue
            self.hold("P92", ends[0]["stamp"] > line["stamp"], line, ends)
            self.receiver(line, ends[0], order["to"])
            if ends[0]["sort"] == "back":
                earlier = last.get((line["who"], order["to"]), {"n": 0})
                self.hold("P90 of reports", earlier["n"] < ends[0]["n"], line, ends, earlier)
                last[line["who"], order["to"]] = ends[0]
            if ends[0]["sort"] == "back":
                self.hold("N74", ends[0]["who"] == line["who"], line, ends)
                continue
            queue = line["who"], order["to"], ends[0]["who"]
            self.hold("P90", last.get(queue, {"n": 0})["n"] < ends[0]["n"], line, ends, last.get(queue))
            self.hold("P26", int(ends[0]["saw"]) == 1 + order["c"] and not order["a"], ends)
            last[queue] = ends[0]
        for line in self.all_of("mail") + self.all_of("ring") + self.all_of("finished"):
            self.hold("P22", self.of(line["id"], "send", "timer", "beat", "task"), line)

    def receiver(self, send, end, to):
        """Only where one context had the address from well before the sending until well after it."""
        call = self.calls[send["id"]]
        changes = [it for it in self.by_path[to] if it["sort"] in ("born", "came", "left", "died")]
        earlier = [it for it in changes if self.calls[it["id"]]["sent"] < call.get("answered", 1e99) + 0.1]
        if not earlier or self.calls[earlier[-1]["id"]].get("answered", 1e99) > call["sent"] - 0.1:
            return
        if earlier[-1]["sort"] in ("born", "came"):
            who = earlier[-1]["who"]
            may_miss = self.death(who) or end["now"] - send["now"] > 1000 * self.window
            is_right = end["who"] == who if end["sort"] == "mail" else end["saw"] == "as_asked" or may_miss
            self.hold("P91", is_right, send, end, earlier[-1])

    def tasks(self):
        tries = collections.defaultdict(list)
        for name, key, mark, _ in self.record["tries"]:
            tries[name].append((key, mark))
            self.hold("P95", self.of(name, "task") and key == tries[name][0][0], name, tries[name])
        self.hold("N93", len({each[0][0] for each in tries.values()}) == len(tries), "two tasks have one key")
        for line in self.all_of("task"):
            ends, parked = self.of(line["id"], "finished"), self.record["parked"].count(line["id"])
            marks = [mark for _, mark in tries[line["id"]]]
            is_true = all(end["who"] == line["who"] and end["saw"] in marks for end in ends)
            self.hold("P96", len(ends) + parked == 1 and is_true, line, ends, parked, marks)

    def visits(self):
        for name in {line["id"] for line in self.all_of("join") + self.all_of("leave")}:
            lines = self.by_id[name]
            is_paired = [line["sort"] for line in lines] == ["join", "leave"]
            self.hold("P152", is_paired and lines[0]["who"] == lines[1]["who"], lines)

    def tables(self):
        published = {it["args"]["revision"]: it["reply"]["stamp"] for it in self.done if it["event"] == "publish"}
        for book in self.books.values():
            newest, since = "", 0
            for line in book:
                stamp = published.get(line["rates"][0], newest) if line["rates"] else ""
                call = self.calls.get(line["id"], {})
                if call.get("reply", {}).get("stamp") == line["stamp"]:
                    is_one = len({rate for it in call["reply"]["ok"] for rate in it["rates"] or [0]}) == 1
                    self.hold("P155", is_one and (stamp >= newest or call["sent"] < since), line, newest)
                    newest, since = (stamp, call["answered"]) if stamp > newest else (newest, since)

    def outputs(self):
        for path, log in self.record["subscriptions"]:
            lines, expected = self.by_path[path], None
            for message in log:
                if message["op"] == "output":
                    n, line = message["n"], message["data"] | {"stamp": message["stamp"]}
                    self.hold("P70 P71 P72", n == expected and lines[n - 1 : n] == [line], message, lines[n - 1 : n])
                    expected = n + 1
                elif message["op"] != "error":
                    self.hold("P73 P74", message["op"] != "gap" and expected in (None, message["next"]), message)
                    expected = message["next"]
                elif not message["error"]["retry"]:
                    if expected:
                        last = [it["sort"] for it in lines if it["stamp"] == lines[expected - 2]["stamp"]]
                        self.hold("P76", {"left", "died"} & set(last), message, expected, last)
                    expected = None

    def mirrors(self):
        self.hold("P84", all(error["retry"] for error in self.record["mirror_errors"]), "a final error")
        for path, log in self.record["mirrors"]:
            writes = [call for call in self.done if call["to"].startswith(path) and call["event"] == "act"]
            answers = sorted((call["answered"], call["reply"]["stamp"]) for call in writes if "ok" in call["reply"])
            highest = ["", *itertools.accumulate((stamp for _, stamp in answers), max)]
            for stamp, view, asked in log:
                expected = {line["who"]: line["n"] for line in self.world_at(stamp, path)}
                self.hold("P78 P82", view == expected, path, stamp, view, expected)
                self.hold("P80", stamp >= highest[bisect.bisect(answers, (asked, ""))], path, stamp, asked)
            for one, other in itertools.pairwise(log):
                self.hold("P79", one[0] <= other[0], path, one, other)
