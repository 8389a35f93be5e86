"""One WebSocket to one node. It moves frames, presents tokens and notices silence; others decide all else."""

import asyncio
import contextlib
import json
import logging
import math
import socket as sockets
from collections import OrderedDict, deque
from collections.abc import Callable
from ssl import SSLContext
from time import monotonic
from typing import Any, Protocol

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import InvalidStatus
from websockets.typing import Subprotocol

from ._credentials import Clock, Tokens, caller_of, expiry_of
from ._dialling import Dialler, Order, is_refusal
from ._silence import BEATS_PER_SILENCE, Vigil

Message = dict[str, Any]

# From dialling an address to its answer, and from that to `hello`.
# The pool does not wait this long before it tries another node as well.
OPENING_TIMEOUT = 5.0
# A node answers every call within 5 s, but may answer two copies with one reply. After this long, nothing is owed.
FORGET_CALLS_AFTER = 6.0
# Even a busy connection is pinged at every so many beats, since the answer also corrects the clock.
BEATS_PER_CLOCK_CHECK = 4 * BEATS_PER_SILENCE
TOKEN_CHECK_INTERVAL = 0.25
# A frame takes no further message once it has this many characters.
FULL_FRAME_LENGTH = 64 << 10
# A result of 64 MiB may be many times as long in JSON.
MAX_FRAME_BYTES = 1 << 30
REVOKED = "the node has refused the token"

log = logging.getLogger("loom_client")


class Owner(Protocol):
    clock: Clock
    tokens: Tokens | None
    tls: SSLContext | None
    silence: float

    def patience(self) -> int: ...
    def is_hasty(self) -> bool: ...
    def notice_waking(self) -> None: ...
    def handle_opened(self, link: "Link") -> None: ...
    def handle_message(self, link: "Link", message: Message) -> None: ...
    def handle_silence(self, link: "Link") -> None: ...
    def handle_late_answer(self) -> None: ...
    def handle_closed(self, link: "Link", why: str) -> None: ...


class Link:
    def __init__(self, address: str, dialler: Dialler, order: Order, owner: Owner) -> None:
        self.address = address
        self.is_open = False
        self.is_closed = False
        self.dialled_at = self.used_at = monotonic()
        self.opened_at = math.inf
        self.has_been_primary = False
        # The node would not open it with its token.
        self.was_refused = False
        # Until then it is avoided, since its node may be cut off from the others.
        self.suspect_until = self.suspected_at = -math.inf
        # The client has run out of patience with it since it last served.
        self.has_failed = False
        # As its `hello` has told.
        self.node_name = ""
        # The subject and role of the token that was presented last.
        self.caller = ""
        self._dialler = dialler
        self._owner = owner
        self._presented = ""
        # The node has stopped taking its token. It takes no more calls, and waits for its replies.
        self._is_revoked = False
        self._unwritten: deque[str] = deque()
        self._has_unwritten = asyncio.Event()
        # When each `hello` that is still to come was asked for.
        self._pinged_at = deque([self.dialled_at])
        self._owed_replies = 0
        self._window = math.inf
        # Whom to call, in this order, when the window has room.
        self._waiting: OrderedDict[Callable[[], None], None] = OrderedDict()
        # The one that may send a call ahead of those.
        self._resumed: Callable[[], None] | None = None
        self._called_at = 0.0
        self._vigil = Vigil()
        # It has outlasted the allowed silence with every call answered.
        self._has_caught_up = False
        # It has been asked for outputs or a view.
        self._has_feeds = False
        # When it last carried a subscription or a mirror.
        self.fed_at: float | None = None
        self.task = asyncio.create_task(self._run(order))

    @property
    def silences(self) -> int:
        """For how many times the allowed silence nothing has come."""
        return self._vigil.silences

    @property
    def has_settled(self) -> bool:
        """Whether no large message can have been left over from an earlier connection."""
        return self._has_caught_up and not self._has_feeds

    def send(self, message: Message) -> None:
        """Messages sent in one turn of the event loop share a frame. Fields that are `None` are left out."""
        self.used_at = monotonic()
        self._has_feeds = True
        self._append(json.dumps({name: value for name, value in message.items() if value is not None}))

    def send_call(self, call: str) -> None:
        self._owed_replies += 1
        self.used_at = self._called_at = monotonic()
        self._append(call)

    def has_room(self, resume: Callable[[], None], is_in_doubt: bool) -> bool:
        """Whether the window has room for a call. If not, `resume` is called when its turn has come.

        A call that may have been applied goes first, since no deadline ends its wait.
        """
        is_its_turn = is_in_doubt or not self._waiting or self._resumed == resume
        self._resumed = None
        if is_its_turn and self._owed_replies < self._window:
            return True
        self._waiting[resume] = None
        if is_in_doubt:
            self._waiting.move_to_end(resume, last=False)
        return False

    def close(self, why: str) -> None:
        if self.is_closed:
            return
        self.is_open = False
        self.is_closed = True
        self.task.cancel()
        log.debug("the connection to %s ended: %s", self.address, why)
        self._owner.handle_closed(self, why)

    async def _run(self, order: Order) -> None:
        owner = self._owner
        socket = None
        try:
            token = self._presented = await owner.tokens.get() if owner.tokens else ""
            self.caller = caller_of(token)

            async def shake_hands(opened: sockets.socket) -> ClientConnection:
                began_at = monotonic()
                connection = await connect(
                    self._dialler.url,
                    subprotocols=[Subprotocol("loom.json")],
                    additional_headers={"Authorization": f"Bearer {token}"} if token else {},
                    sock=opened,
                    ssl=owner.tls,
                    proxy=None,
                    compression=None,
                    ping_interval=None,
                    max_size=MAX_FRAME_BYTES,
                )
                round_trip = (monotonic() - began_at) / (2 if owner.tls else 1)
                self._vigil.note_round_trip(round_trip * BEATS_PER_SILENCE / owner.silence)
                return connection

            socket = await self._dialler.dial(order, shake_hands, OPENING_TIMEOUT)
            async with asyncio.timeout(OPENING_TIMEOUT):
                self._receive(await socket.recv())
            if not self.is_open:
                raise ConnectionError("the first message is not `hello`")
            async with asyncio.TaskGroup() as parts:
                parts.create_task(self._write(socket))
                parts.create_task(self._watch())
                if owner.tokens:
                    parts.create_task(self._renew(owner.tokens))
                    parts.create_task(self._end_before_expiry(owner.tokens))
                while True:
                    self._receive(await socket.recv())
                    # Frames that are already buffered would otherwise keep every other task waiting.
                    await asyncio.sleep(0)
        except* Exception as faults:
            fault = faults.exceptions[0]
            why = str(fault) or repr(fault)
            if owner.tokens and isinstance(fault, InvalidStatus) and is_refusal(fault):
                self.was_refused = True
                owner.tokens.handle_refusal(self._presented)
                with contextlib.suppress(ValueError, LookupError, TypeError):
                    why = json.loads(fault.response.body)["error"]["message"]
            self.close(why)
        finally:
            # An orderly close would wait for a dead node's answer.
            if socket:
                socket.transport.abort()

    def _receive(self, frame: str | bytes) -> None:
        if self.silences > 0:
            self._owner.handle_late_answer()
        self._vigil.handle_frame()
        parsed = json.loads(frame)
        for message in parsed if isinstance(parsed, list) else [parsed]:
            op = message.get("op")
            if op == "reply" and self._owed_replies > 0:
                self._owed_replies -= 1
            if (error := message.get("error")) and self._handle_error(error):
                if op != "reply":
                    continue
                # This copy counts as declined, so the call is sent again or given up.
                error.update(retry=True, taken=False)
            if op == "window":
                self._window = 0 if self._is_revoked else max(message["calls"], 1)
            elif op == "hello":
                self._handle_hello(message["node"], message["time"])
            elif self.is_open:
                self._owner.handle_message(self, message)
        self._has_caught_up |= not self._owed_replies and monotonic() - self.opened_at >= self._owner.silence
        if self._is_revoked and not self._owed_replies:
            self.close(REVOKED)
        self._resume_waiting()

    def _handle_error(self, error: Message) -> bool:
        """True for a refusal of the token, after which calls and feeds resume elsewhere with the source's next."""
        tokens = self._owner.tokens
        is_revocation = bool(tokens and not tokens.is_fixed and error["code"] == "unauthorized")
        if tokens and is_revocation and not self._is_revoked:
            tokens.handle_refusal(self._presented)
            self._is_revoked, self._window = True, 0
            # A call whose refusal is not read would stay in doubt, and could never be given up.
            asyncio.get_running_loop().call_later(self._owner.silence, self.close, REVOKED)
        if not self.is_open:
            self.close(error["message"])
        return is_revocation

    def _handle_hello(self, node_name: str, cluster_ms: int) -> None:
        # The `hello` may have waited through the sleep.
        self._owner.notice_waking()
        if self.is_closed:
            return
        self._owner.clock.correct(cluster_ms, self._pinged_at.popleft() if self._pinged_at else monotonic())
        if not self.is_open:
            self.is_open = True
            self.node_name = node_name
            self.opened_at = monotonic()
            self._owner.handle_opened(self)

    def _resume_waiting(self) -> None:
        while self._waiting and self._owed_replies < self._window and self.is_open:
            resume = self._resumed = next(iter(self._waiting))
            del self._waiting[resume]
            resume()
        self._resumed = None

    def _append(self, message: str) -> None:
        self._unwritten.append(message)
        self._has_unwritten.set()

    async def _write(self, socket: ClientConnection) -> None:
        while True:
            await self._has_unwritten.wait()
            frame = []
            length = 0
            while self._unwritten and length < FULL_FRAME_LENGTH:
                frame.append(self._unwritten.popleft())
                length += len(frame[-1])
            if not self._unwritten:
                self._has_unwritten.clear()
            await socket.send(f"[{','.join(frame)}]")

    async def _watch(self) -> None:
        beats = 0
        while True:
            await asyncio.sleep(self._owner.silence / BEATS_PER_SILENCE)
            beats += 1
            if monotonic() - self._called_at > FORGET_CALLS_AFTER:
                self._owed_replies = 0
                self._resume_waiting()
            result = self._vigil.handle_beat(self._owed_replies > 0, self._owner.patience(), self._owner.is_hasty())
            if result == "ping" or (not self._vigil.unanswered_beats and beats % BEATS_PER_CLOCK_CHECK == 0):
                self._pinged_at.append(monotonic())
                self._append('{"op":"ping"}')
            elif result == "silent":
                self._owner.handle_silence(self)

    async def _renew(self, tokens: Tokens) -> None:
        """Presents each new token."""
        while True:
            await asyncio.sleep(TOKEN_CHECK_INTERVAL)
            token = await tokens.get()
            if token == self._presented:
                continue
            # A call may have been refused for it. If that reply were lost, later calls would have overtaken this one.
            if expiry_of(self._presented) <= self._owner.clock.now():
                raise ConnectionError("the token has expired")
            self._presented = token
            self.caller = caller_of(token)
            self._append(json.dumps({"op": "auth", "token": token}))

    async def _end_before_expiry(self, tokens: Tokens) -> None:
        """Without a token the link ends, so that calls wait and are not refused, even if the source hangs."""
        while not tokens.is_lapsing():
            await asyncio.sleep(TOKEN_CHECK_INTERVAL)
        raise ConnectionError("the token is about to expire, and no other has come")
