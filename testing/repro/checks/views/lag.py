"""How soon mirrors show a change, and what they cost the other players of their node."""

import collections
import contextlib
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, require
from support.live_world import HALL, Asker, Mirror, World


@check
@marks.timed
def live_regrouping_stalls_lane(control):
    """2,000 players mirror an arena of 15,000 things, and each sees the few on his square. One event puts each on the
    next square. A player elsewhere on the node must not wait for a second. In the control the event leaves them where
    they are."""
    players, arena = 2000, f"{HALL}/arena:a"
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with World(size=3, tolerate=1) as cluster, contextlib.ExitStack() as stack:
        cluster.do(HALL, "build", {"arena": "a"})
        cluster.pin(HALL, 0)
        cluster.do(arena, "scatter", {"things": 15_000, "squares": players + 1})
        cluster.do(arena, "begin", {"round": 1, "first": 0, "players": players, "shift": 0})
        mirrors = [stack.enter_context(Mirror(cluster, cluster.token(str(n)), arena)) for n in range(players)]
        require(all(mirror.wait(limit=30) is not None for mirror in mirrors), "a mirror did not begin")
        asker, terms = stack.enter_context(Asker(cluster)), cluster.terms()

        cluster.do(arena, "begin", {"round": 2, "first": 0, "players": players, "shift": 0 if control else 1})
        answered = time.monotonic()
        shown = sum(
            mirror.wait(lambda view: view["round"] == 2, answered + 40 - time.monotonic()) is not None
            for mirror in mirrors
        )
        lag = time.monotonic() - answered
        time.sleep(1)
        wait, terms = asker.longest_wait(), cluster.terms() - terms
    errors = dict(collections.Counter(mirror.error for mirror in mirrors if mirror.error))
    return (
        wait < 1 and shown == players,
        (
            f"another player waited {wait:.2f} s, {terms} new terms; {shown} mirrors had the event after {lag:.1f} s; "
            f"errors: {errors}"
        ),
    )


@check
@marks.timed
def live_view_of_many_parts(control):
    """A hall shows its 1,500 booths, whose kind is placed `Apart`, on three nodes. One player mirrors it. He must have
    his first update within 10 s, and another player must not wait for a second. In the control it has a tenth as
    many."""
    booths = 150 if control else 1500
    with World(size=3, tolerate=1, balances=True) as cluster:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: cluster.do(HALL, "rent", {"booth": str(n)}), range(booths)))
            time.sleep(5)
            home = cluster.where(HALL)
            apart = sum(node != home for node in pool.map(lambda n: cluster.where(f"{HALL}/booth:{n}"), range(booths)))
        require(apart > booths / 2, f"only {apart} booths are on other nodes")
        terms = cluster.terms()
        with Asker(cluster) as asker, Mirror(cluster, cluster.token("ada"), HALL) as mirror:
            took = mirror.wait(lambda view: len(view["booths"]) == booths, 30)
            time.sleep(1)
            wait, terms = asker.longest_wait(), cluster.terms() - terms
    first = f"came after {took:.1f} s" if took is not None else f"did not come ({mirror.error or 'not within 30 s'})"
    return (
        wait < 1 and took is not None and took < 10,
        f"{apart} booths apart: the first update {first}; another player waited {wait:.2f} s, {terms} new terms",
    )


def lags(cluster, mirror, event, args, rounds=range(1, 6)):
    """How long after its reply the mirror shows each of some events."""
    for number in rounds:
        cluster.do(HALL, event, {"round": number, **args})
        lag = mirror.wait(lambda view, number=number: view["round"] == number, 20)
        yield 20 if lag is None else lag
        time.sleep(0.5)


def paint(cluster, tiles):
    for first in range(0, tiles, 10_000):
        cluster.do(HALL, "paint", {"first": first, "count": 10_000})


@check
@marks.timed
def live_mirror_lags_after_clear(control):
    """A hall shows 1.5 million tiles that never change, and a map of one vote. An event clears the votes. A mirror must
    show that within 1 s of the reply. In the control the event removes the vote by its key."""
    with World() as cluster:
        paint(cluster, 1_500_000)
        with Mirror(cluster, cluster.token("ada"), HALL) as mirror:
            require(mirror.wait(limit=30) is not None, f"the mirror did not begin: {mirror.error}")
            time.sleep(1)
            each = list(lags(cluster, mirror, "vote", {"clears": not control}))
    return sorted(each)[2] < 1, f"the mirror showed five events after {', '.join(f'{lag:.2f}' for lag in each)} s"


def follow(mirror, begin, rate, rounds):
    """Has `begin(round)` send `rate` events a second. Says whether the mirror showed nearly all within 1 s of their
    replies."""
    began, answered, each = time.monotonic(), [], []
    while len(each) < rounds and time.monotonic() < began + 40 and not mirror.error:
        if len(answered) < rounds and time.monotonic() > began + len(answered) / rate:
            begin(len(answered) + 1)
            answered.append(time.monotonic())
        mirror.take(0.005)
        each += [time.monotonic() - at for at in answered[len(each) : mirror.view["round"]]]
    late = len(answered) - sum(lag < 1 for lag in each)
    figure = f"{late} of {len(answered)} events were not shown within 1 s"
    figure += (
        f", and the mirror ended with {mirror.error}"
        if mirror.error
        else f", the slowest after {max(each, default=40):.1f} s"
    )
    return late <= rounds / 20 and not mirror.error, figure


def open_arena(cluster, players, things):
    arena = f"{HALL}/arena:a"
    cluster.do(HALL, "build", {"arena": "a"})
    cluster.do(arena, "scatter", {"things": things, "squares": things // 10})
    cluster.do(arena, "begin", {"round": 0, "first": 0, "players": players, "shift": 0})
    return arena


@check
@marks.timed
def live_mirror_lags_while_players_walk(control):
    """500 players mirror an arena of 100,000 things, and each sees the ten on his square. Each second, 100 of them step
    to the next square. One who stands still must see each event within 1 s of its reply. In the control nobody changes
    his square."""
    players, mirrors = 500, []
    with World() as cluster, contextlib.ExitStack() as stack:
        arena = open_arena(cluster, players + 1, 100_000)
        for n in range(players + 1):
            mirrors.append(stack.enter_context(Mirror(cluster, cluster.token(str(n)), arena)))
            require(mirrors[-1].wait(limit=30) is not None, "a mirror did not begin")

        def begin(number):
            shift, first = divmod(10 * (number - 1), players)
            cluster.do(
                arena, "begin", {"round": number, "first": first, "players": 10, "shift": 0 if control else shift + 1}
            )

        with Asker(cluster) as asker:
            is_live, figure = follow(mirrors[-1], begin, rate=10, rounds=100)
            return is_live, f"{figure}; calls waited {asker.longest_wait():.2f} s at most"


@check
@marks.timed
def live_crowd_joins_large_view(control):
    """500 players ask at once to mirror an arena of 200,000 things, of which each sees ten. All must have their first
    updates within 10 s. In the control it has 40,000."""
    players = 500
    with World() as cluster, contextlib.ExitStack() as stack:
        arena = open_arena(cluster, players, 40_000 if control else 200_000)
        mirrors = [stack.enter_context(Mirror(cluster, cluster.token(str(n)))) for n in range(players)]
        with Asker(cluster) as asker:
            for mirror in mirrors:
                mirror.ask_for(arena)
            asked = time.monotonic()
            begun = sum(mirror.wait(limit=asked + 60 - time.monotonic()) is not None for mirror in mirrors)
            took, wait = time.monotonic() - asked, asker.longest_wait()
    return (
        begun == players and took < 10,
        f"{begun} of {players} mirrors had begun after {took:.1f} s; calls waited {wait:.2f} s at most",
    )


@check
@marks.timed
def live_mirror_starves_amid_moves(control):
    """A hall shows 200,000 tiles, and its booths, whose kind is placed `Apart`. Ten booths open each second, and as
    many close. A mirror of the hall must show each event within 1 s, and must not end. In the control there is one
    node, so no booth moves."""
    with World(size=1 if control else 3, tolerate=0 if control else 1, balances=True) as cluster:
        paint(cluster, 200_000)
        with Mirror(cluster, cluster.token("ada"), HALL) as mirror:
            require(mirror.wait(limit=30) is not None, f"the mirror did not begin: {mirror.error}")
            with Asker(cluster) as asker:
                is_live, figure = follow(
                    mirror, lambda number: cluster.do(HALL, "turn_over", {"round": number, "kept": 50}), 10, 150
                )
                return is_live, f"{figure}; calls waited {asker.longest_wait():.2f} s at most"


@check
@marks.timed
def live_one_name_with_many_seats(control):
    """A hall shows 10,000 tables, at each of which the same dealer has a seat. A player mirrors the hall. He must have
    his first update within 10 s, and another player must not wait for a second. In the control each table has a dealer
    of its own."""
    with World() as cluster:
        for first in range(0, 10_000, 500):
            cluster.do(HALL, "furnish", {"first": first, "count": 500, "dealer": None if control else "dealer"})
        with Asker(cluster) as asker, Mirror(cluster, cluster.token("ada"), HALL) as mirror:
            took, wait = mirror.wait(limit=30), asker.longest_wait()
    first = f"came after {took:.1f} s" if took is not None else f"did not come ({mirror.error or 'not within 30 s'})"
    return wait < 1 and took is not None and took < 10, f"the first update {first}; another player waited {wait:.2f} s"
