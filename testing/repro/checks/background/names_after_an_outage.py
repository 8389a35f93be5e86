"""`cx.named` while the directory of names has been kept from hearing of a change of owner. With
`apps/record_world.rs`."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from lab import check, is_ok, poll, require
from support.record_world import FLAGS, run

WINDOW_S = 4
HEROES = [f"h{n}" for n in range(300)]


def away(cluster, node, home, *steps):
    """An event of the root that runs at `home`, and so needs nothing of the root's shard unless it asks for a name."""
    args = {"home": home, "desk": home, "id": "", "program": json.dumps(steps)}
    return cluster.call("/", "away", args, node=node, timeout=2)


@check
def ledger_living_heroes_are_nobody_after_an_outage(control):
    """P156. The root's shard, which has the directory of names, is down for four retry windows. At the start of that,
    300 heroes with unique names go from one room to another on a shard that runs. When the root's shard is back,
    `cx.address_of` must find each, or wait. In the control they go at the end of the outage."""
    with lab.Cluster("record_world", 2, 0, [*FLAGS, "--retry-window", str(WINDOW_S)]) as cluster:
        run(cluster, "/", ["create", "room", "a", []], ["create", "room", "b", []])
        run(cluster, "/", *(["born", f"/room:a/hero:{hero}", [], 0] for hero in HEROES))
        root = cluster.where("/")
        other = 1 - root
        for room in "ab":
            cluster.pin(f"/room:{room}", other)
            require(is_ok(away(cluster, other, f"/room:{room}")), "the rooms can't be reached")
        time.sleep(2)

        def travel():
            steps = [["move", "/room:a", "hero", hero, "/room:b", [], 0] for hero in HEROES]
            require(is_ok(away(cluster, other, "/room:a", *steps)), "the heroes did not travel")

        cluster.stop(root, signal.SIGKILL)
        if not control:
            travel()
        time.sleep(4 * WINDOW_S)
        if control:
            travel()
        cluster.start(root)

        def ask(hero):
            reply = away(cluster, other, "/room:b", ["where", hero], ["at", f"/room:b/hero:{hero}", [["path"]], 0])
            return lab.outcome(reply)

        with ThreadPoolExecutor(10) as pool:
            answers = list(pool.map(ask, HEROES[::10]))
        wrong = [answer for answer in answers if answer.startswith("- ")]
        require(poll(lambda: not ask("h0").startswith("-"), 20), "the directory never caught up")
    return not wrong, f"{len(wrong)} of {len(answers)} events found no hero of a name, and then called it: {wrong[:1]}"
