"""What an HTTP call without an id is told when its node gives up."""

import re

from lab import check, outcome, poll, require
from support.recorded_faults import slow_flushes


@check
def unknown_outcome_has_its_own_code(control):
    """P132. A flush takes 15 s, and the retry window is shorter. The answer must be `outcome_unknown`, with the id that
    the node has made. The call then commits, once. In the control flushes are quick, and the answer is the result."""
    with slow_flushes(15_000, ["--retry-window", "8"]) as cluster:
        if control:
            (cluster.folder / "slow").unlink()
        status, reply = cluster.http(0, "/v1/call", {"to": "/", "event": "add"}, cluster.server, timeout=60)
        require(status, "the node did not answer")
        (cluster.folder / "slow").unlink(missing_ok=True)
        total = poll(lambda: cluster.do("/", "total", limit=60), 30)
    error = reply.get("error", {})
    tells_id = reply.get("client") and reply.get("seq") and re.search(r"`at` \d+", error.get("message", ""))
    is_unknown = (status, outcome(reply), error.get("retry")) == (409, "outcome_unknown", False) and bool(tells_id)
    is_right = outcome(reply) == 1 if control else is_unknown
    return (is_right and total == 1, f"the call got {status}, {outcome(reply)!r}, and was applied {total} times")
