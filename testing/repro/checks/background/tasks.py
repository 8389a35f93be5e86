"""Tasks that call an outside service."""

import time

from lab import check, poll, require
from support.attending_drivers import Client, told
from support.boat_world import Provider, harbour, launch, sell


def tries_within_a_pause(size, disturb):
    with harbour(size) as cluster, Provider(lambda _: "after 600") as provider:
        cluster.do(launch(cluster, "ada", "tern"), "refit", {"provider": provider.address, "order": "mast"})
        require(poll(lambda: provider.tries, 10), "the task was not tried")
        for turn in range(5):
            time.sleep(1)
            disturb(cluster, turn)
        time.sleep(1)
        times = [round(it.at - provider.tries[0].at, 1) for it in provider.tries]
    return len(times) == 1, f"each try asked for a pause of 600 s, and they came at {times} s"


@check
def link_pause_ends_at_a_change_of_owner(control):
    """link-4. A provider tells a task to come back in ten minutes, and the task returns `Retry::after`. Its boat is
    then sold once a second. No try may come sooner (N97). In the control the boat stays.

    Cause: the pause is only in the leader's memory, under the context's path."""
    return tries_within_a_pause(1, lambda cluster, turn: sell(cluster, "tern", "ada" if control else f"buyer{turn}"))


@check
def link_pause_ends_at_a_move(control):
    """link-4. The same, if the boat's owner moves between two nodes."""
    return tries_within_a_pause(
        2, lambda cluster, _: control or cluster.pin("/player:ada", 1 - cluster.where("/player:ada"))
    )


@check
def link_younger_task_is_tried_first(control):
    """link-7. One session sends 100 events to one boat, and each starts a task whose `concurrency` is 1. No try fails,
    so the provider must see them oldest first (N95). In the control the events are 5 ms apart.

    Cause: the queue goes by the task's key, which is the event's millisecond and a random number."""
    with harbour() as cluster, Provider(lambda _: time.sleep(0.02)) as provider, Client("rust", cluster) as client:
        call, reports = {"to": launch(cluster, "ada", "tern"), "event": "announce"}, []
        for n in range(100):
            client.do("call", "call", **call, args={"provider": provider.address, "order": str(n)})
            if control:
                reports.append(client.report("call", 10))
                time.sleep(0.005)
        reports += [client.report("call", 10) for _ in range(100 - len(reports))]
        require({told(it) for it in reports} == {"ok"}, "an ordinary call failed")
        require(poll(lambda: len(provider.tries) == 100, 20), "not every task was tried once")
        orders = [int(it.order) for it in provider.tries]
    early = sum(order > min(orders[place:]) for place, order in enumerate(orders))
    return early == 0, f"{early} of 100 tasks were tried before an older one: {orders[:12]}"
