"""Accounts with unique names travel, are deleted and write to each other, amid moves, kills and pauses.

A model runs the calls in stamp order, and must give every reply. Each letter must end once, in its order, and where it
was meant to. In the end the directory must have each account's path and no other. The control has no moves and no
faults."""

# Each closure is called within the turn of the loop that made it.
# ruff: noqa: B023

import collections
import multiprocessing
import pickle
import random
import signal
import threading
import time

import marks
from lab import Cluster, Socket, check, end_with_parent, now_ms, outcome, poll, require
from seeds import seed_of_run

TOPS = ["a", "b", "c"]
LASTING, PASSING = ["l1", "l2", "l3"], ["p1", "p2", "p3"]
MIX = {
    "found": 2,
    "sign_up": 4,
    "summon": 6,
    "travel": 6,
    "march": 4,
    "quit": 1,
    "disband": 0.5,
    "seek": 4,
    "hail": 2,
    "dictate": 12,
    "send_all": 6,
}


def any_band(dice):
    return f"/band:{dice.choice(TOPS)}" + "".join(
        f"/band:{dice.choice('xy')}" for _ in range(dice.choice([0, 0, 1, 1, 2]))
    )


def any_call(dice, mix):
    event, name, at = dice.choices(list(mix), mix.values())[0], dice.choice(LASTING + PASSING), any_band(dice)
    numbers = [dice.randrange(10**15) for _ in range(dice.choice([1, 1, 2, 3, 150 if dice.random() < 0.05 else 1]))]
    if event in ("found", "disband"):
        return at, event, {"name": dice.choice("xy")}
    if event == "send_all":
        return (
            f"{at}/account:{name}",
            event,
            {"name": dice.choice(LASTING + PASSING), "address": None, "numbers": numbers},
        )
    return (
        "/",
        event,
        {
            "sign_up": {"at": at, "name": name, "id": dice.randrange(1, 10**15)},
            "summon": {"at": at, "name": name, "stops": [any_band(dice) for _ in range(dice.choice([0, 0, 0, 1, 2]))]},
            "travel": {"name": name, "from": at, "to": any_band(dice)},
            "march": {"name": dice.choice("xy"), "from": at, "to": any_band(dice)},
            "quit": {"at": at, "name": dice.choice(PASSING)},
            "seek": {"at": at, "name": name},
            "hail": {"at": at, "name": name},
            "dictate": {
                "at": at,
                "from": name,
                "to": dice.choice(LASTING + PASSING),
                "numbers": numbers,
                "by_name": dice.random() < 0.6,
            },
        }[event],
    )


def play(cluster, seed, until, file, mix, clients):
    end_with_parent()
    dice, log, faults, socket = random.Random(seed), [], [], None
    seqs, waiting, due = {f"c{seed}.{n}": 0 for n in range(clients)}, {}, {}
    while (is_on := time.time() < until) or waiting:
        if time.time() > until + 40:
            faults.append(f"no outcome: {str([call for call, _ in waiting.values()])[:600]}")
            break
        try:
            if not socket:
                socket, due = (
                    Socket(cluster, dice.choice(cluster.nodes), cluster.server, "json", timeout=3),
                    dict.fromkeys(waiting, 0),
                )
            for client in seqs.keys() - waiting.keys() if is_on else ():
                seqs[client] += 1
                to, event, args = any_call(dice, mix)
                call = {"op": "call", "client": client, "seq": seqs[client], "at": now_ms(), "ack": seqs[client] - 1}
                waiting[client], due[client] = (call | {"to": to, "event": event, "args": args}, time.time()), 0
            if len(due) == len(waiting):
                time.sleep(max(0, min(due.values()) - time.time()))
            if ready := [client for client, when in due.items() if when <= time.time()]:
                socket.send([waiting[client][0] for client in ready])
                due = {client: when for client, when in due.items() if client not in ready}
            for reply in socket.read():
                client = reply.get("client")
                if reply["op"] != "reply" or client not in waiting or reply["seq"] != seqs[client]:
                    continue
                if reply.get("error", {}).get("retry"):
                    due[client] = time.time() + 0.02
                    continue
                call, sent = waiting.pop(client)
                due.pop(client, None)
                if "error" in reply:
                    faults.append(f"{reply['error']} for {str(call)[:300]} after {time.time() - sent:.1f} s")
                else:
                    log.append(
                        (
                            reply["stamp"],
                            outcome(reply),
                            call["to"],
                            call["event"],
                            call["args"],
                            sent,
                            time.time(),
                            reply.get("rejected"),
                        )
                    )
        except OSError:
            if socket:
                socket.__exit__()
            socket = None
            time.sleep(0.02)
    file.write_bytes(pickle.dumps((log, faults)))


class RefusedError(Exception):
    pass


class Model:
    def __init__(self):
        self.bands, self.accounts = {f"/band:{top}" for top in TOPS}, {}
        self.letters, self.papers, self.deletions, self.holders = {}, {}, {}, collections.defaultdict(list)
        self.arrivals = collections.defaultdict(list)

    def need(self, condition, code="missing"):
        if not condition:
            raise RefusedError(code)

    def address(self, name):
        return f"{self.accounts[name][0]}/account:{name}" if name in self.accounts else None

    def delete(self, names, papers, entry):
        ids = [self.accounts.pop(name)[1] for name in names]
        if not isinstance(papers, list) or sorted(ids) != sorted(it["id"] for it in papers):
            return f"the papers of {ids}"
        self.papers.update({it["id"]: it for it in papers})
        self.deletions.update(dict.fromkeys(ids, entry))

    def send(self, sender, name, address, numbers, entry):
        receiver = self.accounts.get(name, (None, None))[1]
        for number in numbers:
            self.letters[number] = dict(
                nth=len(self.letters), sender=sender, name=name, address=address, receiver=receiver, entry=entry
            )

    def run(self, entry):
        _, got, to, event, a, *_ = entry
        bands, accounts, need = self.bands, self.accounts, self.need
        if event == "found":
            need(to in bands, "no_such_context")
            is_new = f"{to}/band:{a['name']}" not in bands
            bands.add(f"{to}/band:{a['name']}")
            return is_new
        if event == "disband":
            need(to in bands, "no_such_context")
            need((gone := f"{to}/band:{a['name']}") in bands)
            self.bands = {it for it in bands if not f"{it}/".startswith(f"{gone}/")}
            return self.delete([name for name, (at, _) in accounts.items() if at not in self.bands], got, entry) or got
        if event == "send_all":
            need(self.address(name := to.rpartition(":")[2]) == to, "no_such_context")
            self.send(accounts[name][1], a["name"], None, a["numbers"], entry)
            return accounts[name][1]
        if event == "sign_up":
            need(a["at"] in bands)
            need(a["name"] not in accounts, "taken")
            accounts[a["name"]] = a["at"], a["id"]
            self.holders[a["name"]].append(a["id"])
        elif event in ("summon", "travel"):
            stops = a["stops"] + [a["at"]] if event == "summon" else [a["to"]]
            need(a["name"] in accounts and a.get("from") in (None, accounts[a["name"]][0]) and bands.issuperset(stops))
            accounts[a["name"]] = stops[-1], accounts[a["name"]][1]
        elif event == "march":
            old, new = (f"{a[end]}/band:{a['name']}" for end in ("from", "to"))
            need(old in bands and a["to"] in bands and not f"{a['to']}/".startswith(f"{old}/"))
            need(new == old or new not in bands, "taken")

            def moved(it):
                return new + it[len(old) :] if f"{it}/".startswith(f"{old}/") else it

            self.bands, self.accounts = (
                set(map(moved, bands)),
                {name: (moved(at), id_) for name, (at, id_) in accounts.items()},
            )
        elif event == "quit":
            need(a["name"] in accounts)
            return self.delete([a["name"]], [got] if isinstance(got, dict) else None, entry) or got
        elif event == "seek":
            return self.address(a["name"])
        elif event == "hail":
            return accounts.get(a["name"], (None, None))[1]
        elif event == "dictate":
            need(a["from"] in accounts and a["to"] in accounts)
            self.send(
                accounts[a["from"]][1], a["to"], None if a["by_name"] else self.address(a["to"]), a["numbers"], entry
            )
            return [accounts[a["from"]][1], accounts[a["to"]][1]]
        return {}


def replay(log):
    model = Model()
    for entry in sorted(log, key=lambda entry: entry[0]):
        try:
            due = model.run(entry)
        except RefusedError as refusal:
            due = str(refusal)
        if due != entry[1]:
            return model, f"{str(entry)[:900]} is not the model's {str(due)[:200]}, with {model.accounts}"
    return model, None


def judge_letters(model, dead, counts):
    ends, faults = collections.defaultdict(list), []
    for id_, papers in model.papers.items():
        [ends[number].append(("got", id_, place)) for place, number in enumerate(papers["got"])]
        [ends[number].append((code, id_, place)) for place, (number, code) in enumerate(papers["returned"])]
    [ends[it["args"]["number"]].append(("dead " + it["code"], None, 0)) for it in dead]
    rung = collections.Counter((id_, number) for id_, papers in model.papers.items() for number in papers["rung"])
    faults += [f"{number} was never sent" for number in ends.keys() - model.letters.keys()]
    last = {}
    for number, letter in model.letters.items():
        sender, receiver, holders = letter["sender"], letter["receiver"], model.holders[letter["name"]]

        def blame(why):
            return faults.append(f"{why}: {number} {ends[number]} {str(letter)[:700]}")

        if number % 10 == 1 and rung.pop((sender, number), 0) not in ((0, 1) if sender in model.deletions else (1,)):
            blame("its timer did not ring once")
        if len(ends[number]) != 1:
            blame("it did not end once")
            continue
        (how, at, place), deletion = ends[number][0], model.deletions.get(receiver)
        counts[how] += 1
        if how.startswith("dead") and sender not in model.deletions or how not in ("got",) and at not in (None, sender):
            blame("its sender was not told")
        if how.endswith("no_such_context") and receiver and not deletion:
            blame("its receiver exists")
        if how == "got" and at != receiver:
            is_later = at in holders and (not receiver or holders.index(at) > holders.index(receiver))
            if (
                letter["address"]
                and (not is_later or deletion[5] > letter["entry"][6] + 0.01)
                or receiver
                and not is_later
            ):
                blame(f"another got it, after {deletion and deletion[:1] + deletion[2:]}")
        rank = (holders.index(at), place) if how == "got" and at in holders else (0, place)
        key = sender, letter["address"] or letter["name"], how == "got"
        if not how.startswith("dead") and last.get(key, (-1,)) > rank:
            blame("it overtook an earlier one")
        if not how.startswith("dead"):
            last[key] = rank
    return faults + [f"the timer {it} was never set" for it in rung]


def dead_letters(cluster):
    letters, after = [], ""
    while True:
        code, page = cluster.http(0, f"/v1/dead-letters?limit=1000{after}")
        require(code == 200 and not page["missing_shards"], f"the dead letters are not listed: {page}")
        letters += page["dead_letters"]
        if not page["next"]:
            return letters
        after = f"&after={page['next']}"


def storm(seconds, seed, faults=("moves", "kills", "pauses"), flags=(), cores=1, size=3, mix=MIX, clients=6):
    dice, counts = random.Random(seed), collections.Counter()
    cluster = Cluster("travelling_names", size, tolerate=(size - 1) // 2, flags=flags)
    for settings in cluster.settings.values():
        settings["cores"] = cores
    with cluster:
        for name in TOPS:
            cluster.do("/", "found", {"name": name})
        until, forking = time.time() + seconds, multiprocessing.get_context("fork")
        files = [cluster.folder / f"log{number}" for number in range(2)]
        players = [
            forking.Process(target=play, args=(cluster, dice.randrange(10**6), until, file, mix, clients))
            for file in files
        ]
        [process.start() for process in players]

        def move(dice):
            while time.time() < until:
                context = any_band(dice) + dice.choice(["", "", f"/account:{dice.choice(LASTING + PASSING)}"])
                order = {
                    "context": dice.choice(buckets) if dice.random() < 0.2 else context,
                    "node": f"n{dice.choice(cluster.nodes)}",
                }
                counts["moves"] += cluster.http(dice.choice(cluster.nodes), "/v1/move", order, timeout=3)[0] == 200
                time.sleep(dice.random() * dice.choice([0.1, 0.1, 1]))

        time.sleep(1)
        tree = cluster.http(0, "/v1/tree?context=/")[1]
        buckets = [word for word in str(tree).split("'") if word.startswith("/loom.")] or ["/band:a"]
        counts["buckets"] = len(buckets)
        mover, ended = threading.Thread(target=move, args=(random.Random(dice.random()),)), []
        if "moves" in faults:
            mover.start()
        while time.time() < until and not ended:
            time.sleep(dice.uniform(1, 4))
            ended = [node for node in cluster.nodes if not cluster.is_running(node)]
            if (kinds := [kind for kind in faults if kind != "moves"]) and not ended:
                node, kind = dice.choice(cluster.nodes), dice.choice(kinds)
                counts[kind] += 1
                cluster.stop(node, signal.SIGKILL) if kind == "kills" else cluster.processes[node].send_signal(
                    signal.SIGSTOP
                )
                time.sleep(dice.uniform(0, 1.5))
                cluster.start(node) if kind == "kills" else cluster.processes[node].send_signal(signal.SIGCONT)
                cluster.await_health()
        [each.join() for each in [*players, *[mover] * ("moves" in faults)]]
        logs, found = (
            sum(lists, []) for lists in zip(*(pickle.loads(file.read_bytes()) for file in files), strict=False)
        )
        model, wrong = replay(logs)
        found = [f"n{node} ended" for node in ended] + found[:3] + [wrong] * bool(wrong)

        def what_is_wrong():
            model.papers.update({it["id"]: it for top in TOPS for it in cluster.do(f"/band:{top}", "papers")})
            ends.clear()
            wrong = judge_letters(model, dead_letters(cluster), ends)
            for name in LASTING + PASSING:
                paths = cluster.do("/", "loom.find", {"kind": "account", "name": name})["paths"]
                wrong += [f"{name} is listed at {paths}"] * (paths != list(filter(None, [model.address(name)])))
            return wrong

        ends = collections.Counter()
        if not found and not poll(lambda: not what_is_wrong(), 8, 1):
            wrong = what_is_wrong()
            found += [f"{collections.Counter(it.partition(':')[0][:20] for it in wrong)}", *wrong[:4]]
        lines = [line for node in cluster.nodes for line in cluster.log(node).splitlines()]
        found += [line for line in lines if "panicked at" in line or "ERROR" in line][:3]
    longest = max(entry[6] - entry[5] for entry in logs)
    figure = (
        f"{len(logs)} calls, {len(model.deletions)} deletions, letters "
        f"{dict(ends)}, {dict(counts)}, longest wait {longest:.1f} s"
    )
    return not found, "\n".join([figure, *found])


@check
@marks.slow
def model_of_names(control):
    return storm(30, seed_of_run(), () if control else ("moves", "kills", "pauses"))
