"""Follow-ups that are sent to an address after its context has left it. With `apps/record_world.rs`."""

import json
import time

import lab
import marks
from lab import check, poll, require
from support.record_world import FLAGS, LEAVE, NAMESAKE, NEW, OLD, open_world, run

WINDOW_S = 3
# Each takes some 15 ms at the receiver, so most are still in their queue when the forwarding address goes.
PAYMENT = ["send", OLD, "coin", [["add", 1], *[["weigh", 1]] * 8]]


def moved_to(cluster):
    reply = cluster.call(OLD, "ask", {"id": "", "program": "[]"})
    return reply.get("rejected", {}).get("moved_to")


def pay_a_context_that_has_left(cluster, coins, after_s, waits_for_expiry, limit_s):
    """Whether the namesake has got nothing, and a figure."""
    run(cluster, "/", LEAVE)
    time.sleep(after_s)
    cluster.do("/room:c", "run", {"id": "", "program": json.dumps([PAYMENT] * coins)})
    require(moved_to(cluster) == NEW, "the address did not lead to the receiver when the coins were sent")
    if waits_for_expiry:
        # A fix may keep the forwarding address for longer.
        poll(lambda: not moved_to(cluster), limit_s, 0.01)
    run(cluster, "/room:a", NAMESAKE)

    def sums():
        return [int(run(cluster, path, ["sum"], event="ask")) for path in (NEW, OLD)]

    def has_come_to_rest():
        before = sums()
        time.sleep(3)
        return sums() == before

    require(poll(has_come_to_rest, 120), "the coins did not come to rest")
    receiver, namesake = sums()
    require(receiver > 0, "no coin has followed the receiver")
    return (namesake == 0, f"of {coins} coins the receiver has {receiver}, and the namesake {namesake}")


@check
@marks.open_bug("quiet-1")
def late_letters_to_a_former_address_pay_a_namesake(control):
    """P91. Five nodes, none of which fails, and one shard. `x` changes owner. A second later, well within the retry
    window, one event sends 1,000 coins to its old address, which still leads to it. They are delivered as fast as `x`
    takes them. Once the forwarding address has expired, a namesake is created. Each coin may reach `x` or come back,
    but the namesake must get none. In the control it is created while the forwarding address is still there."""
    with lab.Cluster("record_world", 5, 2, [*FLAGS, "--retry-window", str(WINDOW_S)]) as cluster:
        open_world(cluster)
        run(cluster, OLD, ["load", 1, 1, 900_000])
        return pay_a_context_that_has_left(cluster, 1000, 1, not control, 3 * WINDOW_S)
