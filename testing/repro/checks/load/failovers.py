"""Waits that only real processes show, since they come from the time that computing takes."""

import contextlib
import itertools
import multiprocessing
import signal
import socket
import ssl
import time

import marks
from lab import Cluster, check, end_with_parent, require

PROBE_LIMIT_S = 2  # That of the chart's readiness probe.
UNNOTICED_S = 0.5  # The black-box checker's limit for a bystander.


def client_hello(tls):
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
    return sent.read()


def begin_handshakes(address, hello, sources):
    """Sends the first message of TLS from each source in turn, 3,000 times a second, and hangs up."""
    end_with_parent()
    began = time.monotonic()
    for n, source in enumerate(itertools.cycle(sources)):
        if (early := began + n / 3000 - time.monotonic()) > 0:
            time.sleep(early)
        with contextlib.suppress(OSError), socket.create_connection(address, 0.01, (source, 0)) as connection:
            connection.send(hello)


@check
@marks.timed
@marks.open_bug("K118")
def known_many_addresses(control):
    """A thousand addresses without a token begin TLS handshakes, each within its rate. From another address, every new connection
    must still get `/healthz` within 2 s (P119). In the control they are all one address."""
    forking = multiprocessing.get_context("fork")
    with Cluster("heavy_loads", size=1, tolerate=0) as cluster:
        sources = ["127.0.0.2"] if control else [f"127.1.{n // 250}.{1 + n % 250}" for n in range(1000)]
        arguments = cluster.address(0), client_hello(cluster.tls), sources
        senders = [forking.Process(target=begin_handshakes, args=arguments, daemon=True) for _ in range(4)]
        try:
            for sender in senders:
                sender.start()
            time.sleep(3)  # An address may begin with a burst.
            codes, deadline = [], time.monotonic() + 6
            while (began := time.monotonic()) < deadline:
                code, _ = cluster.http(0, "/healthz", timeout=PROBE_LIMIT_S)
                codes.append((code, time.monotonic() - began))
                time.sleep(0.1)
        finally:
            for sender in senders:
                sender.kill()
                sender.join()
    missed = sum(code != 200 or took >= PROBE_LIMIT_S for code, took in codes)
    return missed == 0, f"{missed} of {len(codes)} health checks failed, and the slowest took {max(took for _, took in codes):.2f} s"


@check
@marks.timed
def known_busy_leader_is_stopped(control):
    """A zone has just written 3,000,000 small entries (40 MB), and its leader gets SIGTERM. No call to it may then wait for half a
    second (P48). The control has 10,000."""
    with Cluster("engine_work", flags=["--no-balancing"]) as cluster:
        cluster.do("/", "open", {"zone": "z"})
        leader = (cluster.where("/") + 1) % 5
        gateway = (leader + 1) % 5
        cluster.pin("/zone:z", leader)
        for first in range(0, 10_000 if control else 3_000_000, 10_000):
            cluster.do("/zone:z", "enrol", {"from": first, "count": 10_000}, node=gateway)
        cluster.processes[leader].send_signal(signal.SIGTERM)
        longest, deadline = 0, time.monotonic() + 4
        while (began := time.monotonic()) < deadline:
            cluster.do("/zone:z", "score", {"key": 0}, node=gateway)
            longest = max(longest, time.monotonic() - began)
        cluster.stop(leader)
        require(cluster.where("/zone:z") != leader, "the lead was not handed over")
    return longest < UNNOTICED_S, f"a call waited for {longest:.2f} s"
