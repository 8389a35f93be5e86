"""An event across shards that meets the events of shards that were handed over while idle. With
`apps/record_world.rs`."""

import json
import threading
import time

import lab
from lab import check, is_ok, poll, require
from support.record_world import FLAGS, facts, run

IDLE_S, PLAYERS, LIMIT_S = 10, 8, 15


def bid(home):
    """An event of the root that runs at `home`, and writes one value of `/room:lot`."""
    return {"home": home, "desk": home, "id": "", "program": json.dumps([["at", "/room:lot", [["set", 1]], 0]])}


def bid_past_the_crowd(cluster, lone, crowd):
    waits, is_over = [], threading.Event()

    def play(name):
        call = {"op": "call", "client": name, "seq": 0, "to": "/", "event": "away", "args": bid("/room:crowd")}
        with lab.Socket(cluster, crowd, cluster.server, "json") as socket:
            while not is_over.is_set():
                call |= {"seq": call["seq"] + 1, "ack": call["seq"], "at": lab.now_ms()}
                began = time.monotonic()
                while not is_ok(socket.ask(call)):
                    time.sleep(0.02)
                waits.append(time.monotonic() - began)

    players = [threading.Thread(target=play, args=(f"p{n}",), daemon=True) for n in range(PLAYERS)]
    for player in players:
        player.start()
    require(poll(lambda: len(waits) > 200, 15), "the players can't bid")
    began, before = time.monotonic(), len(waits)
    call = {"client": "lone", "seq": 1, "at": lab.now_ms(), "to": "/", "event": "away", "args": bid("/room:lone")}
    while not is_ok(reply := cluster.http(lone, "/v1/call", call, cluster.server)[1]):
        if time.monotonic() > began + LIMIT_S:
            break
        time.sleep(reply.get("error", {}).get("after_ms", 50) / 1000)
    waited, passed = time.monotonic() - began, waits[before:]
    is_over.set()
    for player in players:
        player.join(10)
    figure = f"{len(passed)} bids passed it, the slowest in {max(passed, default=0):.2f} s"
    return is_ok(reply), f"after {waited:.2f} s it had {lab.outcome(reply)!r}, and {figure}"


@check
def ledger_event_starves_after_a_rolling_restart(control):
    """P23, P48. Five nodes tolerate two losses. Two rooms are idle for 10 s, and their nodes are then restarted one
    after the other, by SIGTERM. Eight players at one room keep bidding for a lot at the other, each with one call in
    flight. One bid from a third node must get its turn within 15 s. Its client obeys every `after_ms`. In the control
    the nodes are restarted before the idle time."""
    with lab.Cluster("record_world", 5, 2, FLAGS) as cluster:
        run(cluster, "/", *(["create", "room", name, []] for name in ("lot", "crowd", "lone")))
        lone, crowd, lot = ((cluster.where("/") + n) % 5 for n in range(3))
        require(poll(lambda: facts(cluster, "call"), 10), "the feed has no record")
        time.sleep(1)
        for path, node in (("/room:crowd", crowd), ("/room:lot", lot), ("/loom.feed:notes", lot)):
            cluster.pin(path, node)
            require(cluster.set_rule(lone, {"target": path, "place": "default"})[0] == 200, "a rule was refused")
        time.sleep(0 if control else IDLE_S)
        for node in (crowd, lot):
            cluster.stop(node)
            cluster.start(node)
            cluster.await_health()
        time.sleep(IDLE_S if control else 0)
        return bid_past_the_crowd(cluster, lone, crowd)
