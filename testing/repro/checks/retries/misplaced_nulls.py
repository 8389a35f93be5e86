"""A call that reuses an id never gets another call's result (P145, N141)."""

import marks
from lab import Cluster, check, is_ok, now_ms, outcome, require


def judge_reuse(event, first, second):
    with Cluster("barter", 1, tolerate=0) as cluster:
        cluster.do("/", "open", {"name": "a"})
        at = now_ms()
        one = cluster.call("/stall:a", event, first, client="c", seq=1, at=at - 1000)
        require(is_ok(one), f"the first call got {one}")
        other = cluster.call("/stall:a", event, second, client="c", seq=1, at=at)
    return outcome(other) == "expired", f"the first call got {outcome(one)!r}, and the second {outcome(other)!r}"


@check
@marks.open_bug("engine-1")
def reused_id_whose_null_is_in_another_map(control):
    """1. Call `barter` to give all swords and take nothing: `{"give":{"sword":null},"take":{}}`.
    2. With the same id and a later `at`, give nothing and take all swords: `{"give":{},"take":{"sword":null}}`.
    3. The second call must get `expired`.

    The control has 1 in place of each `null`."""
    wares = {"sword": 1 if control else None}
    return judge_reuse("barter", {"give": wares, "take": {}}, {"give": {}, "take": wares})
