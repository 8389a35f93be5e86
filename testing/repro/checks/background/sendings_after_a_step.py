"""Follow-ups that are sent shortly after their node's clock was set right. With `apps/record_world.rs`."""

import json
import time

import lab
from lab import check, poll, require
from support.record_world import FLAGS, LEAVE, NAMESAKE, NEW, OLD, open_world, run
from support.shifted_clocks import environment, shift_clock

COINS = 1500
# Each takes about a millisecond, so most are still in their queue when the address changes hands.
PAYMENT = ["send", OLD, "coin", [["add", 1], ["fill", 100, 4100, 0], ["clear"]]]


@check
def ledger_namesake_after_a_clock_is_set_right(control):
    """P91, P35. Five nodes, none of which fails, and no packet is late. The clock of the sender's node is a second
    ahead, and is set right. A second later, with all clocks equal, one event sends 1,500 coins to `x`. 200 ms after its
    reply `x` changes owner and gets a namesake, which must get none. In the control no clock is ever wrong."""
    with lab.Cluster("record_world", 5, 2, FLAGS, environment) as cluster:
        open_world(cluster)
        home = cluster.where("/")
        far = (home + 1) % 5
        for path, node in (("/room:a", home), ("/room:b", home), ("/room:c", far)):
            cluster.pin(path, node)
        for error in (0 if control else 1, 0):
            shift_clock(cluster, far, error)
            time.sleep(1)
        cluster.do("/room:c", "run", {"id": "", "program": json.dumps([PAYMENT] * COINS)})
        time.sleep(0.2)
        before = int(run(cluster, "/", ["at", OLD, [["sum"]], 0], LEAVE, ["at", "/room:a", [NAMESAKE], 0]).split()[1])
        require(before < COINS, "all coins had arrived before the change")

        def sums():
            return [int(run(cluster, path, ["sum"], event="ask")) for path in (NEW, OLD)]

        poll(lambda: sum(sums()) == COINS, 40, 0.3)
        receiver, namesake = sums()
    return (receiver, namesake) == (
        COINS,
        0,
    ), f"of {COINS} coins the receiver has {receiver}, and the namesake {namesake}"
