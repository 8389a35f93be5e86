"""Shared tables and unique names on idle shards, through long outages. With `apps/idle_heroes.rs`.

The other soaks keep every shard busy or push facts, and both carry clocks and revisions to and fro.
"""

import collections
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lab
import marks
from lab import check, poll, require
from seeds import seed_of_run

WINDOW_S = 4
FLAGS = ["--disk-mib", "512", "--memory-mib", "512", "--no-balancing", "--retry-window", str(WINDOW_S)]
NODES = 4
HEROES = ["ada", "bob", "cy"]
# Two contexts may change to a revision half a second apart. The rest allows for a crowded machine.
APART_S = 2


class Record:
    """Room n is on node n, whose shard has no other replica."""

    def __init__(self, cluster, draws):
        self.cluster, self.draws, self.wrong = cluster, draws, []
        self.root, self.up = cluster.where("/"), set(cluster.nodes)
        self.published, self.first_read, self.rooms = {}, {}, {}
        self.paid, self.counts = collections.Counter(), collections.Counter()

    def call(self, to, event, /, **args):
        reply = self.cluster.call(to, event, args, node=self.draws.choice(sorted(self.up)), timeout=3)
        require(lab.is_ok(reply), f"`{event}` {args} at {to}: {reply}")
        self.counts[event] += 1
        return reply

    def demand(self, holds, why):
        if not holds:
            self.wrong.append(why)

    def publish(self):
        price = len(self.published) + 1
        self.published[price] = self.call("/", "publish", price=price)["stamp"]

    def read(self, room):
        sent = time.monotonic()
        reply = self.call(f"/room:{room}", "price")
        price, stamp = reply["ok"], reply["stamp"]
        self.demand(stamp > self.published[price], f"price {price} was read at {stamp}, before its publishing")
        later = [other for other, at in list(self.first_read.items()) if other > price and at + APART_S < sent]
        self.demand(not later, f"room {room} charged {price}, long after {later} had taken effect")
        self.first_read.setdefault(price, time.monotonic())

    def judge_address(self, hero, reply):
        address = f"/room:{self.rooms[hero]}/hero:{hero}"
        self.demand(reply["ok"] == address, f"{address} was found at {reply['ok']}")

    def travel(self, hero):
        start = self.rooms[hero]
        told, to = (self.draws.choice(sorted(self.up - {start})) for _ in range(2))
        rooms = {"from": f"/room:{start}", "told": f"/room:{told}", "to": f"/room:{to}"}
        reply = self.call("/", "travel", hero=hero, **rooms)
        self.rooms[hero] = to
        self.judge_address(hero, reply)

    def seek(self, hero):
        self.judge_address(hero, self.call("/", "seek", hero=hero))

    def pay(self, hero):
        self.call(f"/room:{self.draws.choice(sorted(self.up))}", "pay", hero=hero)
        self.paid[hero] += 1

    def play(self):
        """A few events, of those that need no node that is away."""
        for _ in range(self.draws.randint(1, 5)):
            hero, room = self.draws.choice(HEROES), self.draws.choice(sorted(self.up))
            acts = [(self.read, room)] * 2 + [(self.pay, hero)]
            if self.root in self.up:
                acts += [(self.publish,)]
            if len(self.up) == NODES:
                acts += [(self.travel, hero), (self.seek, hero)]
            act, *arguments = self.draws.choice(acts)
            act(*arguments)

    def outage(self, sort):
        cluster, node = self.cluster, self.draws.randrange(NODES)
        self.counts[getattr(sort, "name", sort)] += 1
        self.up.remove(node)
        cluster.processes[node].send_signal(signal.SIGSTOP) if sort == "pause" else cluster.stop(node, sort)
        if node != self.root:
            self.publish()
        for _ in range(self.draws.choice([1, 7, 10])):
            self.play()
            time.sleep(1)
        with ThreadPoolExecutor(4) as pool:
            reads = [pool.submit(self.read, node) for _ in range(4)]
            cluster.processes[node].send_signal(signal.SIGCONT) if sort == "pause" else cluster.start(node)
            for read in reads:
                read.result()
        cluster.await_health()
        self.up.add(node)
        for hero in HEROES:
            self.seek(hero)

    def coins(self):
        return {hero: self.call(f"/room:{room}/hero:{hero}", "coins")["ok"] for hero, room in self.rooms.items()}


@check
@marks.slow
def idle_shards_serve_no_stale_copy(control):
    """P18, P19, P99, P156, N118. Four nodes tolerate no loss, and each in turn is stopped, killed or paused for up to
    10 s. The root publishes prices, and heroes change rooms and are paid by name. No price is read at a stamp before
    its publishing, or long after it was replaced. Each search finds its hero, and each payment arrives. The control has
    no faults."""
    with lab.Cluster("idle_heroes", NODES, 0, FLAGS) as cluster:
        record = Record(cluster, random.Random(seed_of_run()))
        record.publish()
        for node in cluster.nodes:
            record.call("/", "open", room=str(node))
            cluster.pin(f"/room:{node}", node)
            record.read(node)
        for node, hero in enumerate(HEROES):
            record.call("/", "raise", hero=f"/room:{node}/hero:{hero}")
            record.rooms[hero] = node
        end = time.monotonic() + 45
        while time.monotonic() < end:
            time.sleep(record.draws.choice([0, 1, 3]))
            for _ in range(3):
                record.play()
            if not control:
                record.outage(record.draws.choice([signal.SIGTERM, signal.SIGKILL, "pause"]))
        paid = {hero: record.paid[hero] for hero in HEROES}
        record.demand(poll(lambda: record.coins() == paid, 10, 0.5), f"{paid} were paid, and {record.coins()} came")
    return not record.wrong, f"{len(record.wrong)} broken {record.wrong[:3]}; {dict(record.counts)}"
