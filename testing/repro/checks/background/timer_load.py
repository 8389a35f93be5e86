"""200 arenas on one node tick 20 times a second, which is more work than one core can do. Within 40 s at least a
quarter of them must be on other nodes. In the control the same ticks come as calls instead of from timers."""

import collections
import contextlib
import struct
import threading
import time

import marks
from lab import Cluster, Socket, binary_call, check, message_pack, require

ARENAS = 200
PERIOD_S = 0.05
CORES_OF_WORK = 1.3
LIMIT_S = 40


def rounds_per_tick(cluster):
    """Times the handler, so that the load is the same on any machine."""
    rounds, took = 50_000_000, []
    for _ in range(3):
        began = time.monotonic()
        cluster.do("/arena:0", "tick", {"rounds": rounds})
        took.append(time.monotonic() - began)
    return int(rounds / min(took) * CORES_OF_WORK * PERIOD_S / ARENAS)


def tick_by_calls(cluster, rounds, stop):
    args = b"\x81" + message_pack("rounds") + struct.pack(">BI", 0xCE, rounds)
    with contextlib.suppress(OSError), Socket(cluster, 4, cluster.server) as client:
        seq = 0
        while not stop.is_set():
            seq, due = seq + 1, time.monotonic() + PERIOD_S
            calls = (binary_call(f"a{n}", seq, f"/arena:{n}", "tick", args, seq - 1) for n in range(ARENAS))
            client.send(b"".join(calls))
            replies = 0
            while replies < ARENAS:
                replies += len(client.read())
            stop.wait(due - time.monotonic())


def most_on_one_node(cluster):
    return max(collections.Counter(cluster.where(f"/arena:{n}") for n in range(ARENAS)).values())


def loads(cluster, seconds):
    """The share of a core that each node uses over the next `seconds`, highest first."""
    before = [cluster.cpu_seconds(node) for node in cluster.nodes]
    time.sleep(seconds)
    return sorted(((cluster.cpu_seconds(node) - before[node]) / seconds for node in cluster.nodes), reverse=True)


@check
@marks.slow
def timer_load(control):
    with Cluster("probe") as cluster, contextlib.ExitStack() as stack:
        cluster.do("/", "open_arenas", {"count": ARENAS})
        rounds = rounds_per_tick(cluster)
        require(most_on_one_node(cluster) == ARENAS, "the arenas did not begin on one node")
        time.sleep(3)  # The calls so far no longer count as load.
        if control:
            stop = threading.Event()
            stack.callback(stop.set)
            threading.Thread(target=tick_by_calls, args=(cluster, rounds, stop), daemon=True).start()
        else:
            cluster.do("/", "start_arenas", {"period_ms": int(1000 * PERIOD_S), "rounds": rounds})

        # Asking where the arenas are is load too, so that waits until a second node seems to be at work.
        began = time.monotonic()
        while True:
            load, elapsed = loads(cluster, 2), time.monotonic() - began
            if load[1] > 0.2 or elapsed > LIMIT_S:
                most = most_on_one_node(cluster)
                is_spread = most <= 0.75 * ARENAS
                if is_spread or elapsed > LIMIT_S:
                    break
    require(is_spread or load[0] > 0.8, f"the ticks did not saturate their node: {load[0]:.0%}")
    shares = " ".join(f"{share:.0%}" for share in load)
    return is_spread, f"after {elapsed:.0f} s one node has {most} of {ARENAS} arenas; CPU {shares}"
