"""What a node needs to take a call: the cluster's time, and a token that has not expired."""

import asyncio
import base64
import json
import math
import time
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import Any

TokenSource = str | Callable[[], Awaitable[str]]

# The source of tokens is asked no more often than this, even if it fails or gives expired ones.
SHORTEST_USE = 0.5
FETCH_TIMEOUT = 10.0


class Clock:
    """The latest `hello`, carried forward. Every ping brings another, so a machine's sleep is soon made good."""

    def __init__(self) -> None:
        self._offset = time.time() - monotonic()

    def now(self) -> float:
        return monotonic() + self._offset

    def correct(self, cluster_ms: int) -> None:
        self._offset = cluster_ms / 1000 - monotonic()


class Tokens:
    """Keeps one fresh token for all of a client's connections."""

    def __init__(self, source: TokenSource, clock: Clock) -> None:
        self._source = source
        self._clock = clock
        self._lock = asyncio.Lock()
        self._token: str | None = None
        self._fault = ""
        self._expires_at = 0.0
        self._asked_at = -math.inf

    async def get(self) -> str:
        """A token with at least half its life left, if the source gives one; or else the last one while it lasts."""
        async with self._lock:
            if monotonic() - self._asked_at >= max(self._expires_at - self._clock.now(), SHORTEST_USE):
                await self._fetch()
        if self._token is None:
            raise ConnectionError(f"no token could be had: {self._fault}")
        return self._token

    async def _fetch(self) -> None:
        try:
            async with asyncio.timeout(FETCH_TIMEOUT):
                self._token = self._source if isinstance(self._source, str) else await self._source()
            self._expires_at = _claims_of(self._token).get("exp", math.inf)
        except Exception as fault:
            self._fault = repr(fault)
            if self._expires_at <= self._clock.now():
                self._token = None
        self._asked_at = monotonic()


def caller_of(token: str) -> str:
    """Equal for two tokens only if they have the same subject and role."""
    claims = _claims_of(token)
    return f"{claims.get('role')}:{claims['sub']}" if "sub" in claims else token


def _claims_of(token: str) -> dict[str, Any]:
    try:
        return dict(json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "==")))
    except (IndexError, TypeError, ValueError):
        return {}
