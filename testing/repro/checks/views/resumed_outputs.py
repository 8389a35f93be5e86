"""Subscribers who resume."""

import multiprocessing
import time

import marks
from lab import Cluster, Socket, check, end_with_parent, fill, now_ms, require
from support.polled_socket import Wire

HALLS = 100
BEHIND = 16_000


@check
def gateway_catching_up_overflows(control):
    """A server resumes 100 subscriptions on one socket, each 16,000 outputs behind, and reads as fast as it can. It must get
    them all without being disconnected. In the control it has 20 subscriptions."""
    count = 20 if control else HALLS
    halls = [f"/hall:h{number}" for number in range(count)]
    with Cluster("gateway_halls", 1, 0) as cluster:
        for number, hall in enumerate(halls):
            cluster.do("/", "open", {"hall": f"h{number}"})
        # A subscriber of a moment ago has them kept for 2 minutes.
        with Socket(cluster, 0, cluster.server, "json") as earlier:
            earlier.send([{"op": "subscribe", "context": hall, "from": 1 << 40} for hall in halls])
            for hall in halls:
                cluster.do(hall, "ring", {"times": BEHIND})
            awaited, drops, began = dict.fromkeys(halls, 1), [], time.monotonic()
            while awaited and time.monotonic() < began + 60 and len(drops) < 5:
                got = 0
                try:
                    with Socket(cluster, 0, cluster.server, "json") as client:
                        client.send([{"op": "subscribe", "context": hall, "from": n} for hall, n in awaited.items()])
                        while awaited:
                            for message in client.read():
                                require(message["op"] in ("subscribed", "output"), f"unexpected: {message}")
                                if message["op"] == "output":
                                    require(message["n"] == awaited[message["context"]], f"out of turn: {message}")
                                    got += 1
                                    awaited[message["context"]] += 1
                                    if message["n"] == BEHIND:
                                        del awaited[message["context"]]
                except ConnectionError:
                    drops.append(got)
    figure = f"disconnected {len(drops)} times" + (f", after {drops} outputs" if drops else "")
    return not drops and not awaited, f"{figure}; {len(awaited)} of {count} subscriptions are still behind"


def ring_in_turn(cluster, node, halls, began, step, until):
    """Around the moment at which each hall's subscriber comes back, that hall is rung again and again."""
    end_with_parent()
    with Wire(cluster, node, cluster.server) as client:
        seq, call = 0, {"op": "call", "client": f"n{node}", "event": "ring", "args": {"times": 1}}
        while (now := time.monotonic()) < until:
            turn, calls = int((now - began) / step), []
            for hall in range(turn - 2, turn + 5):
                seq += 1
                calls.append(call | {"seq": seq, "ack": max(0, seq - 2000), "at": now_ms(), "to": f"/hall:h{hall % halls}"})
            client.send(calls)
            client.poll()
            time.sleep(0.0005)


@check
@marks.slow
def gateway_output_misnumbered(control):
    """Each output of a hall is its own number. A subscriber leaves each hall, and resumes there 4.8 s later, while it is rung. Every output
    must be the one that its `n` names. In the control he resumes after 3 s."""
    away, step, limit = 3.0 if control else 4.8, 0.001, 60
    halls = int(away / step)
    with Cluster("gateway_halls", 3, 1, flags=["--no-balancing"]) as cluster:
        fill(cluster, "/", "open", lambda n: {"hall": f"h{n - 1}"}, halls)
        others = [node for node in cluster.nodes if node != cluster.where("/")]
        began = time.monotonic() + 1
        forking = multiprocessing.get_context("fork")
        ringers = [forking.Process(target=ring_in_turn, args=(cluster, node, halls, began, step, began + limit)) for node in others]
        for ringer in ringers:
            ringer.start()
        awaited, wrong, heard = {}, [], [0]
        try:
            with Socket(cluster, others[0], cluster.server, "json") as client:
                client.stream.settimeout(10)
                turn = 0
                while (now := time.monotonic()) < began + limit and not wrong:
                    requests = []
                    while turn <= (now - began) / step:
                        hall = f"/hall:h{turn % halls}"
                        requests.append({"op": "subscribe", "context": hall, "from": awaited.get(hall, 1)})
                        requests.append({"op": "unsubscribe", "context": f"/hall:h{(turn - 60) % halls}"})
                        turn += 1
                    client.send([*requests, {"op": "ping"}])
                    messages = []
                    while not any(message["op"] == "hello" for message in messages):
                        messages += client.read()
                    for output in (message for message in messages if message["op"] == "output"):
                        heard[0] += 1
                        awaited[output["context"]] = output["n"] + 1
                        if output["data"] != output["n"]:
                            wrong.append(output)
            require(wrong or all(ringer.exitcode in (None, 0) for ringer in ringers), "a caller's process failed")
        finally:
            for ringer in ringers:
                ringer.kill()
                ringer.join()
        require(heard[0] > 1000, "hardly any outputs came")
        took = time.monotonic() - began
    if not wrong:
        return True, f"{heard[0]} outputs in {took:.0f} s were all right"
    return False, f"after {took:.0f} s, output {wrong[0]['n']} of {wrong[0]['context']} came with the data of output {wrong[0]['data']}"
