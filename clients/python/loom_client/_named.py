"""Calls to a context that is given as `kind:name`, wherever it is now."""

import re
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar

from ._errors import Refused, Rejected

# With more paths than this, a session forgets them all.
MAX_PATHS = 1024


class Arrived(Protocol):
    @property
    def path(self) -> str: ...


Outcome = TypeVar("Outcome", bound=Arrived)
Find = Callable[[str, str], Awaitable[str | None]]


def is_named(target: str) -> bool:
    return re.fullmatch(r"[\w.-]{1,64}:[\w.-]{1,64}", target, re.ASCII) is not None


class Whereabouts:
    """Where one session last found each name."""

    def __init__(self) -> None:
        self._paths: dict[str, str] = {}

    async def call(self, target: str, find: Find, send: Callable[[str], Awaitable[Outcome]]) -> Outcome:
        outcome = await self._reach(target, find, send)
        if len(self._paths) >= MAX_PATHS:
            self._paths.clear()
        self._paths[target] = outcome.path
        return outcome

    async def _reach(self, target: str, find: Find, send: Callable[[str], Awaitable[Outcome]]) -> Outcome:
        try:
            if known := self._paths.get(target):
                return await send(known)
        except (Rejected, Refused) as error:
            # Neither a guard nor a rule tells whether its context is still there.
            if error.code not in ("no_such_context", "forbidden"):
                raise
            self._paths.pop(target, None)
            if isinstance(error, Refused) and not error.was_only_copy:
                raise
        kind, name = target.split(":")
        if path := await find(kind, name):
            return await send(path)
        raise Refused("no_such_context", f"no {kind} has the name {name}")
