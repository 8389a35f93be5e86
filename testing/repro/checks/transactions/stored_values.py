"""What an event has stored must come back as it was. To reject the event that would store it is right too."""

import time

import marks
from lab import Cluster, check, now_ms, outcome, require


def node(*flags):
    return Cluster("engine_values", size=1, tolerate=0, flags=flags)


@check
def engine_counter_wraps(control):
    """A counter passes the upper end of i64, and comes back. It may not read as a wrong number meanwhile. The control passes the lower end."""
    end, step = (-(2**63), -1) if control else (2**63 - 1, 1)
    with node() as cluster:
        cluster.do("/", "add", {"amount": end})
        cluster.do("/", "add", {"amount": step})
        beyond = outcome(cluster.call("/", "total"))
        cluster.do("/", "add", {"amount": -step})
        back = outcome(cluster.call("/", "total"))
    return (beyond, back) == ("handler_failed", end), f"{end} + {step} reads as {beyond}, and then as {back}"


@check
@marks.slow
def engine_expired_then_applied(control):
    """Call 2 acknowledges call 1, which is dated later and comes afterwards. In the control it is dated earlier."""
    with node("--retry-window", "8") as cluster:
        time.sleep(9)
        cluster.do("/", "total", client="c", seq=2, ack=1, at=now_ms() - 2000)
        first = {"client": "c", "seq": 1, "at": now_ms() + (-3000 if control else 7000)}
        require(outcome(cluster.call("/", "add", {"amount": 1}, **first)) == "expired", "call 1 was not refused")
        for _ in range(40):
            time.sleep(0.5)
            cluster.call("/", "add", {"amount": 1}, **first)
            total = cluster.do("/", "total")
    return total == 0, f"the call was refused as `expired`, and then applied {total} times"
