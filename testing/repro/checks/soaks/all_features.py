"""Every feature at once, under load, with kills, moves and changes of owner, and backups meanwhile. The coins must add up
in the cluster, and in a new one into which each backup is restored. The control has no kills and no moves.
It passes at f884216, and is here to guard the fixes. $SOAK_SECONDS, $SOAK_SEED and $SOAK_FLAGS (for the nodes) vary it."""

import os
import random
import signal
import threading
import time
from pathlib import Path

import marks
from lab import check, is_ok, outcome, poll, require
from seeds import seed_of_run
from support.features_world import World, backup_file

TOWNS = [f"/region:{region}/town:{town}" for region in ("eu", "us", "asia") for town in ("east", "west")]
NAMES = [f"a{number}" for number in range(48)]
COINS = 100_000
SECONDS = float(os.environ.get("SOAK_SECONDS", 30))


def play(cluster, names, places, dice, is_over, troubles, counts):
    while not is_over.is_set():
        name, roll = dice.choice(names), dice.random()
        here, options = places[name], {"node": dice.randrange(5), "limit": 60}
        account = f"{here}/account:{name}"
        if roll < 0.4:
            reply = cluster.call(account, "pay", {"to": dice.choice(NAMES), "count": dice.choice([1, 1, 5, 200])}, **options)
        elif roll < 0.55:
            reply = cluster.call(account, "lend", {"coins": 7, "ms": dice.choice([0, 20, 900, 4000])}, **options)
        elif roll < 0.7:
            reply = cluster.call(account, "buy", {"coins": dice.randrange(1, 1000), "ms": dice.choice([0, 30, 300])}, **options)
        elif roll < 0.9:
            there = dice.choice([town for town in TOWNS if town != here])
            reply = cluster.call("/", "travel", {"name": name, "from": here, "to": there}, **options)
            places[name] = there
        else:
            # A passing account: its name must be free again soon, and never be had twice.
            visitor, town = f"v{name}", dice.choice(TOWNS)
            sign_up = lambda town: cluster.call("/", "sign_up", {"town": town, "name": visitor, "coins": 0}, **options)
            if not poll(lambda: is_ok(sign_up(town)), 40, 0.02):
                troubles.append(f"the name {visitor} was not freed")
            if outcome(sign_up(dice.choice(TOWNS))) != "name_taken":
                troubles.append(f"the name {visitor} was had twice")
            reply = cluster.call(town, "expel", {"name": visitor}, **options)
        counts.append(1)
        if not is_ok(reply):
            troubles.append(f"{account}: {reply}")
            return


def disturb(cluster, places, dice, is_over, kills):
    while not is_over.wait(dice.uniform(0.05, 0.3)):
        if kills and dice.random() < 0.04:
            node = dice.randrange(5)
            cluster.stop(node, dice.choice([signal.SIGKILL, signal.SIGTERM]))
            time.sleep(dice.uniform(0, 1))
            cluster.start(node)
            continue
        name = dice.choice(NAMES)
        town = dice.choice(TOWNS)
        path = dice.choice([town, town.rpartition("/")[0], f"{places[name]}/account:{name}", f"/loom.names:{dice.randrange(256)}"])
        cluster.http(dice.randrange(5), "/v1/move", {"context": path, "node": f"n{dice.randrange(5)}"}, timeout=2)


def judge(cluster):
    """What is wrong once all has come to rest."""

    def faults():
        reports = [report for report in cluster.do("/", "audit", limit=60) if "/account:a" in report["path"]]
        wrong = [fault for report in reports for fault in report["faults"]]
        if (coins := sum(report["coins"] for report in reports)) != COINS * len(NAMES):
            lent, charged = (sum(report[what] for report in reports) for what in ("lent", "charged"))
            wrong.append(f"{coins - COINS * len(NAMES):+} coins, with {lent} lent and {charged} charged")
        wrong += [f"{report['path']} has stopped ticking" for report in reports if report["tick_lag_ms"] > 3000]
        if sorted(report["path"].rpartition(":")[2] for report in reports) != sorted(NAMES):
            wrong.append(f"there are {len(reports)} accounts")
        for report in [] if wrong else reports:
            found = cluster.do("/", "loom.find", {"kind": "account", "name": report["path"].rpartition(":")[2]})
            if found["paths"] != [report["path"]]:
                wrong.append(f"{report['path']} is found at {found['paths']}")
        return wrong

    poll(lambda: not faults(), 30, 0.5)
    wrong = faults() + [f"a dead letter: {letter}" for letter in cluster.listed("dead-letters")]
    wrong += [f"a parked task: {task}" for task in cluster.listed("tasks")]
    present = {report["path"].rpartition(":")[2] for report in cluster.do("/", "audit")}
    for visitor in (f"v{name}" for name in NAMES):
        if cluster.can_sign_up(TOWNS[0], visitor, limit=0) == (visitor in present):
            wrong.append(f"the name {visitor} is wrongly {'free' if visitor in present else 'taken'}")
    return wrong


@check
@marks.slow
@marks.guard
def features_soak(control):
    seed = seed_of_run()
    flags = os.environ.get("SOAK_FLAGS", "").split()
    troubles, counts, files, is_over = [], [], [], threading.Event()
    with backup_file() as file:
        with World(size=5, tolerate=2, flags=flags) as cluster:
            places = {name: TOWNS[number % len(TOWNS)] for number, name in enumerate(NAMES)}
            for name, town in places.items():
                cluster.do(cluster.open_account(town, name, COINS), "start_ticking")
            workers = [(play, cluster, NAMES[n::8], places, random.Random(seed + n), is_over, troubles, counts) for n in range(8)]
            threads = [threading.Thread(target=worker[0], args=worker[1:]) for worker in workers]

            def back_up():
                while not is_over.wait(SECONDS / 5):
                    if cluster.loom("backup", name := Path(f"{file}.{len(files)}"))[0]:
                        files.append(name)

            threads += [threading.Thread(target=back_up), threading.Timer(SECONDS, is_over.set)]
            if not control:
                threads.append(threading.Thread(target=disturb, args=(cluster, places, random.Random(seed), is_over, False)))
            for thread in threads:
                thread.start()
            # A node ends with the thread that started it, so only this one may kill.
            disturb(cluster, places, random.Random(seed + 9), is_over, True) if not control else is_over.wait()
            for thread in threads:
                thread.join()
            troubles += [f"n{node} ended: {cluster.log(node)[-300:]}" for node in cluster.nodes if not cluster.is_running(node)]
            troubles += judge(cluster)
            troubles += [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "panicked" in line]
        require(files, "no backup could be taken")
        for name in files:
            with World(size=3, tolerate=1, flags=flags) as cluster:
                cluster.must("restore", name)
                require(poll(lambda: cluster.loom("tasks", "retry", "--from", "/")[0], 10), "the tasks can't be retried")
                troubles += [f"restored: {fault}" for fault in judge(cluster)]
    return not troubles, f"{len(counts)} steps, {len(files)} backups restored; {len(troubles)} faults {troubles[:4]}"


@check
@marks.slow
@marks.guard
def features_soak_in_place(control):
    """A region is backed up while payments are on their way, within it and to another, and is deleted and restored in its
    own cluster, with kills and moves. Each later backup is of what has been restored. The control has no kills and no moves."""
    seed = seed_of_run()
    dice, troubles = random.Random(seed), []
    with backup_file() as file, World(size=5, tolerate=2, flags=os.environ.get("SOAK_FLAGS", "").split()) as cluster:
        places = {name: TOWNS[number % 2] for number, name in enumerate(NAMES)}
        accounts = [cluster.open_account(town, name, COINS) for name, town in places.items()]
        giver, eve = cluster.open_account(TOWNS[0], "giver", COINS), cluster.open_account(TOWNS[2], "eve")
        for account in accounts:
            cluster.do(account, "add_bags", {"first": 0, "count": 300})

        def faults():
            reports = cluster.do("/region:eu", "audit", limit=60)
            coins = sum(report["coins"] for report in reports if "/account:a" in report["path"]) - COINS * len(NAMES)
            return [fault for report in reports for fault in report["faults"]] + [f"{coins:+} coins"] * (coins != 0)

        for round in range(3):
            for name in dice.sample(NAMES, 8):
                payer, other = f"{places[name]}/account:{name}", dice.choice(NAMES)
                cluster.do(payer, "pay_slowly", {"to": f"{places[other]}/account:{other}", "count": 200, "rounds": 1_000_000}, limit=60)
                cluster.do(payer, "pay", {"to": other, "count": 200}, limit=60)
                there = TOWNS[places[other] == TOWNS[0]]
                cluster.do("/", "travel", {"name": other, "from": places[other], "to": there}, limit=60)
                places[other] = there
            cluster.do(giver, "pay_slowly", {"to": eve, "count": 200, "rounds": 1_000_000}, limit=60)
            cluster.must("backup", name := f"{file}.{round}", "--context", "/region:eu")
            require(poll(lambda: not faults() and cluster.coins(eve) == 200 * (round + 1), 60, 0.5), "the payments did not arrive")
            troubles += faults()
            cluster.do("/", "raze", {"region": "eu"}, limit=60)

            is_over = threading.Event()

            def restore():
                restored, said = cluster.loom("restore", name)
                troubles.extend([] if restored else [said])
                time.sleep(0.5)
                is_over.set()

            threads = [threading.Thread(target=restore)]
            threads += [] if control else [threading.Thread(target=disturb, args=(cluster, places, random.Random(seed + round), is_over, False))]
            for thread in threads:
                thread.start()
            if not control and not is_over.wait(dice.uniform(0, 1)):
                cluster.stop(node := dice.choice([cluster.where("/region:eu"), dice.randrange(5)]), signal.SIGKILL)
                cluster.start(node)
            for thread in threads:
                thread.join()
            if troubles:
                break
        poll(lambda: not faults(), 30, 0.5)
        letters = cluster.listed("dead-letters")
        held_back = sum(letter["code"] == "restored" and letter["sender"] == giver for letter in letters)
        troubles += faults() + [f"a dead letter: {letter}" for letter in letters if letter["sender"] != giver]
        troubles += [f"Eve has {coins} coins" for coins in [cluster.coins(eve)] if coins != 600]
        troubles += [f"the name {name} is free" for name in NAMES if cluster.can_sign_up(TOWNS[2], name, limit=0)]
        troubles += [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "panicked" in line]
    return not troubles, f"{held_back} payments were held back; {len(troubles)} faults {troubles[:4]}"
