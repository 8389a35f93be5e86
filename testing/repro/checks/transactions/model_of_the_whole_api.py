"""Random programs that use all of the authoring API within one event, against a model of the documents."""

import itertools
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, Socket, check, now_ms, require
from support.scripted_tree import NAMES, Model, differences, play, read_dump

SECONDS, WORLDS = 20, 6


def caller(cluster, node):
    client, name, seqs = (
        Socket(cluster, node, cluster.server, "json", timeout=60),
        os.urandom(8).hex(),
        itertools.count(1),
    )

    def call(to, event, args):
        seq = next(seqs)
        message = {
            "op": "call",
            "client": name,
            "seq": seq,
            "ack": seq - 1,
            "at": now_ms(),
            "to": to,
            "event": event,
            "args": args,
        }
        while True:
            client.send(message)
            reply = next(it for it in itertools.chain.from_iterable(iter(client.read, None)) if it.get("seq") == seq)
            if not reply.get("error", {}).get("retry"):
                return reply
            time.sleep(0.03)

    return call


def scatter(cluster, call, top, draws):
    """Gives some addresses to other nodes. They stay there when their contexts go."""

    def grow(depth):
        return [
            op for name in NAMES if depth for op in ({"Create": [name, 0]}, {"Call": [name, False, grow(depth - 1)]})
        ]

    require("ok" in call(top, "play", {"ops": grow(2)}), "the tree was not made")
    for names in itertools.chain.from_iterable(itertools.product(NAMES, repeat=depth) for depth in range(3)):
        if draws.random() < 0.6:
            cluster.pin(top + "".join(f"/node:{name}" for name in names), draws.choice(cluster.nodes))
    require("ok" in call(top, "play", {"ops": [{"Delete": name} for name in NAMES]}), "the tree was not deleted")
    time.sleep(0.3)


@check
def model_of_the_whole_api(control):
    """Each event is a random program of fields, held ranges and references, calls whose errors are undone, `at_once`,
    creations, deletions, changes of owner, unique names, follow-ups, timers, tasks and visits. Its reply, and the state
    once all has come to rest, must be the model's. So must the state after all nodes were killed. Half of the worlds
    are spread over three nodes, and in the control none."""
    seed = int(os.environ.get("SOAK_SEED", random.randrange(1 << 30)))
    with Cluster("scripted_tree", size=3, tolerate=1) as cluster:

        def play_world(number):
            model, call, events = Model(f"w{number}", seed + number), caller(cluster, number % 3), 0
            call("/", "found", {"name": f"w{number}", "tag": 0})
            if number % 2 and not control:
                scatter(cluster, call, model.top, random.Random(seed + number))
            deadline = time.monotonic() + SECONDS
            while time.monotonic() < deadline:
                if model.random.random() < 0.25:
                    visited = model.random.choice(model.nodes(""))
                    require("ok" in call(visited, "loom.attend", {}), "a visit was refused")
                    model.s["at"][visited]["visits"] += 1
                wrong, _ = play(model, *model.next_event(), call, lambda: time.sleep(0.002), patience_s=10)
                events += 1
                if wrong:
                    return model, events, f"event {events} of {model.top}: {wrong[:500]}"
            return model, events, None

        with ThreadPoolExecutor(WORLDS) as pool:
            models, counts, wrongs = zip(*pool.map(play_world, range(WORLDS)), strict=False)
        wrongs = [it for it in wrongs if it]
        if not wrongs:
            cluster.stop_all(signal.SIGKILL)
            cluster.start_all()
            cluster.await_health()
            wrongs = [
                it for model in models for it in differences(model.dump(), read_dump(cluster.do(model.top, "dump"))[0])
            ]
    return not wrongs, f"SOAK_SEED={seed}: {sum(counts)} events, {wrongs[0] if wrongs else 'all as in the model'}"
