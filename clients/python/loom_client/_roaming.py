"""Whether a client should leave a node that answers, but does not serve it.

That node may be cut off, so the client *roams* from one node to the next. But if the whole cluster is in trouble, all
clients do so at once. Every node then has to reach every shard, which can keep the cluster down. So a client that has
found no better node in the time that any failover takes goes back to its *base*, the node that served it last, and
stays there for a while.
"""

import math
import random
from time import monotonic
from typing import Literal

# For how long a client roams after its first setback. With the patience before that, it is about the longest wait for a
# failover.
FIRST_ROAM = 7.0
# After each stay it roams for this long, which is enough to try one node.
LATER_ROAM = 1.5
# A stay lasts for between these. If the trouble ends as it begins, the client is at another node within 10 s.
MIN_STAY = 6.0
MAX_STAY = 8.0
# During a stay, the pause after a retryable error is up to this long.
PAUSE_DURING_STAY = 1.0
# Whatever still waits has a setback sooner than this. Without one, nothing waits any more.
FORGET_AFTER = 15.0

Errand = Literal["call", "feed"]


class Roaming:
    """A client's setbacks since it was last served."""

    def __init__(self) -> None:
        self._last_setback = -math.inf
        self._begin(has_calls=False)

    def _begin(self, has_calls: bool) -> None:
        # Whether any of the setbacks was a call's. Feeds alone must not keep a call at a node.
        self._has_calls = has_calls
        self._has_returned = self._is_prolonged = False
        self._roam_until = math.inf
        self._stay_until = -math.inf

    def handle_service(self, errand: Errand) -> None:
        """A call has had its outcome, or a feed has begun."""
        if errand == "call" or not self._has_calls:
            self._begin(has_calls=False)

    def handle_setback(self, errand: Errand) -> Literal["leave", "return", "stay"]:
        """The client has run out of patience with its node."""
        now = monotonic()
        if now - self._last_setback > FORGET_AFTER or (errand == "call" and not self._has_calls):
            self._begin(has_calls=errand == "call")
        self._last_setback = now
        if self.is_staying():
            return "stay"
        if self._roam_until == math.inf:
            self._roam_until = now + (LATER_ROAM if self._has_returned else FIRST_ROAM)
        if now < self._roam_until:
            return "leave"
        self._has_returned = True
        self._roam_until = math.inf
        self._stay_until = now + random.uniform(MIN_STAY, MAX_STAY)
        return "return"

    def handle_repeat(self) -> None:
        """A dial has led to the same node again.

        A balancer may take 8 s or more to notice a cut, so the first roam doubles.
        """
        if self._roam_until < math.inf and not (self._has_returned or self._is_prolonged):
            self._roam_until += FIRST_ROAM
            self._is_prolonged = True

    def is_staying(self) -> bool:
        """Whether the client is to be at its base, and to dial no node that an error names."""
        return monotonic() < self._stay_until

    def pause(self, longest: float) -> float:
        """The pause after a retryable error, for a client that has backed off to `longest`."""
        return jittered(PAUSE_DURING_STAY if self.is_staying() else longest)


def jittered(seconds: float) -> float:
    """So that clients that have failed together don't come back together."""
    return seconds * random.uniform(0.5, 1)
