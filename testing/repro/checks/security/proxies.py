"""Behind a proxy that the operator has named, each client has its own limits, and can't choose another address."""

import contextlib
import socket
import time

from lab import Cluster, check, poll, require
from support.haproxy import (
    MODES,
    PLAYER,
    PROXIES,
    PROXY,
    STRANGER,
    Caller,
    behind_haproxy,
    claiming,
    hold_websockets,
    preamble,
)

LIMIT = 32
FLAGS = ["--address-connections", str(LIMIT)]
FORGED = [f"192.0.2.{number}" for number in range(2 * LIMIT)]


def each_mode(judge, modes=MODES):
    verdicts = {mode: judge(mode) for mode in modes}
    figures = [f"{mode}: {figure}" for mode, (_, figure) in verdicts.items()]
    return all(passed for passed, _ in verdicts.values()), "; ".join(figures)


def serve_a_player(cluster, address, source=PLAYER):
    """Whether a call and a WebSocket, each on a new connection, get through within 2 s."""
    began = time.monotonic()
    try:
        with Caller(cluster, address, source) as calling, Caller(cluster, address, source) as playing:
            got = calling.add("ada")
            playing.upgrade({}, cluster.token("ada"))
    except (OSError, ValueError) as error:  # HAProxy's own answers are not JSON.
        got = repr(error)
    took = time.monotonic() - began
    return isinstance(got, int) and took < 2, f"the player got {got} after {took:.2f} s"


@check
def shown_stranger_behind_a_proxy(control):
    """K39. Through HAProxy, a stranger without a token opens twice as many connections as one address may have, and
    claims another address on each. It must get exactly one address's share, the log must name it, and a player must be
    served. In the control the stranger dials the node itself."""

    def judge(mode):
        with behind_haproxy(mode, FLAGS) as (cluster, proxy), contextlib.ExitStack() as held:
            address = cluster.address(0) if control else proxy
            count = hold_websockets(held, cluster, address, STRANGER, FORGED)
            is_served, figure = serve_a_player(cluster, proxy)
            is_named = bool(poll(lambda: f"from={STRANGER}" in cluster.log(0), 5))
        return count == LIMIT and is_served and is_named, f"{count} held, named: {is_named}, {figure}"

    return each_mode(judge)


@check
def proxy_clients_have_their_own_rates(control):
    """A stranger sends 70 requests under changing names, of which its burst pays for under 50, and its rate for five a
    second. Another caller without a token then sends 20, and must not wait for that rate. HAProxy sends both over one
    connection if it ends TLS. In the control the stranger dials the node itself."""

    def visit(cluster, address, source, claims):
        began = time.monotonic()
        with Caller(cluster, address, source) as caller:
            responses = [caller.get("/v1/schema", claiming(claim)) for claim in claims]
        require({it.status for it in responses} == {401}, "a request without a token was not refused as such")
        return time.monotonic() - began, {it.getheader("Proxy-Port") for it in responses}

    def judge(mode):
        with behind_haproxy(mode, ["--address-rate", "20"]) as (cluster, proxy):
            address = cluster.address(0) if control else proxy
            slow, ports = visit(cluster, address, STRANGER, [f"192.0.2.{number}" for number in range(70)])
            quick, later_ports = visit(cluster, proxy, PLAYER, [STRANGER] * 20)
        require(control or ports & later_ports, "HAProxy did not reuse the stranger's connection")
        return slow >= 4 and quick < 2, f"the stranger took {slow:.1f} s, and the other {quick:.2f} s"

    return each_mode(judge, ["PROXY 2", "X-Forwarded-For"])


@check
def proxy_is_believed_and_nobody_else(control):
    """A caller at a proxy's address names clients of one IPv6 /64, which must share one limit, and then one of the next
    /64. A stranger's preamble must be refused, sent to the node or through the proxy, and its headers ignored. Callers
    that name nobody are served from any address. In the control the clients are one address."""

    def judge(mode):
        by_preamble = mode.startswith("PROXY")
        neighbours = [f"2001:db8::{1 if control else number + 1}" for number in range(2 * LIMIT)]
        with behind_haproxy(mode, FLAGS) as (cluster, proxy), contextlib.ExitStack() as held:
            node = cluster.address(0)
            counts = [
                hold_websockets(held, cluster, node, PROXY, neighbours, by_preamble),
                hold_websockets(held, cluster, node, PROXY, ["2001:db8:0:1::1"], by_preamble),
                hold_websockets(held, cluster, node, PLAYER, FORGED[:1], by_preamble=True),
                hold_websockets(held, cluster, proxy, PLAYER, FORGED[:1], by_preamble=True),
                hold_websockets(held, cluster, node, STRANGER, FORGED),
            ]
            direct = [serve_a_player(cluster, node, source) for source in (PLAYER, PROXY)]
            hints = ("refused a PROXY preamble", "without an address of its own")
            is_explained = bool(poll(lambda: all(hint in cluster.log(0) for hint in hints), 5))
        passed = counts == [LIMIT, 1, 0, 0, LIMIT] and all(is_served for is_served, _ in direct) and is_explained
        return passed, f"{counts} held, explained: {is_explained}, directly {[figure for _, figure in direct]}"

    return each_mode(judge, ["PROXY 2", "X-Forwarded-For"])


@check
def proxy_bad_preambles_hurt_nobody(control):
    """From the proxy's own address come 200 connections with preambles that are missing, unfinished, malformed or too
    long. A player must be served meanwhile, and the node must close them all. The control has one of each."""
    version_2 = b"\r\n\r\n\0\r\nQUIT\n"
    unfinished = [b"", b"PRO", preamble(STRANGER)[:-1], version_2 + b"\x21\x11\0\x0c\x7f"]
    malformed = [b"PROXY TCP4 a b 1 2\r\n", b"PROXY " + b"9" * 999, version_2 + b"\xff" * 4]
    too_long = version_2 + b"\x21\x11\xff\xff" + bytes(5000)

    def is_closed(connection):
        try:
            return connection.recv(1) == b""
        except OSError as error:
            return isinstance(error, ConnectionResetError)

    with behind_haproxy("PROXY 2", FLAGS) as (cluster, proxy), contextlib.ExitStack() as held:
        connections = []
        for first in [*unfinished, *malformed, too_long] * (1 if control else 25):
            connections.append(held.enter_context(socket.create_connection(cluster.address(0), 15, (PROXY, 0))))
            connections[-1].sendall(first)
        is_served, figure = serve_a_player(cluster, proxy)
        with Caller(cluster, cluster.address(0), PROXY) as checker:
            health = checker.get("/healthz").status
        are_closed = all(map(is_closed, connections))
    return is_served and health == 200 and are_closed, f"{figure}, /healthz gave {health}, all closed: {are_closed}"


@check
def proxy_chain_is_followed(control):
    """With both settings, a header counts only after a preamble that names a proxy. A client that the preamble names,
    or leaves unknown, has one address whatever it claims. In the control it claims only one."""
    claims = FORGED[:1] * len(FORGED) if control else FORGED

    def hold(first):
        count = 0
        for claim in claims:
            with contextlib.suppress(OSError):
                held.enter_context(Caller(cluster, cluster.address(0), PROXY, first)).upgrade(claiming(claim))
                count += 1
        return count

    flags = [*FLAGS, "--proxies", PROXIES, "--proxy-protocol", "--proxy-header", "X-Forwarded-For"]
    with Cluster("clients_app", 1, 0, flags) as cluster, contextlib.ExitStack() as held:
        counts = [hold(first) for first in (preamble(PROXY), preamble(STRANGER), b"PROXY UNKNOWN\r\n")]
    return counts == [LIMIT if control else len(FORGED), LIMIT, LIMIT], f"{counts} held"
