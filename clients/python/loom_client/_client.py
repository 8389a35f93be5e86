"""The handle to a pool of connections."""

import asyncio
import ssl
from collections.abc import Callable, Sequence
from typing import Any, Self, TypedDict, Unpack

from ._address import Address
from ._consumer import Batches, consume
from ._credentials import TokenSource
from ._errors import Ended, LoomError, Refused
from ._link import Link, Message, log
from ._mirror import Feed, Feeds, Mirror
from ._names import check_path
from ._outbox import Call, Outbox
from ._pool import Pool
from ._session import Session
from ._subscription import Reader, Subscription, Watch
from ._visit import Visit


class Options(TypedDict, total=False):
    token: TokenSource
    """A token, or an async function that is asked for one: at first, at half of a token's life, and at a refusal."""
    ca: str
    """Trust only this authority: the contents of the cluster's `ca.pem`. Otherwise the system's are trusted."""
    tls: bool | ssl.SSLContext
    """Whether to use TLS. By default, it is used if there is a `token`, a `ca`, or an `https` or `wss` URL."""
    silence: float
    """Leave a node that has been silent for so many seconds, as soon as another answers. The default is 1.

    With calls open on a quick network, another node is tried after three tenths of it.
    """
    max_connections: int
    """Follow `via` only while there are fewer connections. The default is 8."""
    on_connection_change: Callable[[bool], object]
    """Told when the client gains its first working connection, or loses its last."""


class Client:
    """Connections to a cluster, shared by any number of sessions, subscriptions and mirrors.

    It belongs to the event loop that made it, and runs until it is closed.
    """

    def __init__(self, addresses: Sequence[str], **options: Unpack[Options]) -> None:
        """Returns at once, and connects whenever it can. Calls wait until then.

        Each address, of a node or a load balancer, is `host:port` or a URL, and may end in a path prefix.
        """
        if isinstance(addresses, str) or not addresses:
            raise ValueError("`addresses` must be a list of at least one `host:port` or URL")
        if unknown := options.keys() - Options.__annotations__.keys():
            raise TypeError(f"there is no option {min(unknown)!r}")
        parsed = [Address.parse(address) for address in addresses]
        tls = options.get("tls", "token" in options or "ca" in options or any(it.is_secure for it in parsed))
        if tls is True:
            tls = ssl.create_default_context(cadata=options.get("ca"))
        self._pool = Pool(
            parsed,
            token=options.get("token"),
            tls=tls or None,
            silence=options.get("silence", 1.0),
            max_connections=options.get("max_connections", 8),
            on_message=self._handle_message,
            review=self._review,
        )
        # The sessions that have open calls, by name.
        self._busy: dict[str, Outbox] = {}
        self._watches: dict[str, Watch] = {}
        self._feeds = Feeds()
        self._reviewed = asyncio.Event()
        self._on_connection_change = options.get("on_connection_change")
        self._is_connected = False
        self._is_closed = False

    @classmethod
    async def connect(cls, addresses: Sequence[str], **options: Unpack[Options]) -> Self:
        """Waits for the first connection. After that, the client keeps dialling.

        Fails if every address does: with `unauthorized` if a node has refused the token, and else with `unreachable`.
        """
        client = cls(addresses, **options)
        try:
            while not client._pool.primary:
                if failure := client._pool.failure():
                    raise failure
                client._reviewed.clear()
                await client._reviewed.wait()
        except BaseException:
            await client.close()
            raise
        return client

    def session(self) -> Session:
        """A new sender of events, with an order of its own. It costs no message, and needs no closing."""
        outbox = Outbox(self._pool, self._busy)

        def push(call: Call) -> None:
            self._check_open()
            outbox.push(call)

        return Session(push)

    async def subscribe(self, context: str, first: int | None = None) -> Subscription[Any]:
        """Subscribes to a context's outputs, from the one numbered `first`, or else from now on.

        It returns once a node has confirmed, so the outputs of every event sent after that will be seen.
        """
        self._check_open()
        check_path(context)
        reader = Reader(None if first is None else max(int(first), 1))
        if watch := self._watches.get(context):
            if not watch.reader.is_closed:
                raise LoomError("already_subscribed", f"this client is already subscribed to {context}")
            watch.replace_reader(reader)
        else:
            watch = self._watches[context] = Watch(context, reader, self._pool)
        watch.review()
        try:
            while reader.first is None:
                if reader.error:
                    raise reader.error
                await reader.wait()
        except asyncio.CancelledError:
            reader.end(None)
            raise
        return Subscription(reader, reader.first)

    async def mirror(self, context: str) -> Mirror[Any]:
        """Mirrors a context. It returns with the first view, which reflects every event answered before this call."""
        self._check_open()
        check_path(context)
        feed = Feed(context, self._pool, self._feeds)
        mirror: Mirror[Any] = Mirror(feed)
        feed.review()
        try:
            await feed.until(lambda: feed.view is not None)
        except asyncio.CancelledError:
            mirror.close()
            raise
        return mirror

    async def attend(self, context: str, args: object = None) -> Visit:
        """Begins a visit to a context. `args` are those of its `#[on_join]` method, which may refuse."""
        session = self.session()
        joined = await session.call_following(context, "loom.attend", args)
        return Visit(joined.value["visit"], joined.path, session, self.subscribe)

    def feed(self, name: str, consumer: str) -> Batches[Any]:
        """Reads a feed from where `consumer` last acknowledged, and gets each record at least once.

        That takes the token of a server or an operator.
        """
        return consume(self.session(), name, consumer)

    def time(self) -> int:
        """The cluster's time, in Unix ms."""
        return int(self._pool.clock.now() * 1000)

    async def close(self) -> None:
        """Ends all connections. Whatever is unanswered fails with `closed`; the calls may yet take effect."""
        self._is_closed = True
        error = LoomError("closed", "the client is closed")
        for outbox in self._busy.values():
            outbox.abandon(error)
        for watch in self._watches.values():
            watch.reader.end(error)
        for feed in list(self._feeds.live):
            feed.end(error)
        await self._pool.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise LoomError("closed", "the client is closed")

    def _handle_message(self, link: Link, message: Message) -> None:
        if message.get("op") == "reply":
            if (outbox := self._busy.get(message["client"])) is not None:
                outbox.handle_reply(link, message)
        elif message.get("id"):
            if feed := self._feeds.by_id.get(message["id"]):
                feed.handle_message(link, message)
        elif message.get("context"):
            if watch := self._watches.get(message["context"]):
                watch.handle_message(link, message)
        elif message.get("op") == "error":
            log.warning("%s refused a frame: %s", link.address, message.get("error"))

    def _refuse_all(self) -> None:
        """The client goes on dialling, since the fault may be a node's."""

        def error(has_begun: bool) -> LoomError:
            why = "the nodes refuse the token, and an earlier copy of a call may have taken effect"
            return (Ended if has_begun else Refused)("unauthorized", why)

        for outbox in self._busy.values():
            outbox.abandon(error(False))
        for watch in self._watches.values():
            watch.reader.end(error(watch.reader.first is not None))
        for feed in list(self._feeds.live):
            feed.end(error(feed.view is not None))

    def _review(self) -> None:
        if self._pool.is_locked_out():
            self._refuse_all()
        for outbox in list(self._busy.values()):
            outbox.review()
        self._watches = {context: watch for context, watch in self._watches.items() if watch.review()}
        for feed in self._feeds.live:
            feed.review()
        self._reviewed.set()
        is_connected = self._pool.primary is not None and self._pool.is_responsive(self._pool.primary)
        if is_connected != self._is_connected and self._on_connection_change:
            asyncio.get_running_loop().call_soon(self._on_connection_change, is_connected)
        self._is_connected = is_connected
