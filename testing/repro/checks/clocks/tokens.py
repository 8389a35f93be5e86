"""One wrong clock among five must not change which tokens a node takes over HTTP (P36)."""

import collections
import signal
import time

import marks
from lab import check, outcome, poll
from support.client_drivers import token
from support.record_rig import Cluster

DAY_S = 86400
READ = {"id": "", "program": "[]"}


def outcomes_for_a_second(cluster, bearer):
    seen, until = collections.Counter(), time.monotonic() + 1
    while time.monotonic() < until or not seen:
        seen[outcome(cluster.call("/", "ask", READ, bearer, node=1)) or "ok"] += 1
    return seen


def step_and_call(control, step_s, lifetime_s):
    with Cluster({"nodes": 5, "faults": []}) as cluster:
        bearer, seen = token(cluster, "shop", life=lifetime_s), collections.Counter()
        for _ in range(3):
            cluster.step_clock(1, 0 if control else step_s)
            seen += outcomes_for_a_second(cluster, bearer)
            cluster.step_clock(1, 0)
            time.sleep(1)
        return seen


@check
def tally_clock_step_refuses_good_tokens(control):
    """A running node's clock steps a day ahead. In the control it does not."""
    seen = step_and_call(control, DAY_S, 3600)
    return set(seen) == {"ok"}, f"calls with a good token got {dict(seen)}"


@check
def tally_clock_step_admits_expired_tokens(control):
    """A running node's clock steps a day back. In the control it does not."""
    seen = step_and_call(control, -DAY_S, -3600)
    return set(seen) == {"unauthorized"}, f"calls with a token that expired an hour ago got {dict(seen)}"


@check
@marks.slow
def tally_clock_at_a_start_refuses_good_tokens(control):
    """A node restarts with a clock that is a day ahead, and can hear all others. In the control its clock is right."""
    with Cluster({"nodes": 5, "faults": []}) as cluster:
        codes = collections.Counter()

        def is_served():
            codes[code := cluster.http(1, "/v1/schema", token=cluster.server)[0]] += 1
            return code == 200

        for _ in range(5):
            cluster.stop(1, signal.SIGKILL)
            cluster.step_clock(1, 0 if control else DAY_S)
            cluster.start(1)
            poll(is_served, 30, 0.002)
        return not codes[401], f"requests with a good token got the statuses {dict(codes)}"
