"""Long addresses, guards, tagged arguments, and crowds at one range. No node is made to fail."""

import collections
import heapq
import itertools
import multiprocessing
import os
import random
import time

import marks
from lab import Cluster, Socket, check, end_with_parent, now_ms, outcome

FLAGS = ["--disk-mib", "700", "--memory-mib", "900", "--no-balancing"]


def long_address(event, levels):
    with Cluster("types_market", flags=FLAGS) as cluster:
        before = {node: cluster.log(node) for node in cluster.nodes}
        reply = cluster.call("/", event, {"dir": "/dir:a" * levels}, token=cluster.token("ada"), limit=8)
        time.sleep(1)
        ended = [node for node in cluster.nodes if not cluster.is_running(node)]
        overflowed = [node for node in cluster.nodes if "overflow" in cluster.log(node)[len(before[node]) :]]
    return (
        not ended and not overflowed,
        f"the call got {outcome(reply)}; nodes {overflowed} overflowed their stacks, and {ended} ended",
    )


@check
def types_deep_address(control):
    """A player's argument is an address of 1 MB, of a kind that owns itself. The control's has 600 bytes."""
    return long_address("has_dir", 100 if control else 170_000)


@check
def types_deep_home(control):
    return long_address("visit_dir", 100 if control else 170_000)


@check
def types_guard_tells(control):
    """A stranger calls a hero's guarded event. The control's event has an `allow` rule instead."""
    with Cluster("types_market", size=1, tolerate=0, flags=FLAGS) as cluster:
        cluster.do("/", "open", {"market": "a", "heroes": 2})
        cluster.do("/", "open", {"market": "hideout", "heroes": 0})
        cluster.do("/", "travel", {"hero": "1", "from": "/market:a", "to": "/market:hideout"})
        event, stranger = "ruled" if control else "guarded", cluster.token("mallory")
        replies = [cluster.call(f"/market:a/hero:{name}", event, token=stranger) for name in ("0", "1", "2")]
    told = [(outcome(reply), reply.get("rejected", {}).get("moved_to")) for reply in replies]
    return len(
        set(told)
    ) == 1, f"for a hero who is there, one who has left and one who never was, the stranger got {told}"


@check
def types_tagged_keys(control):
    """A JSON client sends back a result whose tagged enum holds a map with integer keys. The control's enum has a
    `content`."""
    with Cluster("types_market", size=1, tolerate=0, flags=FLAGS) as cluster:
        order = cluster.do("/", "sample_order")
        if control:
            order = {"type": "Buy", "of": {"items": order["items"]}}
        reply = cluster.call("/", "wrapped_order" if control else "order", {"order": order})
    return outcome(reply) == order, f"{order} got {reply.get('ok') or reply['error']}"


def act(cluster, node, deeds, until, results):
    """Each of the `deeds` is one client's: whether it comes from its hero's shard, and its number."""
    end_with_parent()
    waits, open_calls, name = collections.defaultdict(list), {}, os.urandom(4).hex()
    paused, ticks, is_ticking = [], itertools.count(1), False

    def next_call(client, seq):
        (is_far, deed), hero = deeds[client], random.randrange(400)
        call = {"op": "call", "client": f"{name}-{client}", "seq": seq, "ack": seq - 1, "at": now_ms()}
        far = {"to": "/", "args": {"hero": f"/market:h{hero % 4}/hero:{hero}", "market": "/market:m", "deed": deed}}
        call |= {"event": "act"} | (far if is_far else {"to": "/market:m", "args": {"hero": str(hero), "deed": deed}})
        open_calls[client] = call, time.time()
        return call

    with Socket(cluster, node, cluster.server, "json", timeout=20) as socket:
        socket.send([next_call(client, 1) for client in range(len(deeds))])
        while open_calls and time.time() < until + 15:
            batch = []
            while paused and paused[0][0] < time.time():
                batch.append(open_calls[heapq.heappop(paused)[1]][0])
            # Its answer keeps the loop turning while all other clients pause.
            if not is_ticking:
                time.sleep(0.002)
                batch.append(
                    {
                        "op": "call",
                        "client": name,
                        "seq": next(ticks),
                        "at": now_ms(),
                        "to": "/",
                        "event": "sample_order",
                    }
                )
                is_ticking = True
            if batch:
                socket.send(batch)
            batch = []
            for reply in (it for it in socket.read() if it["op"] == "reply"):
                if reply["client"] == name:
                    is_ticking = False
                    continue
                client = int(reply["client"].split("-")[1])
                call, sent = open_calls[client]
                if "error" in reply:
                    waits[deeds[client], reply["error"]["code"]].append(0)
                    heapq.heappush(paused, (time.time() + reply["error"].get("after_ms", 50) / 1000, client))
                    continue
                waits[deeds[client], "ok" if "ok" in reply else reply["rejected"]["message"]].append(time.time() - sent)
                del open_calls[client]
                if time.time() < until:
                    batch.append(next_call(client, call["seq"] + 1))
            if batch:
                socket.send(batch)
    for client, (_, sent) in open_calls.items():
        waits[deeds[client], "open"].append(time.time() - sent)
    results.put(dict(waits))


def crowd(cluster, mix, seconds=12):
    forking = multiprocessing.get_context("fork")
    deeds, results, until = (
        [deed for deed, count in mix.items() for _ in range(count)],
        forking.Queue(),
        time.time() + seconds,
    )
    players = [forking.Process(target=act, args=(cluster, node, deeds[node::4], until, results)) for node in range(4)]
    [player.start() for player in players]
    waits = collections.defaultdict(list)
    for _ in players:
        for key, times in results.get(timeout=seconds + 40).items():
            waits[key] += times
    return waits


@check
@marks.slow
def types_crowds(control):
    """Crowds on other shards take the cheapest offer, and write and read ranks. No call may wait for 10 s. The
    control's share one value."""
    mixes = [{(True, 1): 64}, {(True, 1): 64, (False, 2): 8, (True, 2): 32}, {(True, 4): 64}]
    mixes += [{(True, 3): 200, (False, 5): 2, (False, 6): 2, (True, 6): 2, (False, 7): 2, (True, 7): 2, (False, 3): 50}]
    figures, longest = [], 0
    with Cluster("types_market", flags=FLAGS) as cluster:
        for node in range(4):
            cluster.do("/", "open", {"market": f"h{node}", "heroes": 400})
            cluster.pin(f"/market:h{node}", node)
        cluster.do("/", "open", {"market": "m", "heroes": 400})
        cluster.pin("/market:m", 4)
        for hero in range(0, 400, 3):
            cluster.http(0, "/v1/move", {"context": f"/market:m/hero:{hero}", "node": f"n{hero % 4}"})
        cluster.do("/market:m", "stock", {"count": 50_000})
        for mix in [{(True, 0): 64}] if control else mixes:
            waits = crowd(cluster, mix)
            longest = max(longest, *map(max, waits.values()))
            figures.append(
                ", ".join(f"{key}: {len(times)} calls, {max(times):.2f} s" for key, times in sorted(waits.items()))
            )
    return longest < 10, " | ".join(figures)
