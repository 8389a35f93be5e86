"""A call by name takes several steps, any of which may be the one that takes effect.

So that nothing overtakes it, its session's later calls wait here until it has an outcome.
"""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable
from time import monotonic
from typing import Any

from ._errors import LoomError, given_up
from ._outbox import MAX_OPEN_CALLS


class Turns:
    def __init__(self) -> None:
        self._holder: asyncio.Task[Any] | None = None
        self._waiting: OrderedDict[Callable[[], None], None] = OrderedDict()

    def take(self, deadline: float, send: Callable[[], None], fail: Callable[[LoomError], None]) -> None:
        """Runs `send` at once, or else after those that came before it. What goes wrong then is told to `fail`."""
        if not self._holder:
            send()
            return
        if len(self._waiting) >= MAX_OPEN_CALLS:
            raise LoomError("backlog", "too many calls are unanswered; await some before sending more")

        def give_up() -> None:
            del self._waiting[start]
            fail(given_up())

        def start() -> None:
            if timer:
                timer.cancel()
            try:
                send()
            except LoomError as error:
                fail(error)

        timer = asyncio.get_running_loop().call_later(deadline - monotonic(), give_up) if deadline < math.inf else None
        self._waiting[start] = None

    def hold(self, steps: asyncio.Task[Any]) -> None:
        """Has later calls wait until `steps` have ended."""
        self._holder = steps
        steps.add_done_callback(self._resume)

    def _resume(self, _: object) -> None:
        self._holder = None
        while self._waiting and not self._holder:
            self._waiting.popitem(last=False)[0]()
