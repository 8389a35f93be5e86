"""A context with a unique name, under an owner that may own its kind and has no `Children` field for it."""

import time

from lab import Cluster, check, is_ok, outcome, poll

WINDOW_S = 4


@check
def name_under_an_owner_without_a_field_follows_it(control):
    """A sailor is `unique`, with `owner = [Ship, Boat]`. A ship has a field for its sailors, and a boat has none.
    `cx.create_unique` makes Ada on a boat, which then goes to another port. For the next five retry windows,
    `cx.address_of` must find her there, "wherever it is at the event's stamp". A follow-up to her name must then reach
    her, and `loom.find` must give her path. It is right too if she can't be made on a boat. In the control she is on a
    ship."""
    vessel = "ship:dover" if control else "boat:dover"
    with Cluster("boat_crews", size=3, tolerate=1, flags=["--retry-window", str(WINDOW_S)]) as cluster:
        for port in ("dover", "calais"):
            cluster.do("/", "open", {"port": port})
        hired = cluster.call("/", "hire", {"sailor": f"/port:dover/{vessel}/sailor:ada"})
        if not is_ok(hired):
            return not control and "rejected" in hired, f"she was not hired: {outcome(hired)}"
        cluster.do("/", "sail", {"from": "/port:dover", "to": "/port:calais"})
        ada, began = f"/port:calais/{vessel}/sailor:ada", time.monotonic()
        poll(lambda: cluster.do("/", "seek", {"sailor": "ada"}) != ada, 5 * WINDOW_S, 0.5)
        waited, sought = time.monotonic() - began, cluster.do("/", "seek", {"sailor": "ada"})
        cluster.do("/", "pay", {"sailor": "ada", "coins": 5})
        poll(lambda: cluster.do(ada, "wages") or cluster.do("/", "returned"), 5)
        wages, returned = cluster.do(ada, "wages"), [code for _, code in cluster.do("/", "returned")]
        found = cluster.do("/", "loom.find", {"kind": "sailor", "name": "ada"})["paths"]
    figure = (
        f"after {waited:.0f} s she is at {ada}, address_of gives {sought}, "
        f"find gives {found}, her pay is {wages}, returned: {returned}"
    )
    return (sought, wages, found) == (ada, 5, [ada]), figure
