"""A timer whose handler is ended by Loom with `no_such_context`."""

import time

from lab import Cluster, check, poll


@check
def timer_that_meets_a_missing_context_is_not_lost(control):
    """A timer ends a season: it pays a prize, and makes a boss by `cx.create_unique` in a lair that has been deleted
    meanwhile. Loom rejects that event, and the handler can't go on. The application has refused nothing, and "a timer
    whose handler fails is not lost". So the prize must be paid, or the timer be a dead letter. In the control the
    handler looks for the lair first, and panics."""
    with Cluster("season_ends", size=3, tolerate=1) as cluster:
        cluster.do("/", "begin_season", {"lair": "/lair:pit", "looks_first": control})
        cluster.do("/", "raze", {"lair": "pit"})
        time.sleep(2)
        letters = poll(lambda: cluster.http(0, "/v1/dead-letters")[1].get("dead_letters"), 5, 0.5) or []
        paid = cluster.do("/", "paid")
    return paid == 1000 or len(
        letters
    ) == 1, f"{paid} of the prize is paid, and the dead letters are {[it['event'] for it in letters]}"
