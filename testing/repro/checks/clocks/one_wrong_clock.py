"""P35: one wrong clock may get calls refused, and does no other harm.

Of three nodes one is down, and another restarts with a clock that is behind. It leads for a moment, and the third node
then returns. In each control the clock is right.
"""

import contextlib
import time

import marks
from lab import Cluster, check, now_ms, outcome, poll, require
from support import client_drivers
from support.history_clients import deed
from support.shifted_clocks import environment, shift_clock

DAY_S = 86_400
HALL, FEED = "/hall:a", "/loom.feed:lines"


def variables(cluster, node):
    return environment(cluster, node) | {"TRIES": cluster.folder / "tries"}


def read_feed(cluster):
    return cluster.do(FEED, "loom.feed.read", {"consumer": "reader"})


@contextlib.contextmanager
def world():
    with Cluster("numbered_halls", 3, 1, environment=variables) as cluster:
        cluster.do("/", "open", {"id": "a", "name": "a"})
        cluster.pin(HALL, 0)
        yield cluster


@contextlib.contextmanager
def clock_behind(cluster, seconds):
    cluster.stop(2)
    cluster.stop(0)
    shift_clock(cluster, 0, -seconds)
    cluster.start(0)
    require(poll(lambda: cluster.where("/") == 0, 20), "n0 does not lead again")
    yield
    shift_clock(cluster, 0, 0)
    cluster.start(2)
    cluster.await_health()


@check
def chime_slow_clock_drops_facts(control):
    """Twenty events record a feed's first facts while the clock is four days behind. The feed must keep them."""
    with Cluster("numbered_halls", 3, 1, environment=variables) as cluster:
        code, answer = cluster.http(0, "/v1/rules", {"target": FEED, "place": "pin", "node": "n0"})
        require(code == 200, f"the rule was refused: {answer}")
        with clock_behind(cluster, 0 if control else 4 * DAY_S):
            for number in range(20):
                cluster.do("/", "open", {"id": "", "name": f"h{number}"})
            require(poll(lambda: len(read_feed(cluster)["records"]) == 20, 10), "the facts did not arrive")
        time.sleep(3)
        batch = read_feed(cluster)
    return len(
        batch["records"]
    ) == 20, f"the feed has {len(batch['records'])} of 20 records, and missed {batch['missed']}"


@check
def chime_slow_clock_parks_a_task(control):
    """A task with a deadline of an hour asks for another try every second. It is started while the clock is two hours
    behind, and must not be parked seconds later."""
    with world() as cluster:
        with clock_behind(cluster, 0 if control else 7200):
            cluster.do(HALL, "act", {"deed": deed("errand", "task", b=1000, to="later")})
        time.sleep(4)
        parked = cluster.http(1, "/v1/tasks")[1]["tasks"]
    return not parked, f"parked: {[task['why'] for task in parked]}"


@check
def chime_slow_clock_voids_a_ban(control):
    """A ban of an hour is answered by the node whose clock is two hours behind. It must hold at every node."""
    with world() as cluster:
        with clock_behind(cluster, 0 if control else 7200):
            code, answer = cluster.http(0, "/v1/bans", {"subject": "mallory", "seconds": 3600})
            require(code == 200, f"the ban was refused: {answer}")
            time.sleep(3)
        token = cluster.token("mallory", "server")
        answers = [outcome(cluster.call(HALL, "count", token=token, node=node)) for node in cluster.nodes]
    return all(answer == "unauthorized" for answer in answers), f"the banned subject got {answers}"


@check
def chime_slow_clock_admits_an_expired_token(control: bool) -> tuple[bool, str]:
    """A token that expired an hour ago is sent to the node whose clock is two hours behind. It must be turned away."""
    with world() as cluster, clock_behind(cluster, 0 if control else 7200):
        token = client_drivers.token(cluster, "mallory", "server", life=-3600)
        call = {"to": HALL, "event": "count", "args": {}}
        # The schema needs no shard, so only the token can get it refused. A call also gets 503 while leaders change.
        is_refused = poll(lambda: cluster.http(0, "/v1/schema", None, token)[0] in (401, 503), 5)
        code = cluster.http(0, "/v1/call", call, token)[0]
    return bool(is_refused) and code in (401, 503), f"the expired token got {code}"


def tokens_at_a_fast_clock(seconds: int, do_both_restart: bool) -> tuple[bool, str]:
    with world() as cluster:
        # Only a node that has seen the clocks agree can tell another.
        cluster.pin(HALL, 1)
        cluster.stop(2)
        cluster.stop(0)
        if do_both_restart:
            cluster.stop(1)
            cluster.start(1)
        shift_clock(cluster, 0, seconds)
        cluster.start(0)

        def answer(life: int) -> int:
            return cluster.http(0, "/v1/schema", None, client_drivers.token(cluster, "olga", "operator", life=life))[0]

        require(poll(lambda: answer(3 * DAY_S) == 200, 20), "n0 does not answer")
        is_served, expired = bool(poll(lambda: answer(3600) == 200, 20)), answer(-3600)
    return is_served and expired == 401, f"a good token is served: {is_served}. An expired one got {expired}"


@check
def chime_fast_clock_turns_good_tokens_away(control: bool) -> tuple[bool, str]:
    """A node restarts with its clock a day ahead, and hears only one other. It must take a token of an hour."""
    return tokens_at_a_fast_clock(0 if control else DAY_S, do_both_restart=False)


@check
@marks.open_bug("audit-1")
def chime_two_new_nodes_turn_good_tokens_away(control: bool) -> tuple[bool, str]:
    """audit-1. So it must if that other has restarted too."""
    return tokens_at_a_fast_clock(0 if control else DAY_S, do_both_restart=True)


@check
def chime_fast_clock_lengthens_no_ban(control: bool) -> tuple[bool, str]:
    """A ban of an hour is answered by a node that has restarted with its clock a day ahead, and hears only one other.
    Once the third is back, the ban must end an hour after it began."""
    with world() as cluster:
        token = client_drivers.token(cluster, "olga", "operator", life=3 * DAY_S)
        cluster.stop(2)
        cluster.stop(0)
        shift_clock(cluster, 0, 0 if control else DAY_S)
        cluster.start(0)
        require(poll(lambda: cluster.http(0, "/v1/bans", None, token)[0] == 200, 20), "n0 does not answer")
        began = now_ms()
        code, answer = cluster.http(0, "/v1/bans", {"subject": "mallory", "seconds": 3600}, token)
        require(code == 200, f"the ban was refused: {answer}")
        cluster.start(2)

        def minutes() -> list[int]:
            return [round((ban["until"] - began) / 60_000) for ban in cluster.http(1, "/v1/bans")[1].get("bans", [])]

        return bool(poll(lambda: minutes() == [60], 20)), f"the ban lasts for {minutes()} minutes"
