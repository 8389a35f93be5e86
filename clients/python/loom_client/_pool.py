"""The nodes that a client knows of: which to dial, and which to use.

One connection, the *primary*, is always kept. Others are opened to follow `via`, and closed when unused.

Leaving a node costs a handshake, and every unanswered call again. If it is the network that is short of packets, that
is the worst thing to do, and thousands of clients do it at once. So a silent connection is given up only for one that
works, and a client that has seen its network *strained* is slower to look for one.

A *given* address, one of the client's arguments, may be a load balancer, and the only one that can be reached. So it is
dialled again while its connections are in trouble, until it leads to a node that is not, and no dial of a *hint* from
`via` delays it.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from ssl import SSLContext
from time import monotonic
from typing import Literal

from ._address import Address
from ._credentials import Clock, Tokens, TokenSource
from ._dialling import Dialler, Order
from ._errors import LoomError, Refused
from ._link import Link, Message
from ._roaming import Errand, Roaming, jittered

# Further addresses in `via` are ignored.
MAX_KNOWN_NODES = 4096
# When this many routes are known they are all forgotten, at the cost of one extra hop each.
MAX_ROUTES = 1 << 16
# Routes are looked for among so many of a context's lineage. All of a long path's would take quadratic time.
ROUTE_DEPTH = 4
# With more routes than this, they don't follow feeds. A server would stall, looking through all for each feed.
MAX_ROUTES_TO_FOLLOW = 1024
TICK = 0.05
# While there is no primary, another node is dialled after this long, without waiting for the earlier ones. The wait
# doubles with each further dial that is under way, since it is then more likely the network that is slow.
FIRST_HEDGE = 0.2
MAX_HEDGE = 2.0
# While a dial of a given address hangs, another begins after this long. The first may be of a network that is gone.
DIAL_AGAIN_AFTER = 1.5
# The wait before dialling a node again doubles from the first to the last of these.
FIRST_REDIAL = 0.1
MAX_REDIAL = 1.5
# After retryable errors and nothing else for this long, a node may be cut off from the others.
PATIENCE = 2.0
# Such a node is avoided for a whole roam.
SUSPICION = 7.0
# An address that has two links which answer is dialled again only for this long after one has failed the client.
SEARCH_LASTS = 3.0
# The client waits up to this long between such dials.
SEARCH_INTERVAL = 1.0
# A node that has turned a feed away is avoided for this long, in which several more can be tried.
SHUN = 30.0
# A node answers within 5 s. After this long a request is taken as lost.
OVERDUE = 6.0
# A link carries a feed if one has been found there this lately. Every tick looks at them all.
FEED_LASTS = 1.0
# A link whose feeds have left is closed once it has been unused for the first of these, and any other after the second.
LEFT_LIFETIME = 6.0
UNUSED_LIFETIME = 60.0
# A network counts as strained for this long after the last sign. The allowed silence, and the waits before a ping and
# between dials, are then so many times as long. That still keeps a failover within 10 s.
STRAIN_LASTS = 10.0
PATIENCE_UNDER_STRAIN = 4
# After so many times the allowed silence, a connection is closed even if there is no other.
MAX_SILENCE = 7
# A connection has *stalled* if it falls silent before an answer would be overdue, unless it had settled.
# After so many stalls in a row, silence is borne for a while. That doubles with each further one, but only for a node
# that has stalled and come back, and so is more likely slow to reach than failing.
STALLS_BEFORE_GRACE = 3


@dataclass
class _Node:
    address: str
    dialler: Dialler
    is_given: bool
    # Only a given address has more than one.
    links: list[Link] = field(default_factory=list)
    # Whether any link to it has opened.
    has_worked: bool = False
    # Until when each node behind it is avoided, by the name in its `hello`.
    suspects: dict[str, float] = field(default_factory=dict)
    suspected_at: float = -math.inf
    # At first a random time in the past, so that clients spread over the nodes.
    redial_at: float = field(default_factory=lambda: -random.random())
    # Connections in a row that failed or soon ended.
    failures: int = 0
    last_fault: str | None = None
    # How its latest dial ended, if no link has opened since.
    last_dial: Literal["failed", "unauthorized"] | None = None


class Pool:
    def __init__(
        self,
        addresses: Iterable[Address],
        token: TokenSource | None,
        tls: SSLContext | None,
        silence: float,
        max_connections: int,
        on_message: Callable[[Link, Message], None],
        review: Callable[[], None],
    ) -> None:
        """`review` is called at every tick, and soon after a link has opened or closed."""
        self.clock = Clock()
        self.tokens = None if token is None else Tokens(token, self.clock)
        self.tls = tls
        self.silence = silence
        # An open connection for whatever has no better place.
        self.primary: Link | None = None
        # The node that has served the client last, or has since been named as the one that would.
        self._base: str | None = None
        self._roaming = Roaming()
        # Where nodes have said that contexts are best watched.
        self._feed_routes: dict[str, str] = {}
        self._max_connections = max_connections
        self._on_message = on_message
        self._review = review
        self._nodes: dict[str, _Node] = {}
        for address in addresses:
            self._learn(address, is_given=True)
        self._routes: dict[str, str] = {}
        # The links that were dialled to be the primary, and are not open yet.
        self._candidates: set[Link] = set()
        # When the next given address may be dialled to be the primary, and when the next hint.
        self._next_hedge = self._next_hint_hedge = -math.inf
        # When an address that has two links which answer may next be dialled.
        self._next_search = -math.inf
        self._strained_until = -math.inf
        # When the latest spell of haste began. There is one in every `STRAIN_LASTS` at most, for the allowed silence.
        self._hasty_from = -math.inf
        self._last_silence = ("", -math.inf)
        # Since when some node's latest dial has been a refusal of the token.
        self._refused_since = -math.inf
        self._stalls = 0
        # The addresses that those were at, each once, and the latest last.
        self._stalled: list[str] = []
        # About when the connection that was last closed for its silence fell silent.
        self._fell_silent_at = -math.inf
        # When the latest grace began.
        self._grace_from = -math.inf
        self._is_closed = False
        self._loop = asyncio.get_running_loop()
        self._next_tick = self._loop.call_soon(self._tick)

    def route(self, context: str) -> Link | None:
        """The sound connection that serves `context` without a further hop, as far as its route or an owner's tells."""
        return self.link_to(next(filter(None, map(self._routes.get, _lineage(context))), None))

    def link_for_feed(self, context: str, present: Link | None = None) -> Link | None:
        """The connection on which to watch `context`, which is kept open for that."""
        # A visit is kept as well at any node, so it holds no connection open.
        if "/loom.visit:" in context:
            return self.primary
        link = self.link_to(self._feed_routes.get(context)) or self.if_sound(present) or self.primary
        if link:
            if link.fed_at is None and self._max_connections > 1:
                link.send({"op": "guide"})
            link.fed_at = link.used_at = monotonic()
        return link

    def link_to(self, address: str | None) -> Link | None:
        node = self._nodes.get(address or "")
        return next(filter(self.if_sound, node.links), None) if node else None

    def if_sound(self, link: Link | None) -> Link | None:
        """The link, if it is open, not silent, and its node is not under suspicion."""
        if link and self.is_responsive(link) and monotonic() >= link.suspect_until:
            return link
        return None

    def is_responsive(self, link: Link) -> bool:
        return link.is_open and (link.silences < self.patience() or monotonic() < self._grace_until(link))

    def waited_since(self, time: float) -> float:
        """For how long an answer has been awaited, not counting what a large message may need to cross."""
        return monotonic() - max(time, self._grace_until(self.primary) if self.primary else time)

    def failure(self) -> LoomError | None:
        """What went wrong with each node, once all have failed."""
        nodes = self._trusted()
        if any(node.last_fault is None for node in nodes):
            return None
        if refuser := next((node for node in nodes if node.last_dial == "unauthorized"), None):
            return Refused("unauthorized", f"{refuser.address}: {refuser.last_fault}")
        faults = "; ".join(f"{node.address}: {node.last_fault}" for node in nodes)
        return LoomError("unreachable", f"no node answers: {faults}")

    def is_locked_out(self) -> bool:
        """Whether every node has been tried in vain, and one has refused a token that can't be replaced."""
        if self.primary or not self.tokens or not self.tokens.is_fixed:
            return False
        dials = {node.last_dial for node in self._trusted()}
        return "unauthorized" in dials and None not in dials

    def patience(self) -> int:
        return PATIENCE_UNDER_STRAIN if monotonic() < self._strained_until else 1

    def is_hasty(self) -> bool:
        """Whether a link that is owed a reply may call its node silent early."""
        return self.patience() == 1 and not self.silence <= monotonic() - self._hasty_from < STRAIN_LASTS

    def notice_waking(self) -> None:
        """After the machine's sleep, its connections are probably dead, and its network is another.

        Its clock is wrong until a `hello` comes, and without a link no call is dated.
        """
        if not self.clock.has_slept():
            return
        self._next_hedge = self._strained_until = -math.inf
        for node in self._nodes.values():
            node.failures, node.redial_at = 0, -random.random()
        for link in self._links():
            link.close("this machine has slept")

    def handle_service(self, link: Link, errand: Errand) -> None:
        self._base = link.address
        link.has_failed = False
        self._roaming.handle_service(errand)

    def suspect(self, link: Link, errand: Errand, seconds: float = SUSPICION) -> None:
        course = self._roaming.handle_setback(errand)
        link.has_failed = True
        if course == "leave":
            node, now = self._nodes[link.address], monotonic()
            node.suspects = {name: until for name, until in node.suspects.items() if until > now}
            link.suspect_until = node.suspects[link.node_name] = max(link.suspect_until, now + seconds)
            for twin in node.links:
                if twin.node_name == link.node_name:
                    twin.suspect_until = link.suspect_until
            link.suspected_at = node.suspected_at = now
        elif course == "return":
            for node in self._nodes.values():
                node.suspects.clear()
            for other in self._links():
                other.suspect_until = -math.inf
        self._choose_primary()

    def pause(self, longest: float) -> float:
        """The pause after a retryable error, for a sender that has backed off to `longest`."""
        return self._roaming.pause(longest)

    def backoff(self, setbacks: int, error: Message) -> float:
        """The wait after a retryable error. Its bound doubles from 10 to 200 ms, unless the node asks for longer."""
        longest = min(10 << min(setbacks, 8), 200) / 1000
        return max(self.pause(longest), int(error.get("after_ms") or 0) / 1000)

    def shun(self, link: Link) -> None:
        """Its node can't serve a subscription or a mirror."""
        self.suspect(link, "feed", SHUN)

    def knows_several(self) -> bool:
        return len(self._trusted()) > 1

    def handle_via(self, address: str, context: str | None) -> None:
        """With an error there is no `context`: the address is not its host, only another node to try."""
        if context is None:
            if not self._roaming.is_staying():
                self._reach(address)
            return
        self._base = address
        if len(self._routes) >= MAX_ROUTES:
            self._routes.clear()
        # Most contexts are with their owners, so one reply teaches the way to a whole room, and a guess for its region.
        for height, path in enumerate(_lineage(context)):
            if height < 2 or path not in self._routes:
                self._routes[path] = address
        self.save_hop(address)

    def save_hop(self, address: str) -> None:
        # That is not worth a handshake over a starved network.
        if self.patience() == 1:
            self._reach(address)

    def handle_opened(self, link: Link) -> None:
        for node in self._nodes.values():
            node.last_dial = None
        node = self._nodes[link.address]
        node.has_worked = True
        link.suspect_until = node.suspects.get(link.node_name, -math.inf)
        if link in self._candidates:
            self._candidates.remove(link)
            if self.if_sound(self.primary):
                link.close("another node answered first")
                return
            others = [other for other in node.links if other is not link and self.is_responsive(other)]
            if len(others) > 1:
                if any(other.node_name == link.node_name for other in others):
                    self._roaming.handle_repeat()
                    node.failures = 0
                    link.close("it leads to the same node")
                    return
                min(others, key=lambda other: other.suspected_at).close("the node does not serve")
            # A slow handshake alone is no sign: a first connection often has one.
            follows_silence = link.opened_at - self._last_silence[1] < STRAIN_LASTS
            if follows_silence and link.opened_at - link.dialled_at > self.silence:
                self._note_strain()
        self._choose_primary()
        # Their nodes may have a crowd to greet, and spend nothing on a dial that has been given up.
        while self._candidates and self.if_sound(self.primary):
            self._candidates.pop().close("another node answered first")
        self._tick_soon()

    def handle_message(self, link: Link, message: Message) -> None:
        if message.get("op") == "via":
            self._handle_feed_via(message.get("via") or link.address, message["context"])
        else:
            self._on_message(link, message)

    def _handle_feed_via(self, address: str, context: str) -> None:
        """A node has said where to watch `context`. Calls within it go there too, until a reply says otherwise."""
        self.handle_via(address, context)
        if len(self._routes) <= MAX_ROUTES_TO_FOLLOW:
            self._routes.update({target: address for target in self._routes if target.startswith(f"{context}/")})
        if len(self._feed_routes) == MAX_ROUTES:
            self._feed_routes.clear()
        self._feed_routes[context] = address

    def _follow_feeds(self) -> None:
        """The primary goes where the feeds are, so that a player is left with one connection."""
        fed = [link for link in self._links() if link.fed_at is not None and monotonic() - link.fed_at < FEED_LASTS]
        if self.primary not in fed and (best := next(filter(self.if_sound, fed), None)):
            self.primary = best
            best.has_been_primary = True

    def handle_silence(self, link: Link) -> None:
        if monotonic() - self._hasty_from >= STRAIN_LASTS:
            self._hasty_from = monotonic()
        left, at = self._last_silence
        self._last_silence = (link.address, monotonic())
        # A move has not helped. Nodes that fail together say nothing about the network, nor does one that flaps.
        has_moved = at <= link.opened_at and (left != link.address or not self.knows_several())
        if has_moved and not link.has_settled and monotonic() - at < STRAIN_LASTS:
            self._note_strain()
        self._tick_soon()

    def handle_late_answer(self) -> None:
        """A silent node has spoken before any other could be reached, so the fault was on the way."""
        self._note_strain()

    def handle_closed(self, link: Link, why: str) -> None:
        now = monotonic()
        node = self._nodes[link.address]
        if now - link.opened_at > MAX_REDIAL:
            node.failures = 0
        # The jitter keeps a dead node's clients from all coming back at once.
        wait = min(FIRST_REDIAL * 2 ** min(node.failures, 8), MAX_REDIAL)
        node.redial_at = now + jittered(wait)
        node.failures += 1
        node.links.remove(link)
        node.last_fault = why
        if link.opened_at == math.inf:
            self._note_failed_dial(node, link)
        # A lost primary or a refused dial is followed by another dial at once. A dial that ran out of time is not.
        if link is self.primary or (link in self._candidates and now - link.dialled_at < MAX_HEDGE):
            self._next_hedge = self._next_hint_hedge = now
        self._candidates.discard(link)
        self._choose_primary()
        self._tick_soon()

    async def close(self) -> None:
        self._is_closed = True
        self._next_tick.cancel()
        links = self._links()
        for link in links:
            link.close("the client is closed")
        await asyncio.gather(*(link.task for link in links), return_exceptions=True)

    def _tick_soon(self) -> None:
        if not self._is_closed:
            self._next_tick.cancel()
            self._next_tick = self._loop.call_soon(self._tick)

    def _tick(self) -> None:
        self._next_tick = self._loop.call_later(TICK, self._tick)
        self.notice_waking()
        links = self._links()
        has_choice = any(self.is_responsive(link) for link in links)
        allowed = self.patience() if has_choice else MAX_SILENCE
        if not self._roaming.is_staying():
            self._follow_feeds()
        elif self._base:
            self._reach(self._base)
        for link in links:
            lifetime = UNUSED_LIFETIME if link.fed_at is None else LEFT_LIFETIME
            # A link that is kept through a stay would be tried after it, in place of a node that has not failed yet.
            is_spent = (link.has_failed and self._roaming.is_staying()) or monotonic() - link.used_at > lifetime
            if link.silences >= allowed and monotonic() >= self._grace_until(link):
                self._count_stall(link)
                link.close("the node is silent")
            elif link is not self.primary and is_spent:
                link.close("no longer needed")
        self._choose_primary()
        if not self.if_sound(self.primary):
            self._dial_candidate(is_given=True)
            self._dial_candidate(is_given=False)
        self._review()

    def _count_stall(self, link: Link) -> None:
        # A message that takes longer to cross than the allowed silence stalls every connection soon after it opens.
        # It comes to the primary next, and a node that flaps does not.
        # Connections that fall silent together count once.
        if not link.has_been_primary or link.opened_at < self._fell_silent_at:
            return
        self._fell_silent_at = monotonic() - link.silences * self.silence
        # The quiet before the ping was silence too.
        if link.has_settled or self._fell_silent_at - link.opened_at >= OVERDUE + PATIENCE_UNDER_STRAIN * self.silence:
            self._stalls, self._stalled = 0, []
            return
        if self._stalls <= STALLS_BEFORE_GRACE or link.address in self._stalled:
            self._stalls += 1
        self._stalled = [address for address in self._stalled if address != link.address] + [link.address]
        self._grace_from = monotonic()

    def _note_failed_dial(self, node: _Node, link: Link) -> None:
        """A failure counts only if its dial began after the first refusal. The network may have been down before."""
        if link.was_refused and all(it.last_dial != "unauthorized" for it in self._nodes.values()):
            self._refused_since = monotonic()
            for it in self._nodes.values():
                it.last_dial = None
        if link.was_refused:
            node.last_dial = "unauthorized"
        elif link.dialled_at >= self._refused_since:
            node.last_dial = "failed"

    def _grace_until(self, link: Link) -> float:
        """Until then the link does not count as silent."""
        if self._stalls < STALLS_BEFORE_GRACE or link.has_settled:
            return -math.inf
        doublings = self._stalls if link.address in self._stalled else STALLS_BEFORE_GRACE
        return self._grace_from + self.silence * 2.0**doublings

    def _dial_candidate(self, is_given: bool) -> None:
        """Dials a given address or a hint, if one is due."""
        now = monotonic()
        if now < (self._next_hedge if is_given else self._next_hint_hedge):
            return
        under_way = sum(self._nodes[link.address].is_given == is_given for link in self._candidates)
        due = {it.address: it for it in self._nodes.values() if it.is_given == is_given and self._is_due(it)}
        if not due:
            return
        node = min(due.values(), key=lambda node: (len(node.links), node.redial_at))
        # After several stalls, the first dial is to a node that has stalled, since only that can get a long grace.
        if self._stalls >= STALLS_BEFORE_GRACE and not under_way:
            node = next((due[it] for it in reversed(self._stalled) if it in due and not due[it].links), node)
        if node.links:
            self._next_search = now + jittered(SEARCH_INTERVAL)
        self._candidates.add(self._dial(node, "in turn"))
        first_wait = FIRST_HEDGE * self.patience()
        wait = min(first_wait * (1 << min(under_way, 8)), MAX_HEDGE)
        if not is_given:
            self._next_hint_hedge = now + wait
            return
        self._next_hedge = now + wait
        # A given address has a head start, unless it has just failed.
        if not node.last_dial:
            self._next_hint_hedge = max(self._next_hint_hedge, now + first_wait)

    def _is_due(self, node: _Node) -> bool:
        """Whether it may be dialled as the primary. Two links that answer but can't serve may point to the cluster."""
        now = monotonic()
        if now < node.redial_at or (node.links and not node.is_given):
            return False
        if any(link in self._candidates and now - link.dialled_at < DIAL_AGAIN_AFTER for link in node.links):
            return False
        is_search_due = now >= self._next_search and now - node.suspected_at < SEARCH_LASTS
        return is_search_due or sum(map(self.is_responsive, node.links)) <= 1

    def _dial(self, node: _Node, order: Order) -> Link:
        link = Link(node.address, node.dialler, order, self)
        # A further link may lead to another node.
        if not node.links:
            link.suspected_at = node.suspected_at
        node.links.append(link)
        return link

    def _learn(self, address: Address, is_given: bool) -> None:
        self._nodes[address.text] = _Node(address.text, Dialler(address, self.tls is not None), is_given)

    def _trusted(self) -> list[_Node]:
        """The nodes that were given or have worked. A hint may be out of reach for good."""
        return [node for node in self._nodes.values() if node.is_given or node.has_worked]

    def _reach(self, address: str) -> None:
        if self._max_connections > 1 and address not in self._nodes and len(self._nodes) < MAX_KNOWN_NODES:
            with contextlib.suppress(ValueError):
                self._learn(Address.parse(address), is_given=False)
        node = self._nodes.get(address)
        if node and not node.links and monotonic() >= node.redial_at and len(self._links()) < self._max_connections:
            self._dial(node, "as before")

    def _choose_primary(self) -> None:
        """Keeps a sound primary. Failing that, prefers a link that is not silent, and suspected longest ago.

        During a stay, the base comes first.
        """
        if self._roaming.is_staying() and (base := self.link_to(self._base)):
            self.primary = base
            base.has_been_primary = True
        elif not self.if_sound(self.primary):
            self.primary = min(
                (link for link in self._links() if link.is_open),
                key=lambda link: (not self.is_responsive(link), not self.if_sound(link), link.suspected_at),
                default=None,
            )
            if self.primary:
                self.primary.has_been_primary = True

    def _note_strain(self) -> None:
        self._strained_until = monotonic() + STRAIN_LASTS

    def _links(self) -> list[Link]:
        return [link for node in self._nodes.values() for link in node.links]


def _lineage(context: str) -> list[str]:
    """The context, and then its nearest owners, apart from the root."""
    paths = [context]
    while len(paths) < ROUTE_DEPTH and (owner := paths[-1].rpartition("/")[0]):
        paths.append(owner)
    return paths
