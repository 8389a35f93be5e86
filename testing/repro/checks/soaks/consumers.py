"""Soaks of the PostgreSQL consumer, and of the client libraries beyond a player's rate. `SOAK_S` is the length, and
`SEED` picks the faults."""

import collections
import contextlib
import itertools
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import marks
from lab import check, end_with_parent, outcome, poll, require
from support.attending_drivers import ROOT, Client, CuttableCluster, addresses_of, cluster_of, languages, told
from support.client_drivers import for_each, succeeds, token
from support.client_worlds import SOAK_S, new_draw

EXAMPLE = ROOT / "examples/realm/client"
MARKET, TRADES = "/market:main", "/loom.feed:trades"


class Database:
    """Debian's PostgreSQL, at the cluster's host. It refuses to run as root."""

    def __init__(self, cluster):
        self.programs = next(Path("/usr/lib/postgresql").glob("*/bin"), None)
        require(self.programs, "PostgreSQL is not installed")
        self.folder, self.user = cluster.folder / "postgres", os.getuid() or 65534
        self.folder.mkdir()
        cluster.folder.chmod(0o755)
        os.chown(self.folder, self.user, -1)
        self.variables = os.environ | {
            "PGDATA": "data",
            "PGHOST": cluster.host,
            "PGPORT": "23300",
            "PGUSER": "postgres",
        }

    def __enter__(self):
        self.run("initdb", "--username=postgres", "--auth=trust", "--no-sync")
        self.control("start")
        return self

    def __exit__(self, *_):
        self.control("stop")

    def run(self, program, *arguments):
        options = {"env": self.variables, "cwd": self.folder, "user": self.user, "capture_output": True, "text": True}
        return subprocess.run([self.programs / program, *arguments], check=True, **options).stdout

    def control(self, verb):
        self.run(
            "pg_ctl",
            verb,
            "--mode=immediate",
            "--log=log",
            "--options",
            f"-k {self.folder} -h {self.variables['PGHOST']}",
        )

    def items(self):
        return self.run("psql", "-Atc", "select item from trades").split()


def trade(cluster, name, end):
    """Has a hero buy its own loot until the end. Each item has another name. Returns the names."""
    items = []

    def do(to, event, args):
        return cluster.do(to, event, args, token=f"player:{name}", node=len(items), timeout=1, limit=90)

    hero = f"{do('/', 'sign_up', {})['regions'][0]}/hero:{name}"
    while not end.is_set() and len(items) < 1500:
        item = f"{name}{len(items)}"
        do(hero, "hunt", {"monster": item})
        do("/", "buy", {"market": MARKET, "offer": do("/", "sell", {"market": MARKET, "item": item, "price": 0})})
        items.append(item)
        end.wait(SOAK_S / 3000)
    return items


def upset(cluster, draw):
    how, nodes = draw.choice(["kill", "kill all", "pause", "cut", "move"]), draw.sample(cluster.nodes, 2)
    if how == "move":
        for context, node in zip((MARKET, TRADES), nodes, strict=True):
            cluster.http(0, "/v1/move", {"context": context, "node": f"n{node}"})
        return
    nodes = cluster.nodes if how == "kill all" else {cluster.where(draw.choice([MARKET, TRADES])), nodes[0]}
    if how == "cut":
        cluster.cut_off(nodes)
        time.sleep(draw.uniform(0.5, 4))
        cluster.cut_off([])
    else:
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGSTOP) if how == "pause" else cluster.stop(
                node, signal.SIGKILL
            )
        time.sleep(draw.uniform(0.2, 3))
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGCONT) if how == "pause" else cluster.start(node)
    cluster.await_health()


@check
@marks.slow
def wire_warehouse_soak(control):
    """Four heroes of `realm` trade while `npm run warehouse` copies. Nodes are killed, paused and cut off, the market
    and the feed move, and the database and the consumer crash. The table must then have each confirmed trade once (N18,
    P154). The control has no faults."""
    languages("typescript")
    require(
        succeeds(ROOT / "clients/typescript/node_modules/.bin/tsc", "--project", EXAMPLE), "the example can't be built"
    )
    (seed, draw), end, names = new_draw(), threading.Event(), ["ada", "bob", "cyd", "dan"]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            CuttableCluster("realm", 5, 2, ["--believe-tokens", "--disk-mib", "1024", "--memory-mib", "512"])
        )
        database = stack.enter_context(Database(cluster))
        for part, name in enumerate(names, 1):
            monsters = {f"{name}{n}": {"loot": f"{name}{n}", "fame": 1} for n in range(1500)}
            cluster.do("/", "tune", {"part": part, "parts": len(names), "monsters": monsters})
        time.sleep(4)

        def start_consumer():
            command = ["node", EXAMPLE / "dist/warehouse.js", ",".join(addresses_of(cluster))]
            process = subprocess.Popen(command, env=database.variables, preexec_fn=end_with_parent, **quiet)
            stack.callback(process.kill)
            return process

        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        pool = stack.enter_context(ThreadPoolExecutor())
        stack.callback(end.set)
        traders, consumer = [pool.submit(trade, cluster, name, end) for name in names], start_consumer()
        has_begun = poll(lambda: cluster.do(TRADES, "loom.feed.read", {"consumer": "check"})["records"], 10)
        require(has_begun, f"nothing is traded: {[it.exception() for it in traders if it.done()]}")
        faults, deadline = 0, time.monotonic() + SOAK_S
        while time.monotonic() < deadline:
            time.sleep(draw.uniform(0.8, 2))
            if not control:
                faults += 1
                draw.choice([consumer.kill, lambda: database.control("restart"), *[lambda: upset(cluster, draw)] * 3])()
            if consumer.poll() is not None:
                consumer = start_consumer()
        end.set()
        confirmed = sorted(item for trader in traders for item in trader.result())
        for _ in range(15):
            if consumer.poll() is not None:
                consumer = start_consumer()
            if poll(lambda: len(database.items()) >= len(confirmed), 2):
                break
        time.sleep(2)
        rows = sorted(database.items())
    return (
        rows == confirmed,
        f"seed {seed}: {faults} faults, {len(confirmed)} trades, {len(rows)} rows of {len(set(rows))} items",
    )


@check
@marks.timed
@marks.slow
def wire_flood_soak(control):
    """Each client is a player that attends a hero, subscribes to a zone, and queues 20,000 calls in ten sessions, half
    of them with deadlines. That is four times its burst. Its tokens live for 20 s, and nodes are killed. The outputs
    must be those of the calls that committed, in each session's order, no call may fail but by `given_up`, and the
    visit must go on (P122 to P124, P152). The control has 2,000 calls."""
    (seed, draw), end, count = new_draw(), threading.Event(), 200 if control else 2000
    with contextlib.ExitStack() as stack:
        cluster, chosen = stack.enter_context(cluster_of(5, 2)), languages("typescript,python,csharp,rust")

        def renew_tokens():
            for language in chosen:
                (cluster.folder / "next.token").write_text(token(cluster, language, life=20))
                (cluster.folder / "next.token").replace(cluster.folder / f"{language}.token")

        def keep_renewing():
            while not end.wait(1):
                renew_tokens()

        def keep_killing():
            while not end.wait(draw.uniform(10, 20)):
                cluster.stop(node := draw.choice(cluster.nodes), signal.SIGKILL)
                time.sleep(2)
                cluster.start(node)

        def play(language):
            zone = f"/zone:{language}"
            cluster.do("/", "open", {"zone": language})
            cluster.do("/", "spawn", {"zone": zone, "hero": language})
            source = (
                {"only_token": cluster.token(language)}
                if language == "rust"
                else {"token_file": f"{cluster.folder}/{language}.token"}
            )
            with Client(language, cluster, **source) as client:
                if language != "rust":
                    require(
                        "visit" in (client.ask("attend", "visit", to=f"{zone}/hero:{language}") or {}),
                        "a visit did not begin",
                    )
                require("first" in (client.ask("subscribe", "news", to=zone) or {}), "a subscription was refused")
                calls = [(f"s{session}", n) for n, session in itertools.product(range(count), range(10))]
                for who, n in calls:
                    haste = {"deadline_ms": 100 + 10 * n} if who < "s5" else {}
                    client.do(
                        "call", f"{who} {n}", session=who, to=zone, event="step", args={"who": who, "n": n}, **haste
                    )
                deadline = time.monotonic() + 120
                outcomes = {
                    (who, n): told(client.report(f"{who} {n}", deadline - time.monotonic())) for who, n in calls
                }
                heard = [
                    tuple(it.get("data", ("end or gap", 0))) for it in iter(lambda: client.report("news", 10), None)
                ]
                committed = sorted(call for call, it in outcomes.items() if it == "ok")
                agrees, visit = sorted(heard, key=lambda it: it[0]) == committed, client.report("visit", 0)
                agrees &= outcome(cluster.call(zone, "look")) == len(committed)
                counts = dict(collections.Counter(outcomes.values()))
                figure = f"{language}: {counts}, outputs {'agree' if agrees else 'differ'}, visit {visit or 'goes on'}"
                return agrees and not visit and counts.keys() <= {"ok", "given_up"}, figure

        renew_tokens()
        pool = stack.enter_context(ThreadPoolExecutor())
        stack.callback(end.set)
        pool.submit(keep_renewing)
        pool.submit(keep_killing)
        results = for_each(play, chosen).values()
    return all(passed for passed, _ in results), f"seed {seed}: " + "; ".join(figure for _, figure in results)
