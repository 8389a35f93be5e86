"""Keeps a subscription's place, to ask for it again on another node, or once a slow reader has caught up."""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from time import monotonic
from typing import Any, Generic, Literal, Self, TypeVar

from ._errors import Ended, LoomError, Refused
from ._link import Link, Message
from ._pool import OVERDUE, Pool

# With this many updates unread, the flow stops until half are read, and then resumes where it stopped.
UNREAD_UPDATES = 8192
# A node that puts a request off only after this long has tried to reach the context, and needs no second chance.
# It is not asked again for up to as long, in which another can be dialled.
SLOW_REFUSAL = 1.0

Data = TypeVar("Data", covariant=True)


@dataclass(frozen=True)
class Output(Generic[Data]):
    """An output, with its number and the stamp of the event that emitted it."""

    n: int
    stamp: str
    data: Data


@dataclass(frozen=True)
class Gap:
    """The outputs before `next` are no longer kept, because the reader was away or behind for too long."""

    next: int


class Reader:
    """What a subscription and its watch share."""

    def __init__(self, wanted: int | None) -> None:
        # The next output's number. It is unknown until confirmed, if that is "from now on".
        self.wanted = wanted
        self.first: int | None = None
        # Known once confirmed. It keeps a resumption from passing to a context that has since come to the same path.
        self.incarnation: int | None = None
        # Known once confirmed. It keeps a resumption from passing to another cluster, as after a restore.
        self.cluster = 0
        self.unread: deque[Output[Any] | Gap] = deque()
        self.is_closed = False
        self.error: LoomError | None = None
        self.on_end: Callable[[], None] = lambda: None
        self._news = asyncio.Event()

    def end(self, error: LoomError | None) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.error = error
            self.on_end()
            self.wake()

    def wake(self) -> None:
        self._news.set()

    async def wait(self) -> None:
        self._news.clear()
        await self._news.wait()


class Subscription(Generic[Data]):
    """A context's outputs, each once and in order, whichever nodes fail. Read it with `async for`.

    If the context is deleted or changes owner, the loop raises `Ended` after the last output. Leaving the loop does not
    close the subscription; `close` does, and so does leaving a `with` block.
    """

    def __init__(self, reader: Reader, first: int) -> None:
        """Use `Client.subscribe`."""
        self._reader = reader
        self.first = first
        """The number of the output at which it began."""

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Output[Data] | Gap:
        reader = self._reader
        while not reader.unread:
            if reader.is_closed:
                raise reader.error or StopAsyncIteration
            await reader.wait()
        return reader.unread.popleft()

    def close(self) -> None:
        """Unsubscribes, and drops what is unread."""
        self._reader.unread.clear()
        self._reader.end(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Watch:
    """The node's end of a subscription.

    Messages do not say which request they answer. So there is one request at a time, and even one that is
    withdrawn has its answer: then whatever comes before that answer belongs to an earlier one.
    """

    def __init__(self, context: str, reader: Reader, pool: Pool) -> None:
        self.reader = reader
        reader.on_end = self._withdraw_if_closed
        self._context = context
        self._pool = pool
        # `superseded` means asked, for a reader that has since left.
        self._state: Literal["unasked", "asked", "superseded", "flowing"] = "unasked"
        self._link: Link | None = None
        self._asked_at = 0.0
        # Where its latest request got a retryable error, and when it may ask there again.
        self._put_off_by: Link | None = None
        self._not_before = 0.0

    def replace_reader(self, reader: Reader) -> None:
        self.reader = reader
        reader.on_end = self._withdraw_if_closed
        if self._state == "asked":
            self._state = "superseded"
        elif self._state == "flowing":
            self._withdraw()

    def review(self) -> bool:
        """Brings the subscription to its best node, or ends it if nobody reads. Returns whether it is still needed."""
        reader = self.reader
        best = self._pool.link_for_feed(self._context)
        if link := self._link:
            if link.is_closed or (self._state == "flowing" and (reader.is_closed or link is not best)):
                self._withdraw()
            elif self._state != "flowing" and self._pool.waited_since(self._asked_at) > OVERDUE:
                self._withdraw()
                self._pool.suspect(link, "feed")
                return True
        is_due = self._state == "unasked" and (best is not self._put_off_by or monotonic() >= self._not_before)
        if is_due and best and not reader.is_closed and len(reader.unread) < UNREAD_UPDATES / 2:
            self._state = "asked"
            self._link = best
            self._asked_at = monotonic()
            place = {"from": reader.wanted, "incarnation": reader.incarnation, "cluster": reader.cluster}
            best.send({"op": "subscribe", "context": self._context, **place})
        return not reader.is_closed or self._state != "unasked"

    def handle_message(self, link: Link, message: Message) -> None:
        reader = self.reader
        op = message["op"]
        # An end answers no request, so one that comes before the answer belongs to a subscription that was withdrawn.
        if link is not self._link or (message.get("ended") and self._state != "flowing"):
            return
        if self._state == "superseded":
            if op in ("subscribed", "error"):
                self._withdraw()
        elif op == "error":
            self._handle_error(link, message["error"], Ended if message.get("ended") else Refused)
        elif op == "subscribed" and self._state == "asked":
            self._state = "flowing"
            self._put_off_by = None
            self._pool.handle_service(link, "feed")
            reader.incarnation = message.get("incarnation") or 0
            reader.cluster = message.get("cluster") or 0
            reader.wanted = reader.wanted or message["next"]
            reader.first = reader.first or reader.wanted
            reader.wake()
            self._skip_to(message["next"])
            self._withdraw_if_closed()
        elif op == "gap" and self._state == "flowing" and message.get("withheld"):
            reader.wanted = max(reader.wanted or 0, message["next"])
        elif op == "gap" and self._state == "flowing":
            self._skip_to(message["next"])
        elif op == "output" and self._state == "flowing":
            if message["n"] == reader.wanted:
                self._deliver(Output(message["n"], message["stamp"], message.get("data")), message["n"] + 1)
            elif message["n"] > reader.wanted:
                self._withdraw()

    def _handle_error(self, link: Link, error: Message, failure: type[Ended | Refused]) -> None:
        was_slow = self._state == "asked" and monotonic() - self._asked_at > SLOW_REFUSAL
        self._state = "unasked"
        self._link = None
        if not error.get("retry"):
            self.reader.end(failure(error["code"], error["message"], error.get("moved_to")))
        elif self._put_off_by or was_slow:
            self._pool.shun(link)
        self._put_off_by = link if error.get("retry") else None
        self._not_before = monotonic() + self._pool.pause(SLOW_REFUSAL if was_slow else 0)

    def _skip_to(self, n: int) -> None:
        if n > (self.reader.wanted or n):
            self._deliver(Gap(n), n)

    def _deliver(self, update: Output[Any] | Gap, wanted: int) -> None:
        """If the reader is too far behind, stops the flow instead. The node keeps what the reader has not had."""
        if self.reader.is_closed or len(self.reader.unread) == UNREAD_UPDATES:
            self._withdraw()
            return
        self.reader.unread.append(update)
        self.reader.wanted = wanted
        self.reader.wake()

    def _withdraw_if_closed(self) -> None:
        """Tells the node at once, since a subscription counts against its limit until then."""
        if self.reader.is_closed and self._state == "flowing":
            self._withdraw()
        elif self.reader.is_closed and self._state == "asked" and self._link:
            self._link.send({"op": "withdraw", "context": self._context})
            self._state = "superseded"

    def _withdraw(self) -> None:
        if self._link:
            self._link.send({"op": "unsubscribe", "context": self._context})
        self._state = "unasked"
        self._link = None
