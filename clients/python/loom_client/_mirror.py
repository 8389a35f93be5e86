"""A copy of a context's view, and what keeps it coming from some node."""

import asyncio
import itertools
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from time import monotonic
from typing import Any, Generic, Self, TypeVar, cast

from ._errors import Ended, LoomError, Refused
from ._link import Link, Message, log
from ._pool import PATIENCE, Pool
from ._session import Committed

# A node gives a first update, or answers `sync`, within 10 s. After this long the request is taken as lost.
OVERDUE = 11.0
# An event that changes the view usually shows within this time. One that changes nothing never does, and needs `sync`.
WAIT_BEFORE_SYNC = 0.05
# A mirror ends after so many `moved_to` without an update. They may be a namesake's, and lead in a circle.
MAX_HOPS = 32

View = TypeVar("View", covariant=True)
Result = TypeVar("Result")
Keys = tuple[str, ...]
Listener = Callable[[Any, Any, Keys], object]
# The members of an object that an update has reached into, or `None` where it has replaced the whole.
Touched = dict[str, "Touched"] | None
_ABSENT = object()


class Mirror(Generic[View]):
    """A copy of the fields of a context that the caller may see. It always equals the state at one stamp.

    It follows its context to a new owner. If the context is deleted, or the caller loses the right to it, the last view
    stays, and whatever waits raises `Ended`.
    """

    def __init__(self, feed: "Feed") -> None:
        """Use `Client.mirror`."""
        self._feed = feed

    @property
    def view(self) -> View:
        """The latest view. An update makes a new one, which shares what is unchanged, so treat it as read-only."""
        return cast(View, self._feed.view)

    @property
    def stamp(self) -> str:
        """The view shows exactly the events stamped at or below this."""
        return self._feed.stamp

    @property
    def path(self) -> str:
        """Where the context is now."""
        return self._feed.context

    async def sync(self) -> None:
        """Waits until the view reflects every event that was answered before this call."""
        n = self._feed.request_sync()
        await self._feed.until(lambda: self._feed.synced >= n)

    async def reflect(self, call: Awaitable[Committed[Result]]) -> Committed[Result]:
        """Gives a call's result once the view reflects its event: `await room.reflect(session.call(...))`."""
        result = await call
        feed = self._feed
        try:
            async with asyncio.timeout(WAIT_BEFORE_SYNC):
                await feed.until(lambda: feed.shows(result.stamp))
        except TimeoutError:
            n = feed.request_sync()
            await feed.until(lambda: feed.shows(result.stamp) or feed.synced >= n)
        return result

    async def __aiter__(self) -> AsyncIterator[View]:
        """Yields the view now, and whenever it differs. A slow reader skips views."""
        feed = self._feed
        seen = None
        while True:
            if feed.view is not seen:
                previous = seen
                seen = feed.view
                if not _is_same(seen, previous):
                    yield cast(View, seen)
            elif feed.error:
                if feed.error.code == "closed":
                    return
                raise feed.error
            else:
                await feed.until(lambda: feed.view is not seen or feed.error is not None)

    def on_change(self, keys: Sequence[str], listener: Listener) -> Callable[[], None]:
        """Calls `listener(now, before, keys)` for each member that fits `keys` and that an update has changed.

        `"*"` stands for any key, and `None` for a member that is absent. The listener runs after the whole update is
        applied, and only for real differences, also after a reconnect. This returns a function that removes it.
        """
        entry = (tuple(keys), listener)
        self._feed.listeners.append(entry)
        return lambda: self._feed.listeners.remove(entry)

    def close(self) -> None:
        """Stops the updates. Whatever waits fails with `closed`, and `async for` ends."""
        self._feed.end(LoomError("closed", "the mirror is closed"))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Feeds:
    """A client's mirrors. Each request has a new id, so what still comes for an earlier one is ignored."""

    def __init__(self) -> None:
        self.live: set[Feed] = set()
        self.by_id: dict[int, Feed] = {}
        self.ids = itertools.count(1)


class Feed:
    def __init__(self, context: str, pool: Pool, feeds: Feeds) -> None:
        self.context = context
        self.view: Any = None
        self.stamp = ""
        self.synced = 0
        self.error: LoomError | None = None
        self.listeners: list[tuple[Keys, Listener]] = []
        self._pool = pool
        self._feeds = feeds
        self._news = asyncio.Event()
        self._link: Link | None = None
        self._id = 0
        self._caller = ""
        # The caller whose view this is, if a node may resume from its stamp.
        self._resumable_by: str | None = None
        # Known from the first update. It keeps the mirror from passing to another context that has come to the path.
        self._identity: int | None = None
        self._hops = 0
        self._unfinished: list[Any] = []
        self._is_flowing = False
        self._wanted_sync = 0
        self._via: str | None = None
        self._heard_at = 0.0
        self._wait_until = -math.inf
        self._failing_since = math.inf
        self._setbacks = 0
        feeds.live.add(self)

    async def until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            if self.error:
                raise self.error
            self._news.clear()
            await self._news.wait()

    def shows(self, stamp: str) -> bool:
        # Between connections, the copy may be another cluster's, as after a restore. Its stamp then says nothing.
        return self._is_flowing and self._link is not None and self._link.is_open and self.stamp >= stamp

    def request_sync(self) -> int:
        if self._is_flowing and self.synced >= self._wanted_sync:
            self._heard_at = monotonic()
        self._wanted_sync += 1
        if self._link:
            self._link.send({"op": "sync", "id": self._id, "n": self._wanted_sync})
        return self._wanted_sync

    def end(self, error: LoomError) -> None:
        self._withdraw()
        self._feeds.live.discard(self)
        self.error = self.error or error
        self._news.set()

    def review(self) -> None:
        """Brings the mirror to the best connection that there is."""
        now = monotonic()
        pool = self._pool
        awaits_answer = not self._is_flowing or self.synced < self._wanted_sync
        if self._link and awaits_answer and pool.waited_since(self._heard_at) > OVERDUE:
            pool.suspect(self._link, "feed")
            self._withdraw()
        best = pool.link_for_feed(self.context, pool.link_to(self._via) or self._link)
        if best is not self._link:
            self._withdraw()
        if not self._link and best and now >= self._wait_until:
            self._ask(best)

    def handle_message(self, link: Link, message: Message) -> None:
        if link is not self._link:
            return
        self._heard_at = monotonic()
        if message["op"] == "error":
            self._handle_error(link, message["error"])
        elif message["op"] == "update":
            self._unfinished += message.get("changes") or []
            if message.get("via"):
                self._via = message["via"]
                self._pool.save_hop(message["via"])
            if message.get("stamp"):
                self._finish_update(link, message)

    def _ask(self, link: Link) -> None:
        self._link = link
        self._id = next(self._feeds.ids)
        self._feeds.by_id[self._id] = self
        self._caller = link.caller
        self._heard_at = monotonic()
        stamp = self.stamp if self._resumable_by == link.caller else None
        link.send({"op": "mirror", "id": self._id, "context": self.context, "from": stamp, "identity": self._identity})
        if self.synced < self._wanted_sync:
            link.send({"op": "sync", "id": self._id, "n": self._wanted_sync})

    def _finish_update(self, link: Link, last: Message) -> None:
        before = self.view
        try:
            self.view, touched = _applied(before, self._unfinished)
        except (AttributeError, LookupError, TypeError) as fault:
            log.warning("an update does not fit the mirror of %s, which starts afresh: %r", self.context, fault)
            self._resumable_by = None
            self._withdraw()
            self._back_off(link, {})
            return
        self._unfinished = []
        self.stamp = last["stamp"]
        self._identity = last.get("identity", self._identity)
        self._hops = 0
        self.synced = max(self.synced, last.get("synced") or 0)
        self._resumable_by = self._caller if self._caller == link.caller else None
        if not self._is_flowing:
            self._pool.handle_service(link, "feed")
        self._is_flowing = True
        self._setbacks = 0
        self._failing_since = math.inf
        self._news.set()
        for pattern, listener in list(self.listeners):
            for difference in _differences(self.view, before, touched, pattern, ()):
                try:
                    listener(*difference)
                except Exception:
                    log.exception("a mirror's listener failed")

    def _handle_error(self, link: Link, error: Message) -> None:
        self._forget_request()
        self._via = None
        if error.get("retry"):
            self._back_off(link, error)
        elif error.get("moved_to") and self.view is not None and self._hops < MAX_HOPS:
            self._hops += 1
            self.context = error["moved_to"]
            self._resumable_by = None
        else:
            failure = Refused if self.view is None else Ended
            self.end(failure(error["code"], error["message"], error.get("moved_to")))

    def _back_off(self, link: Link, error: Message) -> None:
        now = monotonic()
        self._wait_until = now + self._pool.backoff(self._setbacks, error)
        self._setbacks += 1
        self._failing_since = min(self._failing_since, now)
        # One error alone is not worth a second connection to the only address.
        if now - self._failing_since > PATIENCE or (error.get("code") == "unavailable" and self._pool.knows_several()):
            self._failing_since = now
            self._pool.shun(link)

    def _withdraw(self) -> None:
        if self._link:
            self._link.send({"op": "unmirror", "id": self._id})
        self._forget_request()

    def _forget_request(self) -> None:
        self._feeds.by_id.pop(self._id, None)
        self._link = None
        self._unfinished = []
        self._is_flowing = False


def _applied(view: Any, changes: list[Any]) -> tuple[Any, Touched]:
    """The view after an update. The old one is left as it was: each object on the way to a change is copied, once."""
    top = {"view": view}
    all_touched: dict[str, Touched] = {}
    for change in changes:
        keys: list[str] = ["view", *change[0]]
        *way, last = keys
        parent = top
        touched: Touched = all_touched
        for key in way:
            # What this update has brought is no part of the old view, and needs no copy.
            if touched is not None:
                if key not in touched:
                    parent[key] = {**parent[key]}
                touched = touched.setdefault(key, {})
            parent = parent[key]
        if touched is not None:
            touched[last] = None
        if len(change) > 1:
            parent[last] = change[1]
        else:
            parent.pop(last, None)
    if not isinstance(top["view"], dict):
        raise TypeError("the view is not an object")
    return top["view"], all_touched.get("view")


def _is_same(one: Any, other: Any) -> bool:
    """Like `==`, but that takes `True` for 1, and `False` for 0."""
    if one is other:
        return True
    if isinstance(one, dict) and isinstance(other, dict):
        return one.keys() == other.keys() and all(_is_same(value, other[key]) for key, value in one.items())
    if isinstance(one, list) and isinstance(other, list):
        return len(one) == len(other) and all(map(_is_same, one, other))
    return isinstance(one, bool) == isinstance(other, bool) and bool(one == other)


def _differences(now: Any, before: Any, touched: Touched, pattern: Keys, keys: Keys) -> Iterator[tuple[Any, Any, Keys]]:
    """Each member that fits `pattern`, and differs."""
    if now is before:
        return
    if not pattern:
        if not _is_same(now, before):
            yield None if now is _ABSENT else now, None if before is _ABSENT else before, keys
        return
    now = now if isinstance(now, dict) else {}
    before = before if isinstance(before, dict) else {}
    for key in (touched or (before | now)) if pattern[0] == "*" else pattern[:1]:
        within = touched.get(key) if touched else None
        yield from _differences(now.get(key, _ABSENT), before.get(key, _ABSENT), within, pattern[1:], (*keys, key))
