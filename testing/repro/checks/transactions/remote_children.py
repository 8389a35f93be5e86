"""The root calls a child that lives on another node. Each answer must be what it is when the two are together,
and must come in reasonable time. The control keeps them together."""

import contextlib
import time

import marks
from lab import Cluster, check, outcome

ZONE = {"zone": "z"}


@contextlib.contextmanager
def placed(together):
    with Cluster("probe") as cluster:
        cluster.do("/", "open", ZONE)
        for slot in range(3):
            cluster.do("/zone:z", "add_slot", {"name": str(slot)})
        root = cluster.where("/")
        cluster.pin("/zone:z", root if together else (root + 1) % len(cluster.nodes))
        yield cluster


@check
def apart_some_unit(control):
    """The child returns `Some(())`."""
    with placed(together=control) as cluster:
        answer = outcome(cluster.call("/", "buy", ZONE))
        stock = cluster.do("/zone:z", "stock")
    return (answer, stock) == ("sold", 99), f"answered `{answer}`, and the stock went from 100 to {stock}"


@check
def apart_random(control):
    """The child is asked twice for a random number below a billion."""
    with placed(together=control) as cluster:
        pairs = [cluster.do("/", "dice", ZONE) for _ in range(5)]
    equal = sum(first == second for first, second in pairs)
    return equal == 0, f"two rolls were equal in {equal} events of 5"


@check
def apart_first_free(control):
    """The root tries the names 0, 1, 2, ... with `cx.owned`, until one is free."""
    with placed(together=control) as cluster:
        answer = outcome(cluster.call("/", "first_free", {"zone": "/zone:z"}, limit=20))
    return answer == 3, f"the first free name is 3; answered {answer}"


def loop(control, calls, most_s):
    with placed(together=control) as cluster:
        began = time.monotonic()
        reply = cluster.call("/", "payroll", {**ZONE, "people": calls}, limit=max(most_s, 15))
        took = time.monotonic() - began
        if outcome(reply) != {}:
            return False, f"{outcome(reply)} after {took:.1f} s"
        paid, due = cluster.do("/zone:z", "paid"), calls * (calls + 1) // 2
    return took < most_s and paid == due, f"took {took:.2f} s, and paid {paid} of {due}"


@check
@marks.timed
def apart_loop_500(control):
    return loop(control, calls=500, most_s=2)


@check
@marks.timed
def apart_loop_2000(control):
    return loop(control, calls=2000, most_s=30)
