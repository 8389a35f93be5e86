"""An event passes a limit in every placement or in none (P25)."""

import marks
from lab import Cluster, check, outcome, require

EVENT_BYTES = 64 << 20


def judge_limit(moves, letters=0, dismissals=0):
    with Cluster("heralds", 2, tolerate=0) as cluster:
        home = cluster.where("/")
        cluster.do("/", "hire", {"pages": dismissals})
        for _ in range(150):
            cluster.do("/", "hire", {"pages": 0})

        def proclaim(bytes_, is_rehearsal=True):
            args = {"bytes": bytes_, "letters": letters, "dismissals": dismissals, "is_rehearsal": is_rehearsal}
            reply = cluster.call("/", "proclaim", args, node=home, timeout=20)
            is_over = outcome(reply) == "handler_failed" and "EVENT_BYTES" in reply["rejected"]["message"]
            require(is_over or outcome(reply) == "rehearsed", f"a rehearsal got {reply}")
            return not is_over

        def longest_scroll():
            fits, is_over = EVENT_BYTES - (4 << 20), EVENT_BYTES
            require(proclaim(fits) and not proclaim(is_over), "the limit is not where it was sought")
            while is_over - fits > 1:
                middle = (fits + is_over) // 2
                fits, is_over = (middle, is_over) if proclaim(middle) else (fits, middle)
            return fits

        before = longest_scroll()
        if moves:
            cluster.pin("/herald:h", 1 - home)
        after = longest_scroll()
    return before == after, f"the longest scroll that the event may write has {before} bytes, and then {after}"


@check
@marks.open_bug("engine-3")
def follow_ups_count_the_same_after_a_move(control):
    """1. The root writes a scroll, and calls its child, which sends 10,000 follow-ups. The event then refuses, so
    nothing changes.
    2. Find the longest scroll with which it is not rejected for `EVENT_BYTES`.
    3. Move the child to the other node. The control leaves this out.
    4. The longest scroll must be the same."""
    return judge_limit(not control, letters=10_000)
