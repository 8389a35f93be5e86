"""Tasks that wait for their turn at a node until their deadline has passed."""

import time

import marks
from lab import CommandedCluster, check, poll, require
from support.boat_world import Provider

DEADLINE_S = 3
ANSWER_S = 6


@check
@marks.timed
@marks.open_bug("plug-4")
def task_is_first_tried_after_its_deadline(control):
    """Shops on different shards of one node start a task each, whose `concurrency` is 1 and whose deadline is 3 s. The
    provider takes 6 s for each. The tasks that had to wait must be parked, and no try may begin after its deadline
    (N94). In the control all tasks are one shop's."""
    cluster = CommandedCluster("timed_orders", 1, 0, ["--disk-mib", "1024", "--memory-mib", "1024", "--no-balancing"])
    cluster.settings[0]["cores"] = 3
    with cluster, Provider(lambda _: time.sleep(ANSWER_S)) as provider:
        by_shard = {}
        for number in range(20):
            cluster.do("/", "open", {"shop": str(number)})
        time.sleep(2)
        for number in range(20):
            by_shard[cluster.http(0, f"/v1/where?context=/shop:{number}")[1]["shard"]] = f"/shop:{number}"
        shops = list(by_shard.values())[:3]
        require(len(shops) > 1, "all shops are on one shard")
        for shop in shops:
            cluster.do(shops[0] if control else shop, "order", {"provider": provider.address})
        started = time.monotonic()

        def count_parked():
            return len(cluster.http(0, "/v1/tasks")[1]["tasks"])

        has_ended = poll(lambda: len(provider.tries) + count_parked() >= len(shops), 10 + ANSWER_S * len(shops))
        require(has_ended, "a task was neither tried nor parked")
        times, parked = [round(max(it.at - started, 0), 1) for it in provider.tries], count_parked()
    figure = f"with a deadline of {DEADLINE_S} s, first tries began after {times} s, and {parked} tasks were parked"
    return max(times) < DEADLINE_S + 1, figure
