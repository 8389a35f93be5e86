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
MIN_USE = 0.5
FETCH_TIMEOUT = 10.0
# A token that can't be replaced is given up this long before it expires, so that no call arrives after that.
LAST_USE = 1.0
# If this machine's two clocks part by more than this, it has slept or its wall clock was set.
MAX_DRIFT = 2.0


class Clock:
    """The latest `hello`, carried forward on the steady clock."""

    def __init__(self) -> None:
        self._offset = self._wall_offset = time.time() - monotonic()

    def now(self) -> float:
        return monotonic() + self._offset

    def correct(self, cluster_ms: int, asked_at: float) -> None:
        # A `hello` that has been awaited for long, as by a suspended process, may be that old. It only bounds the time.
        least, most = cluster_ms / 1000 - monotonic(), cluster_ms / 1000 - asked_at
        self._offset = max(least, min(self._offset, most)) if most - least > MAX_DRIFT else least

    def has_slept(self) -> bool:
        """Whether the machine has slept since this was last asked. The steady clock stands still then."""
        earlier, self._wall_offset = self._wall_offset, time.time() - monotonic()
        return self._wall_offset - earlier > MAX_DRIFT


class Tokens:
    """Keeps one fresh token for all of a client's connections."""

    def __init__(self, source: TokenSource, clock: Clock) -> None:
        self._source = source
        self._clock = clock
        self._lock = asyncio.Lock()
        self.is_fixed = isinstance(source, str)
        self._token = ""
        self._is_refused = False
        # Why the latest fetch failed, if it did.
        self._fault = ""
        self._expires_at = 0.0
        self._asked_at = -math.inf

    async def get(self) -> str:
        """A token with at least half its life left, if the source gives one; or else the last one while it lasts."""
        async with self._lock:
            life_left = 0 if self._is_refused else self._expires_at - self._clock.now()
            if monotonic() - self._asked_at >= max(life_left, MIN_USE):
                await self._fetch()
        if self._fault and self._is_nearly_over():
            raise ConnectionError(f"no token could be had: {self._fault}")
        return self._token

    def is_lapsing(self) -> bool:
        """Whether the token is about to expire while the source fails, or has yet to answer."""
        return self._is_nearly_over() and (bool(self._fault) or self._lock.locked())

    def handle_refusal(self, token: str) -> None:
        """A node has refused this token, so the source is asked again, whatever its life."""
        self._is_refused |= token == self._token

    def _is_nearly_over(self) -> bool:
        return self._expires_at - self._clock.now() < LAST_USE

    async def _fetch(self) -> None:
        try:
            async with asyncio.timeout(FETCH_TIMEOUT):
                token = self._source if isinstance(self._source, str) else await self._source()
            self._expires_at = expiry_of(token)
            self._token, self._is_refused, self._fault = token, False, ""
        except Exception as fault:
            self._fault = repr(fault)
        self._asked_at = monotonic()


def caller_of(token: str) -> str:
    """Equal for two tokens only if they have the same issuer, subject, role and audience.

    A node may take the role from the last."""
    claims = _claims_of(token)
    names = ("iss", "sub", "role", "aud", "azp", "client_id")
    return json.dumps([claims.get(name) for name in names]) if "sub" in claims else token


def expiry_of(token: str) -> float:
    return float(_claims_of(token).get("exp", math.inf))


def _claims_of(token: str) -> dict[str, Any]:
    try:
        return dict(json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "==")))
    except (IndexError, TypeError, ValueError):
        return {}
