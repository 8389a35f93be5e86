"""Reading a feed of committed facts."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Generic, TypeVar

from ._errors import Refused
from ._names import child_path
from ._session import Session

# How often a feed is asked that has nothing new. Shards send it their records about as often.
POLL_EVERY = 0.1

Data_co = TypeVar("Data_co", covariant=True)


@dataclass(frozen=True)
class Fact(Generic[Data_co]):
    """One record of a feed, with the stamp, the time in Unix ms and the caller's subject of its event.

    Its `id` is the same each time that it is delivered, and no other record's.
    """

    id: str
    stamp: str
    time: int
    context: str
    caller: str
    data: Data_co


@dataclass(frozen=True)
class Batch(Generic[Data_co]):
    """The next records of a feed, in the order in which they reached it."""

    records: list[Fact[Data_co]]
    missed: int
    """How many records since the last batch are no longer kept."""
    behind: int
    """How many later records the feed had."""
    ack: Callable[[], Awaitable[object]] = field(repr=False)
    """Has the cluster remember that the consumer is done with this batch, and with all before it."""


Batches = AsyncIterator[Batch[Data_co]]


async def consume(session: Session, name: str, consumer: str) -> Batches[Any]:
    feed = child_path("/", "loom.feed", name)
    place = {"consumer": consumer}
    while True:
        read = await _call(session, feed, "loom.feed.read", place)
        place = {"consumer": consumer, "cursor": read["cursor"]}
        records = [
            Fact(it["id"], it["stamp"], it["time"], it["context"], it["caller"], it["data"]) for it in read["records"]
        ]
        if records or read["missed"]:
            yield Batch(records, read["missed"], read["behind"], partial(_acknowledge, session, feed, place))
        else:
            await asyncio.sleep(POLL_EVERY)


def _acknowledge(session: Session, feed: str, place: dict[str, str]) -> Awaitable[object]:
    """It is sent even if nobody awaits it."""
    return asyncio.create_task(_call(session, feed, "loom.feed.ack", place))


async def _call(session: Session, feed: str, event: str, place: dict[str, str]) -> Any:
    """A call expires in a long outage. It is then made anew, since a feed's calls do no harm twice."""
    try:
        return (await session.call(feed, event, place)).value
    except Refused as error:
        if error.code != "expired":
            raise
    return (await session.call(feed, event, place)).value
