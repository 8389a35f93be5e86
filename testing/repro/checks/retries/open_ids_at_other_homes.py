"""A call that reuses an id at another home is a call of its own, and each of the two is applied once (N394, P30)."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, check, now_ms, outcome


@check
def reused_id_at_another_home_while_the_first_is_open(control):
    """1. Two stalls are on one shard, and the first one's annex is on another node. Pause that node for a second.
    2. Call the first stall, whose event waits for the annex.
    3. Call the second stall with the same id. The control first lets the other call end.
    4. Each call must be applied, once."""
    with Cluster("barter", 2, tolerate=0) as cluster, ThreadPoolExecutor() as pool:
        home = cluster.where("/")
        for name in "ab":
            cluster.do("/", "open", {"name": name})
        cluster.pin("/stall:a/stall:annex", 1 - home)

        def call(to, event):
            return pool.submit(cluster.call, to, event, node=home, client="c", seq=1, at=now_ms())

        cluster.processes[1 - home].send_signal(signal.SIGSTOP)
        first = call("/stall:a", "deal_in_annex")
        time.sleep(0.3)
        second = None if control else call("/stall:b", "deal")
        time.sleep(0.7)
        cluster.processes[1 - home].send_signal(signal.SIGCONT)
        one = outcome(first.result())
        other = outcome((second or call("/stall:b", "deal")).result())
    return (one, other) == ([1], 1), f"the first call got {one!r}, and the second {other!r}"
