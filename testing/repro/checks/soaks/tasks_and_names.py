"""A soak of tasks, calls by name, calls over HTTP without an id, and the consumers of a feed. `SOAK_S` is the length,
and `SEED` picks the faults."""

import collections
import contextlib
import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, outcome, poll
from support.attending_drivers import Client, CuttableCluster, languages, start_loom, told
from support.boat_world import LOG, Provider, harbour, launch
from support.client_worlds import SOAK_S, new_draw

BOATS = [f"b{n}" for n in range(6)]


def upset(cluster, draw, contexts):
    how, nodes = draw.choice(["kill", "kill all", "pause", "cut", "move", "move"]), draw.sample(cluster.nodes, 2)
    if how == "move":
        for context in draw.sample(contexts, 4):
            cluster.http(0, "/v1/move", {"context": context, "node": f"n{draw.choice(nodes)}"})
        return
    nodes = cluster.nodes if how == "kill all" else {cluster.where(draw.choice([LOG, "/", "/player:ada"])), nodes[0]}
    if how == "cut":
        cluster.cut_off(nodes)
        time.sleep(draw.uniform(0.5, 6))
        cluster.cut_off([])
    elif how == "pause":
        for which, wait in ((signal.SIGSTOP, draw.uniform(0.2, 6)), (signal.SIGCONT, 0)):
            for node in nodes:
                cluster.processes[node].send_signal(which)
            time.sleep(wait)
    else:
        for node in nodes:
            cluster.stop(node, signal.SIGKILL)
        time.sleep(draw.uniform(0.2, 2))
        for node in nodes:
            cluster.start(node)
    cluster.await_health()


class Play:
    """The load, and what it was told."""

    def __init__(self, cluster, provider):
        self.cluster, self.provider, self.end = cluster, provider, threading.Event()
        self.owners = {boat: f"{boat}-0" for boat in BOATS}
        self.orders, self.voyages, self.buyers = {}, {}, set()
        self.moored = launch(cluster, "ada", "moored")
        for boat, owner in self.owners.items():
            launch(cluster, owner, boat)

    def turns(self, pause):
        return itertools.takewhile(lambda _: not self.end.wait(random.uniform(0, 2 * pause)), itertools.count(1))

    def contexts(self):
        paths = [f"/player:{owner}{rest}" for boat, owner in self.owners.items() for rest in ("", f"/boat:{boat}")]
        return [LOG, "/player:ada", *paths]

    def trade(self, boat):
        """Sells a boat to one new player after another, and deletes each former owner. At times it sinks with that."""
        for n in self.turns(0.1 + 0.3 * BOATS.index(boat)):
            seller, buyer = self.owners[boat], f"{boat}-{n}"
            patience, sinks = {"node": n, "timeout": 1, "limit": 90}, n % 7 == 0
            self.cluster.do("/", "sign_up", {"player": buyer}, **patience)
            if not sinks:
                self.cluster.do("/", "sell", {"boat": boat, "to": f"/player:{buyer}"}, **patience)
                self.buyers.add(buyer)
            self.cluster.do("/", "expel", {"player": seller}, **patience)
            new = {"boat": boat, "player": f"/player:{buyer}"}
            while sinks and outcome(self.cluster.call("/", "launch", new, **patience)) == "name_taken":
                time.sleep(0.05)
            self.owners[boat] = buyer

    def order(self, language, client):
        orders = []
        for n in self.turns(0.05):
            orders.append(order := f"{language}-{n}")
            args, haste = {"provider": self.provider.address, "order": order}, {"deadline_ms": 500} if n % 2 else {}
            client.do("call", order, to=f"boat:{random.choice(BOATS)}", event="refit", args=args, **haste)
        deadline = time.monotonic() + 60
        self.orders.update({order: client.report(order, deadline - time.monotonic()) for order in orders})

    def sail(self, node):
        for n in self.turns(0.03):
            call = {"to": self.moored, "event": "sail", "args": {"order": f"{node}-{n}"}}
            self.voyages[f"{node}-{n}"] = self.cluster.http(node, "/v1/call", call, timeout=12)[0]

    def keys(self):
        return {order: report["ok"] for order, report in self.orders.items() if told(report) == "ok"}

    def parked(self):
        listing = start_loom(self.cluster, "tasks", "--json", "--limit", "100000").communicate()[0]
        return [task["input"]["order"] for task in json.loads(listing)["tasks"]]

    def faults(self, entries):
        """What the feed's records, and the provider's tries, show to be wrong."""
        counts, keys = collections.Counter((it["what"], it["order"]) for it in entries), self.keys()
        counts.update(("parked", order) for order in self.parked())
        for side in ("sold", "bought"):
            yield from (f"{side} {it} is wrong" for it in self.buyers ^ {who for what, who in counts if what == side})
        yield from (f"{what} {order} {count} times" for (what, order), count in counts.items() if count > 1)
        for order, report in self.orders.items():
            is_right = counts["ordered", order] == counts["paid", order] + counts["parked", order] == (order in keys)
            if not is_right or told(report) not in ("ok", "given_up", "no_such_context"):
                yield f"{order} got {report}, was ordered {counts['ordered', order]}, paid {counts['paid', order]}"
        yield from (f"{it} is of no confirmed order" for it in self.provider.tries if keys.get(it.order) != it.key)
        paid = (it for it in entries if it["what"] == "paid")
        yield from (f"{it} has another's receipt" for it in paid if it["receipt"] != keys.get(it["order"]))
        for order, status in self.voyages.items():
            if status not in (0, 409) and counts["sailed", order] != (status == 200):
                yield f"the voyage {order} got {status}, and has {counts['sailed', order]} records"
        if outcome(self.cluster.call(self.moored, "look")) != sum(what == "sailed" for what, _ in counts):
            yield "the voyages and their records differ in number"


def answer(attempt):
    time.sleep(random.choices([0, 0.3, 4], [80, 19, 1])[0])
    return random.choices([f"paid {attempt.key}", "failed", "after 1", "never again"], [40, 5, 5, 1])[0]


@check
@marks.slow
def link_soak(control):
    """Three clients start tasks by name at boats that keep changing owner, half of them with deadlines, and each reads
    the feed. Calls without ids come over HTTP. Nodes are killed, paused and cut off, and contexts move. Each confirmed
    order must be paid once under its key or be parked, and no other be tried (P95, P96, P123). No call that was told to
    retry may have been applied (P132). Each consumer must get just the feed's records (P154). The control has no
    faults."""
    seed, draw = new_draw()
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(harbour(5, 2, CuttableCluster))
        play = Play(cluster, stack.enter_context(Provider(answer)))
        clients = {it: stack.enter_context(Client(it, cluster)) for it in languages()}
        for language, client in clients.items():
            client.do("feed", "feed", name="log", consumer=language)
        pool = stack.enter_context(ThreadPoolExecutor(32))
        stack.callback(play.end.set)
        load = [pool.submit(play.trade, boat) for boat in BOATS] + [pool.submit(play.sail, it) for it in cluster.nodes]
        load += [pool.submit(play.order, *it) for it in clients.items()]
        upsets, deadline = 0, time.monotonic() + SOAK_S
        while time.monotonic() < deadline:
            time.sleep(draw.uniform(0.5, 2))
            if not control:
                upsets += 1
                upset(cluster, draw, play.contexts())
        play.end.set()
        for part in load:
            part.result()

        def records():
            return [json.loads(line) for line in start_loom(cluster, "feed", "log").communicate()[0].splitlines()]

        def ended():
            return len(play.parked()) + sum(it["data"]["what"] == "paid" for it in records())

        poll(lambda: ended() >= len(play.keys()), 60, 1)
        time.sleep(2)
        kept = records()
        faults = list(play.faults([it["data"] for it in kept]))
        for language, client in clients.items():
            got = []
            while batch := client.report("feed", 2):
                got += [it["id"] for it in batch.get("records", [])]
            if got != [it["id"] for it in kept] or len(set(got)) < len(got):
                faults.append(f"{language} got {len(got)} records with {len(set(got))} ids")
    orders, voyages = collections.Counter(map(told, play.orders.values())), collections.Counter(play.voyages.values())
    figure = f"seed {seed}: {upsets} faults, orders {dict(orders)}, HTTP {dict(voyages)}, {len(kept)} records"
    return not faults, f"{figure}, {len(faults)} wrong {faults[:4]}"
