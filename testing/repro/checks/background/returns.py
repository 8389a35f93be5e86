"""Rejections that go after senders which keep changing owner. With `apps/record_world.rs`.

Each sender numbers its follow-ups to each receiver. Every one must end once. The receiver must apply them, and their
own sender hear of rejections, in that order. If the sender is gone, a rejection is a dead letter.
In the controls there are no faults, and no restore.
"""

import collections
import json
import random
import signal
import threading
import time

import lab
import marks
from lab import check, poll, require
from support.record_world import FLAGS, Unfounded

OWNERS = [f"/room:o{n}" for n in range(3)]
RECEIVERS = [f"/room:r{n}" for n in range(2)]


def run(cluster, *steps, note=""):
    return cluster.do("/", "run", {"id": note, "program": json.dumps(steps)}, limit=120)


def open_world(cluster):
    for n, room in enumerate(OWNERS + RECEIVERS):
        run(cluster, ["create", "room", room.partition(":")[2], []])
        cluster.pin(room, n % 3)


def wander(cluster, name, is_done):
    """An event's note lists what it sends. Now and then the sender is deleted, and a namesake begins a new life."""
    life, count, owner = 0, 0, random.choice(OWNERS)
    run(cluster, ["at", owner, [["create", "room", name, []]], 0])
    while not is_done.is_set():
        steps, sent = [], []
        for _ in range(random.randint(1, 8)):
            if (luck := random.random()) < 0.6:
                count, to = count + 1, random.choice(RECEIVERS)
                sort = random.choice(["mail", "back", "back"])
                sent.append(f"{name} {life} {to} {sort} {count}")
                steps.append(["at", f"{owner}/room:{name}", [["send", to, sent[-1], [["fail"]] * (sort == "back")]], 0])
            elif luck < 0.99:
                former, owner = owner, random.choice([other for other in OWNERS if other != owner])
                steps.append(["move", former, "room", name, owner, [], 0])
            else:
                steps.append(["at", owner, [["delete", "room", name]], 0])
                life, owner = life + 1, random.choice(OWNERS)
                steps.append(["at", owner, [["create", "room", name, []]], 0])
        run(cluster, *steps, note=json.dumps([name, life, sent]))
        time.sleep(random.random() * 0.4)


def amid_senders(cluster, steps):
    is_done = threading.Event()
    senders = [threading.Thread(target=wander, args=(cluster, f"x{n}", is_done), daemon=True) for n in range(6)]
    for sender in senders:
        sender.start()
    steps()
    require(all(sender.is_alive() for sender in senders), "a sender's call failed")
    is_done.set()
    for sender in senders:
        sender.join()


def notes(cluster):
    records, place = [], {"consumer": "check"}
    while (batch := cluster.do("/loom.feed:notes", "loom.feed.read", place))["records"] or batch["behind"]:
        records += batch["records"]
        place["cursor"] = batch["cursor"]
    return [record["data"] for record in sorted(records, key=lambda record: record["stamp"])]


def dead_letters(cluster):
    letters = poll(lambda: cluster.http(0, "/v1/dead-letters?limit=1000")[1], 30)["dead_letters"]
    return [letter for letter in letters if letter["event"] == "mail"]


def faults_in(cluster):
    sent, lives, last, faults = set(), {}, {}, []
    letters = [letter["args"]["id"] for letter in dead_letters(cluster)]
    ended = collections.Counter(letters)
    for note in notes(cluster):
        if note["sort"] == "call" and note["id"]:
            name, lives[name], more = json.loads(note["id"])
            sent.update(more)
        elif note["sort"] != "call":
            name, life, to, sort, count = note["id"].split()
            ended[note["id"]] += 1
            if note["sort"] != sort or (sort == "back" and int(life) != lives.get(name)):
                faults.append(f"`{note['id']}` ended as {note['sort']} at {note['path']}")
            if int(count) < last.get((name, life, to, sort), 0):
                faults.append(f"`{note['id']}` ended after number {last[name, life, to, sort]}")
            last[name, life, to, sort] = int(count)
    faults += [f"`{it}` of a living sender is dead" for it in letters if lives.get(it.split()[0]) == int(it.split()[1])]
    faults += [f"`{it}` ended {ended[it]} times" for it in sent | set(ended) if ended[it] != (it in sent)]
    return faults, f"{len(sent)} follow-ups, {len(letters)} dead letters, {len(faults)} faults {faults[:5]}"


def verdict(cluster):
    poll(lambda: not faults_in(cluster)[0], 45, 2)
    if letters := dead_letters(cluster):
        ids = [letter["id"] for letter in letters]
        code, output = cluster.command("dead-letters", "retry", *ids, "--to-occupant", limit=60)
        require(code == 0, output)
        time.sleep(3)
        poll(lambda: not faults_in(cluster)[0], 20, 2)
    faults, figure = faults_in(cluster)
    return not faults, figure


def through(fault, control):
    def steps():
        end = time.monotonic() + 45
        while time.monotonic() < end:
            time.sleep(random.random())
            if not control:
                fault(cluster, random.randrange(3))

    with lab.CommandedCluster("record_world", 3, 1, FLAGS) as cluster:
        open_world(cluster)
        amid_senders(cluster, steps)
        panics = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "panicked" in line]
        return (False, panics[0]) if panics else verdict(cluster)


@check
@marks.slow
def forms_returns_through_failovers(control):
    """Nodes are killed and paused."""

    def fault(cluster, node):
        if random.random() < 0.5:
            cluster.stop(node, signal.SIGKILL)
            time.sleep(random.random() * 2)
            cluster.start(node)
        else:
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(random.random() * 2)
            cluster.processes[node].send_signal(signal.SIGCONT)
        cluster.await_health()

    return through(fault, control)


@check
@marks.slow
def forms_returns_through_moves(control):
    """Owners and receivers move between nodes."""
    return through(lambda cluster, node: cluster.pin(random.choice(OWNERS + RECEIVERS), node), control)


@check
@marks.slow
def forms_returns_through_restores(control):
    """Backups are taken amid it all, on slow disks, and each is restored into a new cluster."""

    def slow(cluster, _):
        return cluster.slow_disk("fdatasync", cluster.folder / "slow", 10)

    def back_up():
        for file in files:
            time.sleep(2)
            code, output = cluster.command("backup", file, limit=60)
            require(code == 0, output)

    with lab.CommandedCluster("record_world", 3, 1, FLAGS, slow) as cluster:
        open_world(cluster)
        (cluster.folder / "slow").touch()
        files = [cluster.folder / f"backup{n}" for n in range(4)]
        amid_senders(cluster, back_up)
        verdicts = [verdict(cluster)]
        cluster.stop_all()
        for file in [] if control else files:
            with Unfounded("record_world", 1, 0, FLAGS) as restored:
                code, output = restored.command("restore", file, "--tolerate", "0", limit=60)
                require(code == 0, output)
                verdicts.append(verdict(restored))
    return all(is_right for is_right, _ in verdicts), "; ".join(figure for _, figure in verdicts)
