"""One sender of events: what the protocol calls a `client`."""

import asyncio
import json
import math
from collections.abc import Callable
from copy import deepcopy
from dataclasses import dataclass
from functools import partial
from time import monotonic
from typing import Any, Generic, TypeVar

from ._errors import LoomError, Refused, Rejected, given_up
from ._link import Message
from ._named import Whereabouts, is_named
from ._names import check_path
from ._outbox import Call
from ._turns import Turns

MAX_CALL_BYTES = 1 << 20
# How many times `call_following` goes on to a new path.
MAX_HOPS = 8
# How often `find` asks the directory, while its hints lead to a context that keeps moving.
MAX_SEARCHES = 4

Result = TypeVar("Result", covariant=True)


@dataclass(frozen=True)
class Committed(Generic[Result]):
    """An event that committed: what its handler returned, its place in the order, and the path that it went to."""

    value: Result
    stamp: str
    path: str


class Session:
    """Sends events, each of which takes effect at most once, in the order that they were sent.

    An event is queued when `call` is called, not when its future is awaited. Cancelling the future does not cancel the
    event: it is repeated until it has an outcome, so that later ones never pass it.
    """

    def __init__(
        self,
        push: Callable[[Call], None],
        deadline: float = math.inf,
        whereabouts: Whereabouts | None = None,
        turns: Turns | None = None,
    ) -> None:
        """Use `Client.session`."""
        self._push = push
        self._deadline = deadline
        # When the time of the call ends whose later steps this sends.
        self._until = math.inf
        self._whereabouts = whereabouts or Whereabouts()
        self._turns = turns or Turns()

    def with_deadline(self, seconds: float) -> "Session":
        """The same session, but a call fails with `given_up` if no node has taken it so long after it was made.

        Such an event was not applied, and never will be. An overloaded cluster has its clients hold calls back, and
        recovers sooner if they drop those that have lost their point. A call that a node may have taken is never given
        up, so this does not bound the wait for an outcome.
        """
        return Session(self._push, seconds, self._whereabouts, self._turns)

    def _for_later_steps(self, turns: Turns | None = None) -> "Session":
        """For the later steps of a call that is made now. They share its deadline."""
        later = Session(self._push, whereabouts=self._whereabouts, turns=turns or self._turns)
        later._until = self._deadline_from_now()
        return later

    def _deadline_from_now(self) -> float:
        if (now := monotonic()) > self._until:
            raise given_up()
        return min(self._until, now + self._deadline)

    def call(self, to: str, event: str, args: object = None) -> asyncio.Future[Committed[Any]]:
        """Sends an event. The future raises `Rejected` if it changed nothing, and `Refused` for a final error.

        What can't be sent at all raises at once. `to` is a path, or `kind:name` for a findable context wherever it is
        now. The session's later calls wait until a call by name has its outcome.
        """
        if not (by_name := is_named(to)):
            check_path(to)
        # A node may close the connection over a bad frame, and then the call would be repeated for ever.
        try:
            members = {"event": event, "args": {} if args is None else args}
            fields = json.dumps(members, ensure_ascii=False, allow_nan=False, separators=(",", ":"))[1:-1]
            size = len(fields.encode())
        except (TypeError, ValueError) as fault:
            raise Refused("bad_request", f"the arguments can't be encoded: {fault}") from fault
        if size > MAX_CALL_BYTES:
            raise Refused("too_large", "the call is over 1 MiB")
        if by_name:
            # The event is sent later, and its caller may have changed the arguments by then.
            return self._call_named(to, event, deepcopy(args))
        future: asyncio.Future[Committed[Any]] = asyncio.get_running_loop().create_future()

        def settle(reply: Message | LoomError) -> None:
            if future.cancelled():
                return
            if isinstance(reply, LoomError):
                future.set_exception(reply)
            elif error := reply.get("error"):
                refusal = Refused(error["code"], error["message"])
                refusal.was_only_copy = error.get("taken") is False
                future.set_exception(refusal)
            elif why := reply.get("rejected"):
                details = why.get("moved_to"), reply["stamp"], why.get("fields")
                future.set_exception(Rejected(why["code"], why["message"], *details))
            else:
                future.set_result(Committed(reply.get("ok"), reply["stamp"], to))

        call = Call(to, fields, self._deadline_from_now(), settle)
        self._turns.take(call.deadline, partial(self._push, call), settle)
        return future

    def _call_named(self, to: str, event: str, args: object) -> asyncio.Future[Committed[Any]]:
        steps = self._for_later_steps(Turns())
        future: asyncio.Future[Committed[Any]] = asyncio.get_running_loop().create_future()

        async def reach() -> None:
            try:
                send = partial(steps.call_following, event=event, args=args)
                future.set_result(await self._whereabouts.call(to, steps.find, send))
            except Exception as error:
                future.set_exception(error)

        self._turns.take(steps._until, lambda: self._turns.hold(asyncio.create_task(reach())), future.set_exception)
        return asyncio.shield(future)

    async def call_following(self, to: str, event: str, args: object = None) -> Committed[Any]:
        """Like `call`, but if the target has changed owner, sends a new event to where it went.

        This is a coroutine: each of its events takes its turn after whatever the session has sent by then.
        """
        session, later, args = self, self._for_later_steps(), deepcopy(args)
        target, hops = to, 0
        while True:
            try:
                committed = await session.call(target, event, args)
            except Rejected as rejection:
                if not rejection.moved_to or hops == MAX_HOPS:
                    raise
                session, to, hops = later, rejection.moved_to, hops + 1
                # That target also names the context, so that the call reaches no namesake.
                target = rejection.fields.get("follow", to)
            else:
                return Committed(committed.value, committed.stamp, to) if hops else committed

    async def find(self, kind: str, name: str) -> str | None:
        """The present path of the context `kind:name`, whose type must be `findable`.

        The context was at that path at some moment during this call. One that was created a moment ago may not be found
        yet. For one that changes owner faster than it can be followed, this raises the last `Rejected`.
        """
        last_hints: list[str] = []
        outrun = None
        for _ in range(MAX_SEARCHES):
            hints = (await self.call("/", "loom.find", {"kind": kind, "name": name})).value["paths"]
            outrun = None
            for hint in hints:
                try:
                    return (await self.call_following(hint, "loom.here")).path
                except Rejected as rejection:
                    if rejection.moved_to:
                        outrun = rejection
            if hints == last_hints and not outrun:
                break
            last_hints = hints
        if outrun:
            raise outrun
        return None
