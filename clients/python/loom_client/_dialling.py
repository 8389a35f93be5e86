"""Reaches a `host:port`. Names are resolved apart from dialling, and their addresses are raced, much as in RFC 8305."""

import asyncio
import contextlib
import ipaddress
import itertools
import socket
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from time import monotonic
from typing import Literal

from websockets.asyncio.client import ClientConnection
from websockets.exceptions import InvalidStatus

from ._address import Address

# Enough for a resolver that gives each of three name servers 5 s, twice.
LOOK_UP_TIMEOUT = 30.0
# A healthy name server answers within this time. After it, a dial goes on with the last good addresses.
LOOK_UP_GRACE = 0.05
# How long an address is tried before the next is tried beside it. It doubles, since the network may just be slow.
FIRST_HEAD_START = 0.25
MAX_HEAD_START = 1.0

Handshake = Callable[[socket.socket], Awaitable[ClientConnection]]
# Which of a name's addresses comes first: the one that has worked last, or the one that was dialled longest ago. A
# client that needs another node takes them in turn, since a node that is cut off says `hello` as quickly as any.
Order = Literal["as before", "in turn"]


class Dialler:
    """Dials one `host:port`, and keeps its last good addresses for when the name server is down."""

    def __init__(self, address: Address, has_tls: bool) -> None:
        self.url = address.url(has_tls)
        self._address = address
        self._found: list[str] = []
        self._worked: str | None = None
        # The addresses that have been dialled, the latest last.
        self._dialled: list[str] = []
        self._look_up: Future[list[str]] | None = None
        self._asked_at = 0.0

    async def dial(self, order: Order, shake_hands: Handshake, timeout: float) -> ClientConnection:
        """Returns the first connection whose handshake succeeds. Each address has `timeout` seconds."""

        async def attempt(host: str) -> ClientConnection:
            self._dialled = [*(it for it in self._dialled if it != host and it in self._found), host]
            async with asyncio.timeout(timeout):
                return await shake_hands(await connect_to(host, self._address.port))

        untried = await self._resolve(self._address.host, order)
        attempts: dict[asyncio.Task[ClientConnection], str] = {}
        head_start = FIRST_HEAD_START
        try:
            while True:
                if untried:
                    attempts[asyncio.create_task(attempt(untried[0]))] = untried[0]
                    del untried[0]
                wait = head_start if untried else None
                ended, _ = await asyncio.wait(attempts, timeout=wait, return_when=asyncio.FIRST_COMPLETED)
                if not ended:
                    head_start = min(2 * head_start, MAX_HEAD_START)
                for task in ended:
                    host = attempts.pop(task)
                    fault = task.exception()
                    if fault is None:
                        self._worked = host
                        return task.result()
                    # Every node would refuse that token.
                    if not (untried or attempts) or (isinstance(fault, InvalidStatus) and is_refusal(fault)):
                        raise fault
        finally:
            for task in attempts:
                task.add_done_callback(discard)
                task.cancel()

    async def _resolve(self, host: str, order: Order) -> list[str]:
        with contextlib.suppress(ValueError):
            return [str(ipaddress.ip_address(host))]
        if self._look_up is None or self._look_up.done():
            self._look_up = self._start_look_up(host)
        look_up = self._look_up
        deadline = self._asked_at + LOOK_UP_GRACE if self._found else monotonic() + LOOK_UP_TIMEOUT
        # It is polled, so that its thread needs no event loop, which may have ended by then.
        while not look_up.done() and monotonic() < deadline:
            await asyncio.sleep(LOOK_UP_GRACE / 10)
        if not self._found:
            raise (look_up.done() and look_up.exception()) or TimeoutError("the name server has not answered")
        # If the name has left the address that has worked, that comes last: a name server can be wrong.
        worked = [self._worked] if self._worked else []
        found = self._found
        first = [*(it for it in found if it not in self._dialled), *self._dialled] if order == "in turn" else worked
        return list(dict.fromkeys([*(it for it in first if it in found), *found, *worked]))

    def _start_look_up(self, host: str) -> Future[list[str]]:
        look_up: Future[list[str]] = Future()

        def run() -> None:
            try:
                self._found = addresses_of(host)
                look_up.set_result(self._found)
            except (OSError, UnicodeError) as fault:
                look_up.set_exception(fault)

        self._asked_at = monotonic()
        # The event loop's own threads would keep the program from ending during an outage.
        threading.Thread(target=run, name="loom-resolver", daemon=True).start()
        return look_up


def is_refusal(fault: InvalidStatus) -> bool:
    return fault.response.status_code == 401


def addresses_of(host: str) -> list[str]:
    """The two families take turns, since a broken route takes all addresses of one."""
    found = [str(entry[4][0]) for entry in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
    first = [it for it in found if (":" in it) == (":" in found[0])]
    second = [it for it in found if it not in first]
    return [it for pair in itertools.zip_longest(first, second) for it in pair if it]


async def connect_to(host: str, port: int) -> socket.socket:
    opened = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        opened.setblocking(False)
        await asyncio.get_running_loop().sock_connect(opened, (host, port))
    except BaseException:
        opened.close()
        raise
    return opened


def discard(attempt: asyncio.Task[ClientConnection]) -> None:
    if not attempt.cancelled() and attempt.exception() is None:
        attempt.result().transport.abort()
