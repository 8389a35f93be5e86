"""Marks and names that compile without a warning, and whose methods then do not run."""

import time

from lab import Cluster, CommandedCluster, check, outcome, poll


@check
def rejected_follow_up_comes_back_with_an_omitted_argument(control):
    """A gift is an `#[args]` struct whose list of items has `skip_serializing_if = "Vec::is_empty"`. Its receiver
    refuses it. The sender's `#[on_rejected]` method takes the coins and the items, and "may take any of the follow-up's
    arguments". It must give the coins back, though the gift has no items, and so for a second gift that has one. In the
    control both have one. If such a method comes to be refused at the start, this check and its application can go."""
    with CommandedCluster("returned_gifts", size=3, tolerate=1) as cluster:
        cluster.do("/", "found")
        cluster.do("/", "give", {"to": "/house:a", "coins": 30, "items": ["rose"] if control else []})
        cluster.do("/", "give", {"to": "/house:a", "coins": 5, "items": ["rose"]})
        poll(lambda: cluster.do("/", "coins") == 100, 12, 0.5)
        coins, (_, waits) = cluster.do("/", "coins"), cluster.command("waits")
    return coins == 100, f"the sender has {coins} of 100 coins. `loom waits`: {' '.join(waits.split())}"


@check
def authors_timer_is_apart_from_a_visits(control):
    """A guest of an inn may have himself woken, by a timer with a label of his choice, and may cancel that. Eve
    attends, cancels the timer `loom.visit:` and her ticket, which she has never set, and vanishes. "Every join that
    commits is followed by exactly one leave", here after a grace of 1 s. In the control the label lacks that
    beginning."""
    with Cluster("labelled_alarms", size=3, tolerate=1) as cluster:
        eve, count = cluster.token("eve"), lambda name: cluster.http(0, "/v1/inspect?context=/")[1]["fields"][name]
        ticket = cluster.do("/", "loom.attend", token=eve)["visit"]
        cancelled = outcome(
            cluster.call("/", "let_me_sleep", {"label": ticket if control else f"loom.visit:{ticket}"}, token=eve)
        )
        began = time.monotonic()
        has_left = poll(lambda: count("farewells") == 1, 30, 0.5)
        waited, guests = time.monotonic() - began, count("guests")
    return bool(has_left), f"cancelling gave {cancelled}; after {waited:.0f} s the inn has {guests} guests"
