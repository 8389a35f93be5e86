"""Who may send an event halfway through a rollout. The builds are in `apps/mint_builds.rs`."""

import time

import marks
from lab import Socket, check, is_ok, now_ms
from support.features_world import World, answer
from support.rollouts import ADA, BOB, mint_everywhere, roll, spread


def bank():
    return World("mint_builds", 3, 1, ["--disk-mib", "1024", "--no-balancing"])


def closed_by(build):
    with bank() as cluster:
        roll(cluster, build, spread(cluster), BOB)
        time.sleep(2)
        answers, books = mint_everywhere(cluster), cluster.do(ADA, "books")
    return not books, f"a player who mints at each node gets {answers}, and the books have {books}"


@check
def door_event_becomes_internal(control):
    """A build closes an event that was open to all, by making it `#[internal]`. Once a new node is up, no player may
    send it. In the control the build takes only its `allow` away."""
    return closed_by("for_servers" if control else "internal")


@check
def door_event_is_removed(control):
    """The same for a build that no longer has the method."""
    return closed_by("for_servers" if control else "removed")


@check
@marks.slow
def door_deploy_is_turned_back(control):
    """A build that closes an event reaches all nodes, is turned back, and is begun again. The event must be open after
    the second step, and closed after the third. In the control the build reaches only one node at first."""
    with bank() as cluster:
        places = spread(cluster)
        reached = [BOB] if control else [BOB, "/", ADA]
        roll(cluster, "for_servers", places, *reached)
        roll(cluster, "open", places, *reached)
        time.sleep(2)
        back = mint_everywhere(cluster)
        roll(cluster, "for_servers", places, BOB)
        roll(cluster, "open", places, ADA)
        again = mint_everywhere(cluster)
    return set(back) == {"ok"} and "ok" not in again, f"turned back: {back}; begun again: {again}"


@check
def door_later_call_overtakes(control):
    """A player sends two calls at an old node, and the rule of the first has been reworded. They must be applied in
    their order. In the control no rule changes."""
    with bank() as cluster:
        places, build = spread(cluster), "open" if control else "reworded"
        roll(cluster, build, places, BOB)
        time.sleep(2)
        common = {"op": "call", "client": "eve", "at": now_ms(), "to": ADA}
        calls = [common | {"seq": n, "event": it, "args": {"coins": n}} for n, it in enumerate(("mint", "earn"), 1)]
        rounds = []
        for node in (places[ADA], places[BOB]):
            with Socket(cluster, node, cluster.token("eve"), "json", timeout=20) as socket:
                socket.send(calls)
                replies = []
                while len(replies) < len(calls):
                    replies += [message for message in socket.read() if "seq" in message]
            rounds.append({reply["seq"]: answer(reply) for reply in replies})
        books = cluster.do(ADA, "books")
    return books == [1, 2] and all(map(is_ok, replies)), f"at an old node and a new one: {rounds}; the books: {books}"
