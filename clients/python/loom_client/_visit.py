"""Attending a context. A visit is begun and ended by events, and kept in between by a subscription to its address."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

from ._errors import LoomError, Rejected
from ._names import child_path
from ._session import Committed, Session
from ._subscription import Subscription

# The wait before a subscription is asked for again, if it has ended though its visit goes on.
PAUSE = 0.05

Subscribe = Callable[[str], Awaitable[Subscription[Any]]]


class Visit:
    """A stay at a context. It outlasts reconnections, moves and failovers, and follows its context to a new owner."""

    def __init__(self, ticket: str, context: str, session: Session, subscribe: Subscribe) -> None:
        """Use `Client.attend`."""
        self.id = ticket
        """The id that handlers see."""
        self._context = context
        self._session = session
        self._is_leaving = False
        self._keeper = asyncio.create_task(self._keep(subscribe))

    async def ended(self) -> str:
        """Waits for its end. Gives `left`, `lapsed`, the reason of a dismissal, or an error's code."""
        return await asyncio.shield(self._keeper)

    async def leave(self) -> None:
        """Ends it at once. If the client is just closed, the visit ends only after its grace."""
        self._is_leaving = True
        try:
            await self._call("loom.leave")
        except LoomError as error:
            if error.code != "no_such_context":
                raise

    async def _keep(self, subscribe: Subscribe) -> str:
        while True:
            # Whatever ends the subscription, the query tells what that means for the visit.
            with suppress(LoomError):
                await anext(await subscribe(child_path(self._context, "loom.visit", self.id)))
            if why := await self._ask_why():
                return "left" if self._is_leaving else why
            await asyncio.sleep(PAUSE)

    async def _call(self, event: str) -> Committed[Any]:
        """Goes after the context, however often that has changed owner."""
        context = self._context
        while True:
            try:
                return await self._session.call_following(context, event, {"visit": self.id})
            except Rejected as rejection:
                if not rejection.moved_to:
                    raise
                context = rejection.moved_to
            await asyncio.sleep(PAUSE)

    async def _ask_why(self) -> str | None:
        try:
            state = await self._call("loom.visit")
        except LoomError as error:
            return error.code
        self._context = state.path
        why: str | None = state.value["ended"]
        return why
