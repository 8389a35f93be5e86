"""All four clients play on five nodes that are killed, paused and restarted, while contexts move, change owner and are
deleted.

They call by path and by name, with and without deadlines, subscribe, mirror, attend and read a feed, with tokens that
live for 12 s. The checker then compares all that they were told. `SOAK_S` is the length, `SEED` picks the faults,
`CORES` is each node's, and `TOIL_US` overloads one zone with steps that take so long. `CUTS=1` also cuts nodes off, and
does without tokens. HTTP calls without ids go on meanwhile.
"""

import bisect
import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time

import marks
from lab import CommandedCluster, check, is_ok, poll, require
from support.attending_drivers import SHIMS, Client, CuttableCluster, addresses_of, cluster_of, languages, start_loom
from support.client_drivers import token

ZONES = [f"z{n}" for n in range(5)]
HEROES = [f"h{n}" for n in range(4)]
SESSIONS = {"one": 1, "many": 24, "many2": 8, "hasty": 16, "named": 2, "named2": 1}
CUTS = "CUTS" in os.environ
TOIL_US = int(os.environ.get("TOIL_US", 0))
if TOIL_US:
    SESSIONS |= {f"hasty{n}": 60 for n in range(6)}


class Player:
    def __init__(self, language, client, draw):
        self.language, self.client, self.draw = language, client, draw
        self.calls, self.outputs, self.views, self.batches, self.ends = {}, collections.defaultdict(list), [], [], []
        self.open, self.sent, self.asked = collections.Counter(), collections.Counter(), {}
        client.listener = self.hear

    def hear(self, label, report):
        sort, _, rest = label.partition("|")
        if sort == "call":
            call = self.calls[rest]
            if "report" in call:
                self.ends.append(("a second outcome", rest))
            call["report"] = report
            self.open[call["session"]] -= 1
        elif sort == "news":
            self.outputs[rest].append(report)
        elif sort == "view":
            self.views.append((*self.asked.pop(rest), report))
        elif sort == "feed" and "records" in report:
            self.batches.append(report)
        elif not report.keys() & {"visit", "mirrored"}:
            self.ends.append((label, report))
        return True

    def begin(self, places):
        for zone in ZONES:
            self.client.do("subscribe", f"news|zone:{zone}", to=f"/zone:{zone}", **{"from": 1})
            self.client.do("mirror", f"mirror|zone:{zone}", to=f"/zone:{zone}")
        for hero in HEROES:
            self.client.do("mirror", f"mirror|hero:{hero}", to=places[hero])
            if self.language != "rust":
                self.client.do("attend", f"visit|{hero}", to=places[hero])
        if self.language != "rust":
            self.client.do("feed", "feed|", name="deeds", consumer=self.language)

    def play(self, end):
        while not end.is_set():
            for session, most in SESSIONS.items():
                if session.startswith("named") and self.language == "rust":
                    continue
                for _ in range(min(most - self.open[session], 3)):
                    self.call(session)
            target = self.draw.choice([f"zone:{it}" for it in ZONES] + [f"hero:{it}" for it in HEROES])
            if len(self.asked) < 4:
                label, action = os.urandom(4).hex(), self.draw.choice(["look", "sync"])
                self.asked[label] = target, action, time.monotonic()
                self.client.do(action, f"view|{label}", at=f"mirror|{target}")
            time.sleep(0.03)

    def call(self, session):
        self.sent[session] += 1
        self.open[session] += 1
        who, n = f"{self.language}.{session}", self.sent[session]
        zones = self.draw.sample(ZONES, 2)
        fields = {"to": f"/zone:{zones[0]}", "event": "step", "args": {"who": who, "n": n}}
        targets = [f"zone:{zones[0]}"]
        if session.startswith("named"):
            targets = [f"hero:{self.draw.choice(HEROES)}"]
            fields["to"] = targets[0]
        elif self.draw.random() < 0.2:
            fields |= {"to": "/", "event": "both"}
            fields["args"] |= {"first": f"/zone:{zones[0]}", "second": f"/zone:{zones[1]}"}
            targets = [f"zone:{it}" for it in zones]
        if TOIL_US and session.startswith("hasty") and self.draw.random() < 0.8:
            fields |= {"to": "/zone:z0", "event": "toil", "args": {"who": who, "n": n, "micros": TOIL_US}}
            targets = ["zone:z0"]
        if session.startswith("hasty") and self.draw.random() < 0.9:
            fields["deadline_ms"] = self.draw.choice([5, 50, 300])
        self.calls[f"{who} {n}"] = {
            "session": session,
            "who": who,
            "n": n,
            "targets": targets,
            "made": time.monotonic(),
        }
        self.client.do("call", f"call|{who} {n}", session=session, **fields)


def make_faults(cluster, draw, end):
    while not end.wait(draw.uniform(0.5, 3)):
        nodes, how = draw.sample(cluster.nodes, draw.choice([1, 1, 2])), draw.choice(["kill", "stop", "pause"])
        if CUTS and draw.random() < 0.7:
            cluster.cut_off(nodes)
            time.sleep(draw.choice([0.6, 1.5, 4, 8, 16]))
            cluster.cut_off([])
            cluster.await_health()
            continue
        for node in nodes:
            if how == "pause":
                cluster.processes[node].send_signal(signal.SIGSTOP)
            else:
                cluster.stop(node, signal.SIGKILL if how == "kill" else signal.SIGTERM)
        time.sleep(draw.choice([0.2, 0.6, 1.5, 4, 7]))
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGCONT) if how == "pause" else cluster.start(node)
        cluster.await_health()


def stir(cluster, draw, end, extra):
    """Moves contexts, has heroes travel, and records facts in zones that are deleted at once."""
    for n in range(1, 100_000):
        if end.wait(0.1):
            return
        zone, node, choice = f"/zone:{draw.choice(ZONES)}", draw.choice(cluster.nodes), draw.random()
        if choice < 0.5:
            cluster.call("/", "travel", {"hero": draw.choice(HEROES), "to": zone}, node=node, timeout=1)
        elif choice < 0.75:
            context = draw.choice([zone, zone, "/loom.feed:deeds"])
            cluster.http(node, "/v1/move", {"context": context, "node": f"n{draw.choice(cluster.nodes)}"}, timeout=1)
        else:
            cluster.call("/", "open", {"zone": f"t{n}"}, node=node, timeout=1)
            cluster.http(
                node, "/v1/move", {"context": f"/zone:t{n}", "node": f"n{draw.choice(cluster.nodes)}"}, timeout=1
            )
            reply = cluster.call(f"/zone:t{n}", "step", {"who": "http", "n": n}, node=node, timeout=1)
            cluster.call("/", "shut", {"zone": f"t{n}"}, node=node, timeout=1)
            if is_ok(reply):
                extra[("http", n, f"zone:t{n}")] = reply["stamp"]


def post(cluster, draw, end, who, extra, doubtful):
    """Sends each call without an id, and again after every retryable error."""
    for n in range(1, 100_000):
        code = 503
        while code in (429, 503) and not end.wait(0.02):
            call = {"to": "/zone:web", "event": "step", "args": {"who": who, "n": n}}
            code, reply = cluster.http(draw.choice(cluster.nodes), "/v1/call", call, cluster.server)
        if code == 200:
            extra[(who, n, "zone:web")] = reply["stamp"]
        elif code in (0, 409):
            doubtful.add((who, n, "zone:web"))
        if end.is_set():
            return


def judge(players, feeds, extra, doubtful):
    faults, counts = collections.defaultdict(list), collections.Counter()
    history, facts, longest = collections.defaultdict(list), dict(extra), 0
    for player in players:
        faults["something ended"] += [(player.language, *it) for it in player.ends]
        latest = {}
        for call in player.calls.values():
            report = call.get("report")
            if not report:
                faults["no outcome"].append(call)
                continue
            longest = max(longest, report["at"] - call["made"])
            counts[report.get("code", "ok")] += 1
            if "ok" not in report:
                if not (report["code"] == "given_up" and call["session"].startswith("hasty") or report.get("moved_to")):
                    faults[f"a call failed with {report['code']}"].append(call)
                continue
            for target, count in zip(
                call["targets"], report["ok"] if len(call["targets"]) == 2 else [report["ok"]], strict=False
            ):
                history[target].append((report["stamp"], count, call["who"], call["n"], report["at"]))
                facts[(call["who"], call["n"], target)] = report["stamp"]
                if latest.get((call["who"], target), 0) >= count:
                    faults["out of order"].append(call)
                latest[(call["who"], target)] = count
    for target, events in history.items():
        events.sort()
        if [it[1] for it in events] != list(range(1, len(events) + 1)):
            faults["the results don't count up"].append(target)
    stamps = {target: [it[0] for it in events] for target, events in history.items()}
    for player in players:
        for target, reports in player.outputs.items():
            heard = [(it["stamp"], it["n"], *it["data"]) if "n" in it else it for it in reports if "first" not in it]
            if heard != [it[:4] for it in history[target]]:
                faults["a subscriber differs"].append(
                    (player.language, target, [it for it in heard if isinstance(it, dict)][:2])
                )
        last = {}
        for target, action, asked, report in player.views:
            counts["views"] += 1
            if "view" not in report:
                faults["a mirror failed"].append((player.language, target, report))
                continue
            shown = {target: report["view"]} | {
                f"hero:{name}": it for name, it in report["view"].get("heroes", {}).items()
            }
            if any(view["count"] != bisect.bisect(stamps.get(it, []), report["stamp"]) for it, view in shown.items()):
                faults["a mirror is not exact"].append((player.language, target, report["stamp"]))
            if report["stamp"] < last.get(target, ""):
                faults["a mirror went back"].append((player.language, target, last[target], report["stamp"]))
            last[target] = report["stamp"]
            later = history[target][report["view"]["count"] :][:200]
            if action == "sync" and any(it[4] < asked for it in later):
                faults["`sync` is stale"].append((player.language, target, report["stamp"]))
    for name, records in feeds.items():
        by_id = {it["id"]: it for it in records}
        deeds = [(it["data"]["who"], it["data"]["n"], it["data"]["what"], it["stamp"]) for it in by_id.values()]
        faults["a visit ended"] += [it for it in deeds if it[2].startswith("left")]
        got, wanted = (
            collections.Counter(it for it in deeds if ":" in it[2] and it[1]),
            collections.Counter((*k, v) for k, v in facts.items()),
        )
        faults["a feed lacks records"] += [(name, it) for it in wanted - got]
        faults["a feed has too many records"] += [(name, it) for it in got - wanted if it[:3] not in doubtful]
        faults["applied twice"] += [it for it, times in collections.Counter(it[:3] for it in got).items() if times > 1]
    found = "; ".join(f"{what}: {len(cases)}, as {str(cases[:3])[:700]}" for what, cases in faults.items() if cases)
    return not found, f"{dict(counts)}, longest wait {longest:.1f} s. {found}"


@check
@marks.slow
def libs_soak(control):
    seed = int(os.environ.get("SEED") or random.randrange(1 << 30))
    draw, end, done, extra = random.Random(seed), threading.Event(), threading.Event(), {}
    with contextlib.ExitStack() as stack:
        cluster, doubtful = cluster_of(5, 2, sort=CuttableCluster if CUTS else CommandedCluster), set()
        for settings in cluster.settings.values():
            settings["cores"] = int(os.environ.get("CORES", 1))
        stack.enter_context(cluster)
        for zone in [*ZONES, "web"]:
            cluster.do("/", "open", {"zone": zone})
        places = {hero: f"/zone:{zone}/hero:{hero}" for hero, zone in zip(HEROES, ZONES, strict=False)}
        for hero, zone in zip(HEROES, ZONES, strict=False):
            cluster.do("/", "spawn", {"zone": f"/zone:{zone}", "hero": hero})
        source = cluster.folder / "token"

        def issue():
            source.with_suffix(".new").write_text(token(cluster, "game", "server", life=12))
            source.with_suffix(".new").replace(source)

        def keep_issuing():
            while not done.wait(0.5):
                issue()

        chosen = languages("rust,typescript,python,csharp")
        issue()
        issuer = threading.Thread(target=keep_issuing, daemon=True)
        issuer.start()
        stack.callback(lambda: (done.set(), issuer.join()))
        players = []
        for language in chosen:
            client = stack.enter_context(
                Client(language, cluster, **({} if language == "rust" or CUTS else {"token_file": str(source)}))
            )
            players.append(Player(language, client, random.Random(draw.random())))
            players[-1].begin(places)
        printed = cluster.folder / "feed"
        commands = [
            start_loom(
                cluster, "feed", "deeds", "-f", "--consumer", "rust", stdout=stack.enter_context(printed.open("w"))
            )
        ]
        commands += [start_loom(cluster, "attend", place) for place in places.values()]
        for command in commands:
            stack.enter_context(command)
            stack.callback(command.kill)
        time.sleep(2)
        threads = [threading.Thread(target=it.play, args=(end,), daemon=True) for it in players]
        threads.append(
            threading.Thread(target=stir, args=(cluster, random.Random(draw.random()), end, extra), daemon=True)
        )
        for n in range(6):
            threads.append(
                threading.Thread(
                    target=post, args=(cluster, random.Random(n), end, f"web{n}", extra, doubtful), daemon=True
                )
            )
        for thread in threads:
            thread.start()
        threading.Timer(int(os.environ.get("SOAK_S", 60)), end.set).start()
        end.wait() if control else make_faults(cluster, draw, end)
        for thread in threads:
            thread.join()
        poll(lambda: not any(sum(it.open.values()) for it in players), 20)
        time.sleep(4)
        feeds = {
            it.language: [record for batch in it.batches for record in batch["records"]]
            for it in players
            if it.language != "rust"
        }
        feeds["rust"] = [json.loads(line) for line in printed.read_text().splitlines()]
        players[0].ends += [(it.args[1:], it.poll()) for it in commands if it.poll() is not None]
        for player in players:
            if player.client.process.poll() is not None or player.asked:
                player.ends.append(("the driver", player.asked, player.client.errors.read_text()[-400:]))
        holds, figure = judge(players, feeds, extra, doubtful)
    return holds, f"seed {seed}: {figure}"


@check
@marks.slow
def libs_crowd(control):
    """600 players watch one zone and follow the nodes' advice, while that zone moves and nodes fail."""
    languages("typescript")
    draw, end = random.Random(), threading.Event()
    with contextlib.ExitStack() as stack:
        cluster = cluster_of(5, 2)
        for settings in cluster.settings.values():
            settings["cores"] = 2
        stack.enter_context(cluster)
        cluster.do("/", "open", {"zone": "a"})
        cluster.do("/", "spawn", {"zone": "/zone:a", "hero": "host"})
        crowds = []
        for part in range(6):
            options = {"addresses": addresses_of(cluster), "ca": (cluster.folder / "keys/ca.pem").read_text()}
            file = cluster.folder / f"crowd{part}.json"
            file.write_text(json.dumps({**options, "tokens": [cluster.token(f"p{part}-{n}") for n in range(100)]}))
            crowd = subprocess.Popen(
                ["node", SHIMS / "libs_crowd.mjs", file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            crowds.append(stack.enter_context(crowd))
            stack.callback(crowd.kill)
        require(all(crowd.stdout.readline() == "ready\n" for crowd in crowds), "the players did not get in")

        def step():
            for n in range(1, 100_000):
                cluster.do("/zone:a", "step", {"who": "ada", "n": n}, node=n, timeout=0.5)
                if n % 100 == 0:
                    cluster.http(
                        n % 5, "/v1/move", {"context": "/zone:a", "node": f"n{draw.choice(cluster.nodes)}"}, timeout=1
                    )
                if end.wait(0.02):
                    return

        stepper = threading.Thread(target=step, daemon=True)
        stepper.start()
        threading.Timer(int(os.environ.get("SOAK_S", 60)), end.set).start()
        end.wait() if control else make_faults(cluster, draw, end)
        stepper.join()
        count = cluster.do("/zone:a", "look")
        faults = sum(
            (collections.Counter(json.loads(crowd.communicate(f"{count}\n", 30)[0])) for crowd in crowds),
            collections.Counter(),
        )
    return not faults, f"{count} outputs; {dict(faults)}"
