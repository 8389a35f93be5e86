"""Ports on 127.0.0.1 for programs that are yet to start, claimed as `crates/local/src/ports.rs` claims them.

A port that was found by listening on port 0 is anybody's once that listener is closed.
"""

import random
import socket
from pathlib import Path

HOST = "127.0.0.1"
RANGE = range(10_000, 32_000)
OUTGOING_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")

_claims: list[socket.socket] = []


def claim_port() -> int:
    """It is this process's until that ends: the kernel hands it to nobody, and no other claim gets it."""
    first, last = map(int, OUTGOING_RANGE.read_text().split())
    candidates = [port for port in RANGE if not first <= port <= last] or list(RANGE)
    random.SystemRandom().shuffle(candidates)
    return next(filter(_claim, candidates))


def claim_address() -> str:
    return f"{HOST}:{claim_port()}"


def _claim(port: int) -> bool:
    claim = socket.socket(type=socket.SOCK_DGRAM)
    try:
        claim.bind((HOST, port))
    except OSError:
        claim.close()
        return False
    _claims.append(claim)
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) != 0
