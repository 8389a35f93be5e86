"""A follow-up whose receiver is deleted on a shard whose clock lags. With `apps/sparse_world.rs`."""

import json
import os
import signal
import time

import lab
import marks
from lab import check, is_ok, poll, require

FLAGS = ["--disk-mib", "512", "--memory-mib", "512", "--no-balancing"]
RECEIVER = "/room:a/room:x"
BACKLOG = ["send", RECEIVER, "earlier", [["each", [["get"]]]] * 20]
PAYMENT = ["send", RECEIVER, "coin", [["add", 1]]]


def run(cluster, to, *steps, **options):
    return cluster.do(to, "run", {"program": json.dumps(steps)}, **options)


def replace_the_receiver(cluster, home, pause_s):
    """What the namesake has got, and how long it took from the sending to its creation."""

    def move(node):
        return cluster.http(home, "/v1/move", {"context": "/room:a", "node": f"n{node}"})[0] == 200

    run(
        cluster,
        "/room:a",
        ["delete", "x"],
        ["create", "x"],
        ["at", RECEIVER, [["create", f"c{n}"] for n in range(200)]],
    )
    far = (home + 1) % 5
    require(poll(lambda: move(far), 20), "the room did not move")
    run(cluster, "/room:c", *[BACKLOG] * 1500)
    # The next leader goes on from the last clock that was logged, which is then some 100 ms behind the sender's.
    cluster.stop(far, signal.SIGKILL)
    run(cluster, "/room:a", ["get"], node=home)
    with lab.Socket(cluster, home, cluster.server, "json") as socket:

        def call(to, *steps):
            message = {
                "op": "call",
                "client": os.urandom(8).hex(),
                "seq": 1,
                "at": lab.now_ms(),
                "to": to,
                "event": "run",
            }
            reply = socket.ask(message | {"args": {"program": json.dumps(steps)}})
            require(is_ok(reply), f"{to}: {reply}")
            return reply["ok"]

        began = time.monotonic()
        call("/room:c", PAYMENT)
        has_arrived = call("/room:a", ["at", RECEIVER, [["sum"]]], ["delete", "x"]) != "( 0 ) 1"
        require(not has_arrived, "the coin had arrived before the deletion")
        time.sleep(pause_s)
        move(home)
        call("/room:a", ["create", "x"])
        took_ms = round((time.monotonic() - began) * 1000)
    cluster.start(far)
    cluster.await_health()
    run(cluster, "/room:c", ["send", RECEIVER, "last", [["blind", 1]]])
    require(poll(lambda: run(cluster, RECEIVER, ["get"]) == "1", 60), "the queue did not end")
    return int(run(cluster, RECEIVER, ["sum"])), took_ms


@check
@marks.open_bug("quiet-6")
def quick_move_pays_the_namesake_of_a_deleted_receiver(control):
    """P91. Five nodes tolerate two losses, and all clocks are right. The receiver's shard fails over. A coin is then
    sent to `x` behind a backlog. After that reply `x` is deleted. After that reply its owner moves to the sender's
    shard, and creates a namesake, all within 100 ms. The namesake must get nothing, in up to five rounds. In the
    control the move comes 200 ms later."""
    rounds = []
    with lab.Cluster("sparse_world", 5, 2, FLAGS) as cluster:
        run(cluster, "/", ["create", "a"], ["create", "c"])
        home = cluster.where("/")
        while len(rounds) < (2 if control else 5) and not any(coins for coins, _ in rounds):
            rounds.append(replace_the_receiver(cluster, home, 0.2 if control else 0))
    coins, took_ms = rounds[-1]
    require(control or coins or min(ms for _, ms in rounds) < 100, f"no round was quick enough: {rounds}")
    return (not coins, f"the namesake has {coins} coin in round {len(rounds)}, which took {took_ms} ms")
