"""Operators ban and lift a few subjects at once, at nodes that fail. Their record must show one order (P147)."""

import itertools
import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import marks
from lab import Bystander, Cluster, check, now_ms, open_world, poll, require, room

SUBJECTS = ["ada", "eve", "mallory"]
OPERATORS = 6
# Each ban is longer than the last by more than a run takes, so its end tells which request has made it.
STEP_S = 1000
LIFT = 0


@dataclass
class Request:
    subject: str
    sent: float
    answered: float
    # That which a read has found, or a change has named.
    version: int
    # The ban's number, or `LIFT`.
    value: int
    # The status of a change. A read has none.
    code: int | None = None


def read(cluster, node, subject, began_ms):
    sent = time.monotonic()
    code, answer = cluster.http(node, f"/v1/bans?subject={subject}", timeout=2)
    if code != 200:
        return None
    value = (answer["bans"][0]["until"] - began_ms) // (STEP_S * 1000) if answer["bans"] else LIFT
    return Request(subject, sent, time.monotonic(), answer["version"], value)


def operate(cluster, draw, numbers, began_ms, ending):
    record = []
    while not ending.is_set():
        subject = draw.choice(SUBJECTS)
        if not (found := read(cluster, draw.choice(cluster.nodes), subject, began_ms)):
            continue
        value = LIFT if found.value != LIFT and draw.random() < 0.4 else next(numbers)
        path, length = ("/v1/bans", {"seconds": value * STEP_S}) if value else ("/v1/bans/lift", {})
        sent, body = time.monotonic(), {"subject": subject, "version": found.version, **length}
        code, _ = cluster.http(draw.choice(cluster.nodes), path, body, timeout=2)
        record += [found, Request(subject, sent, time.monotonic(), found.version, value, code)]
    return record


def breaches(record):
    """Those in the record of one subject."""
    reads = [each for each in record if each.code is None]
    bans = {each.value: each for each in record if each.code is not None and each.value != LIFT}
    values = {each.version: each.value for each in reads}
    if any(values[each.version] != each.value for each in reads):
        yield "one version has two values"
    floors = [(each.answered, each.version + (each.code == 200)) for each in record if each.code in (None, 200)]
    floor, floors = 0, sorted(floors, reverse=True)
    for each in sorted(reads, key=lambda each: each.sent):
        while floors and floors[-1][0] < each.sent:
            floor = max(floor, floors.pop()[1])
        if each.version < floor:
            yield f"a read is stale: {each}"
    made = [ban for ban in bans.values() if ban.code == 200 or ban.value in values.values()]
    if len({ban.version for ban in made}) < len(made):
        yield "two bans that name one version were both made"
    yield from (f"a refused ban was made: {ban}" for ban in made if ban.code == 409)
    for earlier, later in itertools.pairwise(sorted(values)):
        if values[later] != LIFT and bans[values[later]].version < earlier:
            yield f"a ban has replaced a later version than it names: {bans[values[later]]}"


def root_leader(cluster):
    status = poll(lambda: cluster.status(0), 30)
    return next(int(shard["leader"][1:]) for shard in status["shards"] if shard["id"] == status["root_shard"])


def strike(cluster, draw, fault):
    leader = root_leader(cluster)
    other = draw.choice([node for node in cluster.nodes if node != leader])
    victims = list(cluster.nodes) if fault == "kill_all" else [leader, other]
    for node in victims:
        if fault == "pause":
            cluster.processes[node].send_signal(signal.SIGSTOP)
        else:
            cluster.stop(node, signal.SIGTERM if fault == "term" else signal.SIGKILL)
    time.sleep(draw.choice([0.1, 1, 3]))
    for node in victims:
        if fault == "pause":
            cluster.processes[node].send_signal(signal.SIGCONT)
            continue
        if fault == "wipe":
            shutil.rmtree(cluster.data(node))
        cluster.start(node)
    cluster.await_health()


@check
@marks.needs_root
def record_bans(control):
    """With `RECORD_SEED`, it repeats the draws of an earlier run. In the control nothing fails."""
    seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 20))
    draw, began_ms, ending, numbers = random.Random(seed), now_ms(), threading.Event(), itertools.count(1)
    with Cluster("emberfall") as cluster, ThreadPoolExecutor(OPERATORS) as pool:
        open_world(cluster)
        player = Bystander(cluster, 0, room(0))
        draws = [random.Random(draw.random()) for _ in range(OPERATORS)]
        operators = [pool.submit(operate, cluster, own, numbers, began_ms, ending) for own in draws]
        try:
            for fault in draw.sample(["kill", "term", "pause", "wipe", "kill_all"] * 2, 10):
                time.sleep(1)
                if not control:
                    strike(cluster, draw, fault)
        finally:
            ending.set()
            player.leave()
        record = [each for operator in operators for each in operator.result()]

        def is_enforced(subject):
            record.append(last := poll(lambda: read(cluster, 0, subject, began_ms), 30))
            token = cluster.token(subject, "operator")
            codes = {cluster.http(node, "/v1/status", token=token)[0] for node in cluster.nodes}
            return codes == {200 if last.value == LIFT else 401}

        broken = [f"the nodes differ on {it}" for it in SUBJECTS if not poll(lambda it=it: is_enforced(it), 10)]
    broken += [breach for it in SUBJECTS for breach in breaches([each for each in record if each.subject == it])]
    codes = [each.code for each in record if each.code is not None]
    require(codes.count(200) >= 50 and 409 in codes, "too few changes were made, or none met another")
    counts = f"{codes.count(200)} made and {codes.count(409)} refused of {len(codes)} changes"
    return not broken, f"seed {seed}, {counts}. " + "; ".join(broken[:5])
