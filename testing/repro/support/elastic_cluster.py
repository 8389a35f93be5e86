"""What the `field_` checks share: a cluster that can grow, shrink and change addresses, and a load that checks
itself."""

import collections
import http.client
import json
import os
import random
import threading
import time

from lab import CommandedCluster, is_ok, now_ms, poll

BUDGETS = ["--memory-mib", "400", "--disk-mib", "1024"]
TOWNS = [f"/town:t{n}" for n in range(8)]


class Towns(CommandedCluster):
    """A node listens at the ports of `settings[node]["slot"]`, which is by default its own number."""

    def __init__(self, size=5, tolerate=2, flags=(), **options):
        super().__init__("town_features", size, tolerate, [*BUDGETS, *flags], **options)
        self.settings = collections.defaultdict(dict)

    def address(self, node):
        return self.host, 23100 + self.settings[node].get("slot", node)

    def peer_address(self, node):
        return f"{self.host}:{self.peer_ports + self.settings[node].get('slot', node)}"

    def live(self):
        return [node for node, process in list(self.processes.items()) if process.poll() is None]

    def call(self, *arguments, **options):
        self.nodes, everyone = self.live() or self.nodes, self.nodes
        try:
            return self._call(*arguments, **options)
        finally:
            self.nodes = everyone

    def _call(self, to, event, args=None, token=None, limit=30, **id_fields):
        call = {
            "client": os.urandom(8).hex(),
            "seq": 1,
            "at": now_ms(),
            **id_fields,
            "to": to,
            "event": event,
            "args": args or {},
        }
        deadline = time.monotonic() + limit
        while time.monotonic() < deadline:
            code, reply = self.http(random.choice(self.live() or [0]), "/v1/call", call, token or self.server)
            if code not in (0, 429, 503):
                return reply
            time.sleep(0.05)
        return None

    def open_towns(self):
        for town in TOWNS:
            self.do("/", "open", {"town": town.partition(":")[2]})

    def loom(self, *arguments, **options):
        return self.command(*map(str, arguments), **{"nodes": self.live(), **options})

    def heals(self, limit=60):
        """Whether every running node says within `limit` seconds that the cluster tolerates all that it was founded
        for."""

        def is_whole(node):
            status = self.status(node)
            return status.get("ready") and status["tolerates"] == self.tolerate

        return bool(poll(lambda: (live := self.live()) and all(map(is_whole, live)), limit, 0.2))

    def feed(self, consumer="nobody"):
        """All records that the consumer has not acknowledged."""
        records, place = [], {"consumer": consumer}
        for _ in range(100_000):
            batch = self.do("/loom.feed:deeds", "loom.feed.read", place)
            records += batch["records"]
            place["cursor"] = batch["cursor"]
            if not batch["behind"]:
                break
        return records


class Load:
    """Each worker raises tallies of its own, alone or in a payment between two towns, and repeats each call until it
    has an outcome.

    So every result must be one more than the last, the gold must add up, and the feed must have each deed once.
    """

    def __init__(self, cluster, workers=8, pause=0.005, note_bytes=0):
        self.cluster, self.pause, self.note_bytes = cluster, pause, note_bytes
        self.tallies, self.gold, self.faults, self.longest = collections.Counter(), [], [], 0.0
        self.is_over, self.gives_up = False, False
        self.threads = [threading.Thread(target=self._work, args=(f"w{n}",), daemon=True) for n in range(workers)]

    def __enter__(self):
        self.cluster.open_towns()
        for thread in self.threads:
            thread.start()
        time.sleep(1)
        return self

    def __exit__(self, *_):
        self.is_over = self.gives_up = True

    def _work(self, who):
        client, connection, cluster = os.urandom(8).hex(), None, self.cluster
        headers = {"Authorization": f"Bearer {cluster.server}"}
        for seq in range(1, 1_000_000):
            if self.is_over:
                return
            town, other = random.sample(TOWNS, 2)
            call = {"client": client, "seq": seq, "ack": seq - 1, "at": now_ms()}
            if is_payment := seq % 3 == 0:
                call |= {"to": "/", "event": "pay", "args": {"from": town, "to": other, "who": who}}
            else:
                call |= {
                    "to": town,
                    "event": "bump",
                    "args": {"who": who, "note": os.urandom(self.note_bytes // 2).hex()},
                }
            began, reply = time.monotonic(), None
            while reply is None:
                if self.gives_up:
                    return
                try:
                    address = cluster.address(random.choice(cluster.live() or [0]))
                    connection = connection or http.client.HTTPSConnection(*address, context=cluster.tls, timeout=2)
                    connection.request("POST", "/v1/call", json.dumps(call), headers)
                    response = connection.getresponse()
                    body = response.read()
                    reply = None if response.status in (429, 503) else json.loads(body)
                except (OSError, http.client.HTTPException):
                    pass
                if reply is None or seq % 200 == 0:
                    if connection:
                        connection.close()
                    connection = None
                    time.sleep(0.03)
                self.longest = max(self.longest, time.monotonic() - began)
            self.tallies[town, who] += 1
            if is_payment:
                self.gold.append((town, other))
            if not is_ok(reply) or reply["ok"] != self.tallies[town, who]:
                return self.faults.append(f"{who} expected {self.tallies[town, who]} at {town}, and got {reply}")
            time.sleep(self.pause)

    def verdict(self, most_wait=10, patience=20):
        """Ends the load, and compares the state and the feed with the replies."""
        self.is_over, deadline = True, time.monotonic() + patience
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
        if any(thread.is_alive() for thread in self.threads):
            return False, f"calls have no outcome after {self.longest:.0f} s"
        for town in TOWNS:
            reply = self.cluster.call(town, "books")
            gold = sum((to == town) - (payer == town) for payer, to in self.gold)
            tallies = {who: n for (at, who), n in self.tallies.items() if at == town}
            if not is_ok(reply) or (dict(reply["ok"][0]), reply["ok"][1]) != (tallies, gold):
                self.faults.append(f"{town} has {reply}, and not {tallies} and {gold}")
        wanted = collections.Counter(
            (town, who, n) for (town, who), count in self.tallies.items() for n in range(1, count + 1)
        )

        def deeds():
            return collections.Counter(
                (it["context"], it["data"]["who"], it["data"]["n"]) for it in self.cluster.feed()
            )

        if not self.faults and not poll(lambda: deeds() == wanted, 10, 0.5):
            found = deeds()
            self.faults.append(
                f"the feed lacks {(wanted - found).total()} records, and has {(found - wanted).total()} too many"
            )
        figure = f"{wanted.total()} events, longest wait {self.longest:.1f} s"
        return not self.faults and self.longest < most_wait, "; ".join([figure, *self.faults[:3]])


def whole(cluster, load, *others, **options):
    """The load's verdict, and that the cluster heals. Each of `others` is a complaint, or nothing."""
    healed = cluster.heals()
    holds, figure = load.verdict(**options)
    complaints = [it for it in others if it]
    if not healed:
        statuses = {node: cluster.status(node) for node in cluster.live()}
        complaints.append(
            "not healed: " + str({node: (it.get("tolerates"), it.get("advice")) for node, it in statuses.items()})[:900]
        )
    ended = [f"n{node} ended: {cluster.log(node)[-300:]}" for node in cluster.processes if not cluster.is_running(node)]
    return holds and not complaints and not ended, "; ".join([figure, *complaints, *ended])
