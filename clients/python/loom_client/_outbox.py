"""The client's half of the protocol's rules on order and overload: one session's unanswered calls.

A session changes connection in two cases only: it has nothing in flight, or it sends everything unanswered again.
"""

import asyncio
import math
import secrets
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from time import monotonic

from ._errors import LoomError, Refused, given_up
from ._link import Link, Message
from ._pool import OVERDUE, PATIENCE, Pool

# The most unanswered calls that a session holds. A further one fails with `backlog`.
MAX_OPEN_CALLS = 4096
# A session's window until a node tells it another, and the widest that it uses. Further calls wait, unsent.
WIDEST_WINDOW = 256
# A correction of the clock by less than this may be the network's delay.
CLOCK_SLACK = 1.0
# A session that is stranded tells the pool so this often, since its node may hold a call for seconds.
REMINDER = 0.5
MISDATED = "the call was dated by a wrong clock, and an earlier copy of it may have taken effect"
OTHER_CALLER = "the token is now another caller's, and an earlier copy of the call may have taken effect"


@dataclass(slots=True, eq=False)
class Call:
    to: str
    # The event and its arguments as JSON, so that the caller's later changes to them can't alter a duplicate.
    fields: str
    deadline: float
    # Takes the reply, which is never a retryable error.
    settle: Callable[[Message | LoomError], None]
    at: int = 0
    # The copies that were sent and not declined. While there is none, the event has certainly not been applied.
    copies: int = 0


class Outbox:
    def __init__(self, pool: Pool, busy: dict[str, "Outbox"]) -> None:
        """It is in `busy` only while it has open calls, so that an idle session can be garbage."""
        # Being random, no name is ever used twice.
        self._name = secrets.token_urlsafe(12)
        self._pool = pool
        self._busy = busy
        # A call gets its `seq` when it is first sent, so giving up an unsent one leaves no hole.
        self._unsent: deque[Call] = deque()
        self._numbered: dict[int, Call] = {}
        # Those of `_numbered` that have not been sent since the last retryable error or new connection.
        self._due: dict[int, Call] = {}
        self._latest_seq = 0
        # No unsent call has an earlier deadline.
        self._next_deadline = math.inf
        # Rounds of sending again since the last outcome.
        self._setbacks = 0
        # When it last told the pool that its patience had run out, if it has found no sound link since.
        self._stranded_at: float | None = None
        # Nothing is sent before this, since the node would refuse it.
        self._wait_until: float | None = None
        # The wait is the pause that came with a declined call, so nothing cuts it short.
        self._is_paused = False
        self._window = WIDEST_WINDOW
        self._link: Link | None = None
        # The subject and role under which it last sent. Its event ids are that caller's.
        self._caller = ""
        # When it last sent a call while it had none in flight.
        self._sent_at = 0.0
        # When it last had an outcome, became busy or changed connection.
        self._progress_at = 0.0

    def push(self, call: Call) -> None:
        if len(self) >= MAX_OPEN_CALLS:
            raise LoomError("backlog", "too many calls are unanswered; await some before sending more")
        if len(self) == 0:
            self._use(self._pool.route(call.to) or self._pool.if_sound(self._link))
            self._busy[self._name] = self
        self._unsent.append(call)
        self._next_deadline = min(self._next_deadline, call.deadline)
        self._send()

    def __len__(self) -> int:
        return len(self._numbered) + len(self._unsent)

    def handle_reply(self, link: Link, reply: Message) -> None:
        call = self._numbered.get(reply["seq"])
        error = reply.get("error")
        # An error speaks only of one copy of a call, and the copy that counts is on the session's connection.
        if not call or (error and link is not self._link):
            return
        if not (error and error.get("retry")):
            self._pool.handle_service(link, "call")
        if reply.get("via"):
            self._pool.handle_via(reply["via"], None if error else call.to)
        if reply.get("window") and link is self._link:
            self._window = min(reply["window"], WIDEST_WINDOW)
        if error and error.get("early") and self._is_misdated(call):
            error = reply["error"] = {"code": "expired", "message": MISDATED}
        if error and error.get("retry"):
            self._handle_retryable(call, error)
        else:
            if error and call.copies == 1:
                error["taken"] = False
            self._remove(reply["seq"]).settle(reply)
            self._setbacks, self._stranded_at = 0, None
            self._progress_at = monotonic()
        self._send()

    def review(self) -> None:
        """Leaves a connection that gives no answer of any kind, and does whatever else time has made due."""
        is_overdue = self._in_flight() and self._pool.waited_since(max(self._progress_at, self._sent_at)) > OVERDUE
        # A silent link may be bringing a large answer, and is the pool's to judge.
        if self._link and is_overdue and not self._link.silences:
            self._pool.suspect(self._link, "call")
            self._use(None)
        elif self._link and self._link.is_open and self._stranded_at is not None:
            if monotonic() - self._stranded_at > REMINDER:
                self._strand(self._link)
            if not self._pool.if_sound(self._link) and self._pool.if_sound(self._pool.primary):
                self._use(None)
        self._send()

    def _strand(self, link: Link) -> None:
        self._stranded_at = monotonic()
        self._pool.suspect(link, "call")

    def abandon(self, error: LoomError) -> None:
        for seq in list(self._numbered):
            self._remove(seq).settle(error)
        while self._unsent:
            self._unsent.popleft().settle(error)

    def _is_misdated(self, call: Call) -> bool:
        # A call's `at` never changes, so one that a wrong clock has dated would hold up its session until then.
        # It goes only once it is the oldest, so that the next `ack` covers it.
        return call is next(iter(self._numbered.values())) and call.at / 1000 > self._pool.clock.now() + CLOCK_SLACK

    def _in_flight(self) -> int:
        return len(self._numbered) - len(self._due)

    def _remove(self, seq: int) -> Call:
        self._due.pop(seq, None)
        return self._numbered.pop(seq)

    def _handle_retryable(self, call: Call, error: Message) -> None:
        is_declined = error.get("taken") is False
        if is_declined:
            call.copies = max(call.copies - 1, 0)
        # One error usually brings others for the calls behind it, and those share the wait.
        if self._wait_until is not None and (self._is_paused or not is_declined):
            return
        now = monotonic()
        self._wait_until = max(self._wait_until or now, now + self._pool.backoff(self._setbacks, error))
        self._is_paused = is_declined
        self._setbacks += 1
        self._due = dict(self._numbered)
        # No other node would shorten the wait for an overloaded shard.
        if error["code"] == "overloaded":
            self._progress_at, self._stranded_at = self._wait_until, None
        asyncio.get_running_loop().call_later(self._wait_until - now, self._send)

    def _use(self, link: Link | None) -> None:
        """Starts afresh on a connection: whatever is unanswered will be sent there, lowest first."""
        self._link = link
        if self._pool.if_sound(link):
            self._stranded_at = None
        self._due = dict(self._numbered)
        if not self._is_paused:
            self._wait_until = None
        self._progress_at = max(monotonic(), self._wait_until or 0)

    def _give_up_late(self, now: float) -> None:
        late = []
        # A declined call goes only once it is the oldest, so that the next `ack` covers it.
        while self._numbered:
            seq, oldest = next(iter(self._numbered.items()))
            if oldest.copies > 0 or oldest.deadline >= max(now, self._wait_until or now):
                break
            late.append(self._remove(seq))
        if now > self._next_deadline:
            late += [call for call in self._unsent if now > call.deadline]
            self._unsent = deque(call for call in self._unsent if now <= call.deadline)
            self._next_deadline = min((call.deadline for call in self._unsent), default=math.inf)
        for call in late:
            call.settle(given_up())

    def _send(self) -> None:
        self._pool.notice_waking()
        now = monotonic()
        self._give_up_late(now)
        if len(self) == 0:
            self._busy.pop(self._name, None)
            self._stranded_at = None
            return
        if self._wait_until is not None and now >= self._wait_until:
            self._wait_until = None
            self._is_paused = False
            if self._link and now - self._progress_at > PATIENCE:
                self._strand(self._link)
                if self._pool.primary is not self._link:
                    self._use(None)
        if not self._link or self._link.is_closed:
            self._use(self._pool.primary)
        while self._link and self._wait_until is None and (self._due or self._unsent):
            # Under another caller a call would be a new event. Those behind it could overtake it, so they fail too.
            if self._caller != self._link.caller and any(call.copies for call in self._numbered.values()):
                self.abandon(Refused("unauthorized", OTHER_CALLER))
                return
            self._caller = self._link.caller
            is_in_doubt = bool(self._due) and next(iter(self._due.values())).copies > 0
            if self._in_flight() >= self._window or not self._link.has_room(self._send, is_in_doubt):
                return
            # The time for which a window has held it back is not the node's silence.
            if self._in_flight() == 0:
                self._sent_at = now
            self._send_next(self._link)

    def _send_next(self, link: Link) -> None:
        if self._due:
            seq = next(iter(self._due))
            call = self._due.pop(seq)
        else:
            seq = self._latest_seq = self._latest_seq + 1
            call = self._numbered[seq] = self._unsent.popleft()
            call.at = int(self._pool.clock.now() * 1000)
        call.copies += 1
        event_id = f'"client":"{self._name}","seq":{seq},"at":{call.at},"ack":{next(iter(self._numbered)) - 1}'
        link.send_call(f'{{"op":"call",{event_id},"to":"{call.to}",{call.fields}}}')
