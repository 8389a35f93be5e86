"""A player reads a room's ledger 100,000 times, and the retry records then fall due together, or are acknowledged.
Forgetting them must not delay other players, on any shard, or depose a leader."""

import marks
from lab import Cluster, Watch, binary_call, check, earlier_batches, now_ms, open_world, pump, require, room

CALLS = 100_000
WINDOW_S = 30


def everywhere(cluster):
    """Merely keeping the records takes some hundreds of MB, which is not the fault here."""
    return Watch(cluster, [(node, room(node)) for node in cluster.nodes], most_growth_mb=2000)


def read_ledger(cluster, identify):
    """`identify(n)` gives the client, `seq` and `ack` of call n. Returns how many calls were answered."""
    at = now_ms()

    def make_call(n):
        client, seq, ack = identify(n)
        return binary_call(client, seq, room(0), "ledger", ack=ack, at=at)

    answered = pump(cluster, cluster.token("mallory"), make_call, CALLS, limit=WINDOW_S - 2)
    require(answered, "no `ledger` was answered")
    return answered


def outlast_the_window(identify, window_s=WINDOW_S):
    with Cluster("emberfall", flags=["--retry-window", str(window_s)]) as cluster:
        open_world(cluster, trades=20)  # Each reply is now over 1 KB.
        with everywhere(cluster) as watch:
            answered = read_ledger(cluster, identify)
            passed, figure = watch.verdict(after=2 * WINDOW_S)
    return passed, f"{answered} calls; {figure}"


@check
@marks.timed
def forget_one_player(control):
    """The control acknowledges as it goes."""
    return outlast_the_window(lambda n: ("mallory", n, earlier_batches(n) if control else 0))


@check
@marks.timed
def forget_crowd(control):
    """Each call has a client name of its own. In the control, the records do not fall due."""
    return outlast_the_window(lambda n: (f"visitor{n}", 1, 0), window_s=600 if control else WINDOW_S)


@check
@marks.timed
def forget_by_one_ack(control):
    """One last call acknowledges all the others. The control acknowledges as it goes."""
    with Cluster("emberfall") as cluster:
        open_world(cluster, trades=20)
        with everywhere(cluster) as watch:
            answered = read_ledger(cluster, lambda n: ("mallory", n, earlier_batches(n) if control else 0))
            last = {"client": "mallory", "seq": answered + 1, "ack": answered}
            cluster.call(room(0), "look", token=cluster.token("mallory"), limit=8, timeout=1.2, **last)
            passed, figure = watch.verdict(after=8)
    return passed, f"{answered} calls; {figure}"
