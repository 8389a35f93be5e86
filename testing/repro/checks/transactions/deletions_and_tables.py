"""`delete_self_if` and namesakes, and shared tables that are published often. No node fails in any of these."""

import os
import threading
import time

import marks
from lab import Cluster, Socket, check, is_ok, now_ms, outcome, poll, require

FLAGS = ["--disk-mib", "700", "--memory-mib", "900"]
ROUNDS = 20
MEGABYTES = int(os.environ.get("TYPES_TABLE_MB", 10))


def in_flight(socket, calls):
    """Sends one client's calls together, and gives their replies."""
    client, replies = os.urandom(8).hex(), {}
    head = {"op": "call", "client": client, "at": now_ms()}
    socket.send(
        [head | {"seq": seq, "to": to, "event": event, "args": args} for seq, (to, event, args) in enumerate(calls, 1)]
    )
    while len(replies) < len(calls):
        replies |= {reply["seq"]: reply for reply in socket.read() if reply["op"] == "reply"}
    require(all(map(is_ok, replies.values())), f"a call failed: {replies}")


def namesakes(replace):
    """The last player leaves a match, and `replace(name)` is the call that puts a new match at its path. Nobody leaves
    the new one."""
    with Cluster("types_world", flags=FLAGS) as cluster:
        for hall in ("a", "b"):
            cluster.do("/", "open", {"hall": hall})
        with Socket(cluster, 0, cluster.server, "json") as socket:
            for number in range(ROUNDS):
                name = f"m{number}"
                cluster.do("/hall:a", "begin", {"name": name, "stake": 1})
                cluster.do(f"/hall:a/match:{name}", "enter", {"player": "ada"})
                in_flight(socket, replace(name))
        time.sleep(2)
        found = [outcome(cluster.call(f"/hall:a/match:m{number}", "stake")) for number in range(ROUNDS)]
    lost = ROUNDS - found.count(500)
    return lost == 0, f"{lost} of {ROUNDS} new matches, which never asked for it, were deleted: {set(found)}"


def leave(name, control):
    return [] if control else [(f"/hall:a/match:{name}", "leave", {"player": "ada"})]


@check
def types_retire_new(control):
    """The control's old match does not ask to be deleted."""
    return namesakes(lambda name: [*leave(name, control), ("/hall:a", "begin", {"name": name, "stake": 500})])


@check
def types_retire_moved(control):
    """The old match changes owner. The control's does not ask to be deleted."""
    archive = {"from": "/hall:a", "to": "/hall:b", "stake": 500}
    return namesakes(lambda name: [*leave(name, control), ("/", "archive", archive | {"name": name})])


def open_tables(cluster, megabytes):
    """Each founder gets a hall. The root publishes so many MB of monsters, and a price."""
    for node in cluster.founders:
        cluster.do("/", "open", {"hall": f"h{node}"})
        cluster.pin(f"/hall:h{node}", node)
    for start in range(0, megabytes * 1000, 100):
        cluster.do("/", "stage_monsters", {"from": start, "count": 100})
    cluster.do("/", "publish_monsters")
    cluster.do("/", "set_price", {"coins": 1})
    require(
        poll(lambda: all(cluster.do(f"/hall:h{node}", "price") == 1 for node in cluster.founders), 60),
        "no price is seen",
    )


class Ticker(threading.Thread):
    """Publishes the table of one price, once in each period."""

    def __init__(self, cluster, period):
        super().__init__(daemon=True)
        self.cluster, self.period, self.published, self.is_over = cluster, period, {}, threading.Event()
        self.start()

    def run(self):
        while not self.is_over.is_set():
            began, coins = time.monotonic(), len(self.published) + 2
            self.cluster.do("/", "set_price", {"coins": coins})
            self.published[coins] = time.monotonic()
            self.is_over.wait(max(0, began + self.period - time.monotonic()))

    def stop(self):
        self.is_over.set()
        self.join()


@check
@marks.timed
def types_tables_stale(control):
    """A table of one row is published each second, and the monsters stay as they are. The control has no monsters."""
    with Cluster("types_world", flags=FLAGS) as cluster:
        open_tables(cluster, 0 if control else MEGABYTES)
        ticker, until, longest, seen = Ticker(cluster, 1), time.monotonic() + 20, 0, set()
        while (asked := time.monotonic()) < until:
            seen.add(price := max(cluster.do(f"/hall:h{node}", "price", node=node) for node in cluster.nodes))
            longest = max(longest, asked - ticker.published.get(price + 1, asked))
            time.sleep(0.05)
        ticker.stop()
    return (
        longest < 8,
        (
            f"of {len(ticker.published)} prices in 20 s, {len(seen) - 1} were seen anywhere, and one waited "
            f"{longest:.1f} s"
        ),
    )


def give_hall_to_new_node(cluster):
    cluster.nodes, cluster.settings[5] = range(6), {}
    cluster.start(5)
    require(
        poll(lambda: any(it["preferred_leader"] == "n5" for it in cluster.status(0).get("shards", [])), 30),
        "n5 has no shard",
    )
    cluster.await_health()
    cluster.pin("/hall:h1", 5)


@check
def types_tables_move(control):
    """Nothing more is published. A sixth node joins, and is given a hall. The control has no monsters."""
    with Cluster("types_world", flags=FLAGS) as cluster:
        open_tables(cluster, 0 if control else 3 * MEGABYTES)
        give_hall_to_new_node(cluster)
        began = time.monotonic()
        reply = cluster.call("/hall:h1", "price", limit=60)
        waited = time.monotonic() - began
    return waited < 1, f"after the move had ended, the hall's read got {outcome(reply)} after {waited:.1f} s"


@check
def types_tables_join(control):
    """The same, and a sixth node joins and is given a hall. The control publishes the price only once."""
    with Cluster("types_world", flags=FLAGS) as cluster:
        open_tables(cluster, MEGABYTES)
        ticker = Ticker(cluster, 1000 if control else 1)
        give_hall_to_new_node(cluster)
        began = time.monotonic()
        reply = cluster.call("/hall:h1", "price", limit=25)
        waited = time.monotonic() - began
        ticker.stop()
        began = time.monotonic()
        later = outcome(cluster.call("/hall:h1", "price"))
        figure = f"the moved hall's read got {outcome(reply)} after {waited:.1f} s"
        figure += f"; once the publishing had stopped, it got {later} after {time.monotonic() - began:.1f} s"
    return is_ok(reply) and waited < 20, figure
