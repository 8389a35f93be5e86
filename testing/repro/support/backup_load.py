"""The load of `apps/backup_world.rs`, and its judge."""

import collections
import json
import random
import time

from lab import Socket, end_with_parent, is_ok, now_ms, poll, require

TOWNS = [f"/region:r{region}/town:t{region}{town}" for region in range(4) for town in range(3)]
PLAYERS, ACCOUNTS_EACH, COINS = 4, 12, 100_000
NAMES = [f"p{player}a{account}" for player in range(PLAYERS) for account in range(ACCOUNTS_EACH)]


def next_call(rng, homes, name, id):
    account, sort = f"{homes[name]}/account:{name}", rng.random()
    if sort < 0.3:
        return account, "pay", {"id": id, "to": rng.choice(NAMES)}
    if sort < 0.5:
        return rng.choice(TOWNS), "sell", {"id": id}
    if sort < 0.7:
        return "/", "ship", {"id": id, "from": rng.choice(TOWNS), "to": rng.choice(TOWNS)}
    if sort < 0.8:
        return account, "lend", {"id": id, "ms": rng.randrange(2000)}
    if sort < 0.85:
        return account, "buy", {"id": id, "ms": rng.randrange(1000)}
    if sort < 0.855:
        return account, "write_to_nobody", {"id": id}
    if sort < 0.875:
        return rng.choice(TOWNS), "stock_up", {"first": rng.randrange(300), "count": 20, "bytes": 3000}
    return (
        "/",
        "travel",
        {"id": id, "name": name, "from": homes[name], "to": rng.choice([it for it in TOWNS if it != homes[name]])},
    )


def play(cluster, player, homes, seed, stop, log):
    """Sends batches of calls, each until it has an outcome. Notes each call when it is first sent, and with its
    reply."""
    end_with_parent()
    rng, seq, client = random.Random(seed), 0, None
    with open(log, "w", buffering=1) as out:
        while not stop.value:
            waiting = {}
            for name in homes:
                seq += 1
                to, event, args = next_call(rng, homes, name, f"{player}-{seq}")
                waiting[seq] = {
                    "op": "call",
                    "client": f"c{player}",
                    "seq": seq,
                    "at": now_ms(),
                    "to": to,
                    "event": event,
                    "args": args,
                }
                print(json.dumps([waiting[seq], None]), file=out)
            while waiting and stop.value < 2:
                try:
                    client = client or Socket(cluster, rng.choice(cluster.nodes), cluster.server, "json", timeout=3)
                    client.send(list(waiting.values()))
                    for reply in replies(client, len(waiting)):
                        if "error" not in reply:
                            call = waiting.pop(reply["seq"])
                            print(json.dumps([call, reply]), file=out)
                            if call["event"] == "travel" and is_ok(reply):
                                homes[call["args"]["name"]] = call["args"]["to"]
                except OSError:
                    client = None
                time.sleep(0.05 if waiting else 0.01)


def replies(client, count):
    while count:
        for message in client.read():
            if "seq" in message:
                count -= 1
                yield message


def marks_of(call):
    id = call["args"].get("id")
    return [] if id is None else [id + "a", id + "b"] if call["event"] == "ship" else [id]


def read_feed(cluster):
    records, cursor = [], None
    while True:
        batch = cluster.do(
            "/loom.feed:sales", "loom.feed.read", {"consumer": "audit", "cursor": cursor}, token=cluster.operator
        )
        records, cursor = records + batch["records"], batch["cursor"]
        if not batch["behind"]:
            return records


def count_listed(cluster, what):
    said = poll(lambda: (done := cluster.command(what, "--json", "--limit", "1000000"))[0] == 0 and done[1], 30)
    require(said, f"the {what} can't be listed")
    return sum(
        len(it) if isinstance(it, list) else len(it.get(what.replace("-", "_"), [0]))
        for it in map(json.loads, said.splitlines())
    )


def faults_of(cluster, sure, possible):
    """`sure` has the calls and replies that the world must have, and `possible` the calls that it may have besides."""
    towns = cluster.do("/", "audit", token=cluster.operator, timeout=20)
    accounts = [account for town in towns for account in town["accounts"]]
    faults = [fault for it in towns + accounts for fault in it["faults"]]
    done = collections.Counter(id for it in towns + accounts for id in it["done"])
    applied = [call for call, reply in sure if is_ok(reply)] + [
        call for call in possible if any(done[it] for it in marks_of(call))
    ]
    wanted = collections.Counter(mark for call in applied for mark in marks_of(call))
    if done != wanted:
        faults.append(f"events are missing {list(wanted - done)[:5]}, and others are extra {list(done - wanted)[:5]}")
    if sorted(account["path"].rpartition(":")[2] for account in accounts) != sorted(NAMES):
        faults.append("accounts are lost or doubled")
    if (coins := sum(account["coins"] + account["held"] for account in accounts)) != COINS * len(NAMES):
        faults.append(f"the coins are off by {coins - COINS * len(NAMES)}")
    sold = collections.Counter(id for town in towns for id in town["done"])
    fed = collections.Counter(record["data"]["id"] for record in read_feed(cluster))
    if fed != sold:
        faults.append(f"the feed lacks {list(sold - fed)[:5]}, and has {list(fed - sold)[:5]} besides")
    if (dead := count_listed(cluster, "dead-letters")) != (
        letters := sum(call["event"] == "write_to_nobody" for call in applied)
    ):
        faults.append(f"{dead} dead letters for {letters} letters")
    if (parked := count_listed(cluster, "tasks")) != (held := sum(account["held"] for account in accounts)):
        faults.append(f"{parked} parked tasks for {held} purchases")
    for path in [account["path"] for account in accounts] + TOWNS:
        kind, name = path.rpartition("/")[2].split(":")
        if (found := cluster.do("/", "loom.find", {"kind": kind, "name": name}, token=cluster.operator)["paths"]) != [
            path
        ]:
            faults.append(f"{path} is found at {found}")
    return faults


def retry_faults(cluster, sure):
    """Sends the latest calls again. The new cluster has keys of its own, and serves servers once it has its id."""
    faults = []
    for call, reply in sorted(sure, key=lambda it: it[1]["stamp"])[-60:]:
        again = cluster.call(
            call["to"], call["event"], call["args"], **{it: call[it] for it in ("client", "seq", "at")}, limit=10
        )
        if again is None or again.get("stamp") != reply["stamp"]:
            faults.append(f"the retry of {call} got {again}, and not {reply}")
    return faults[:2]
