"""Background work that is done in one turn of a lane, however much there is. If that takes longer than an election, the
leader is deposed before anything commits, and the next one does the same. All is within the guide's limits.
The sizes suit a core of today; a much faster one needs larger. Each check takes up to 4 GB."""

import signal
import time

import marks
from lab import check, is_ok, now_ms, poll
from support.features_world import World, backup_file

DAY_MS = 86_400_000


def town(number):
    return f"/region:eu/town:t{number}"


def three_nodes():
    return World(size=3, tolerate=1, flags=["--no-balancing"])


def plan(cluster, towns, each, step_ms):
    """Sets timers for tomorrow and later, by small events."""
    due = now_ms() + DAY_MS
    for number in range(towns):
        cluster.do("/", "found", {"region": "eu", "town": f"t{number}"})
        for done in range(0, each, 5000):
            count = min(5000, each - done)
            cluster.do(town(number), "plan", {"count": count, "first": due, "step_ms": step_ms})
            due += count * step_ms


@check
@marks.timed
def features_turn_of_follow_ups(control):
    """One event sends a follow-up to each of 100,000 contexts, whose handlers take about 0.1 ms. All must have arrived
    after 60 s. In the control as many go to 10 contexts."""
    gifts, bags = 100_000, 10 if control else 100_000
    with three_nodes() as cluster:
        ada = cluster.open_account("/region:us/town:main", "ada")
        for first in range(0, gifts, 5000):
            cluster.do(ada, "add_bags", {"first": first, "count": 5000})
        cluster.do("/", "found", {"region": "eu", "town": "t0"})
        terms, began = cluster.terms(), time.monotonic()
        cluster.do(town(0), "give", {"to": ada, "count": gifts, "bags": bags, "rounds": 50_000})

        def share_arrived():
            sample = list(range(bags - 1, -1, -max(1, bags // 500)))
            reply = cluster.call(ada, "gifts", {"bags": sample}, limit=10)
            return reply["ok"] * bags / len(sample) / gifts if is_ok(reply) else 0

        poll(lambda: share_arrived() == 1, began + 60 - time.monotonic(), 2)
        took, share, new_terms = time.monotonic() - began, share_arrived(), poll(cluster.terms, 10) - terms
    return share == 1, f"{share:.0%} had arrived after {took:.0f} s, and there were {new_terms} new terms"


@check
@marks.timed
def features_turn_of_wakes(control, each=20_000):
    """128 towns have 20,000 timers each. Their backup must be restored into three nodes, and without one election after
    another, from which only luck leads out. In the control they have 100."""
    with backup_file() as file:
        with World() as cluster:
            plan(cluster, 128, 100 if control else each, 1)
            cluster.must("backup", file)
        with three_nodes() as cluster:
            terms = cluster.terms()
            restored, said = cluster.loom("restore", file)
            new_terms = poll(cluster.terms, 20) - terms
    return restored and new_terms < 5, f"{new_terms} new terms; {said[:90]}"


@check
@marks.slow
def features_turn_of_more_wakes(control):
    """The same with 40,000 timers each."""
    return features_turn_of_wakes(control, 40_000)


@check
@marks.slow
def features_turn_of_buckets(control):
    """A shard has 2,500,000 timers, each for another second, and its leader is killed and started again. No call may wait
    for 10 s. In the control the timers are 1 ms apart."""
    with three_nodes() as cluster:
        plan(cluster, 250, 10_000, 1 if control else 1500)
        time.sleep(3)
        terms, leader = cluster.terms(), cluster.where("/")
        cluster.stop(leader, signal.SIGKILL)
        cluster.start(leader)
        end, longest = time.monotonic() + 30, 0
        while (asked := time.monotonic()) < end:
            cluster.call(town(0), "beats", limit=end + 1 - asked)
            longest = max(longest, time.monotonic() - asked)
            time.sleep(0.2)
        new_terms = poll(cluster.terms, 20) - terms
    return longest < 10, f"in 30 s the longest wait of a call was {longest:.1f} s, and there were {new_terms} new terms"
