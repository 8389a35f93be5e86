"""The PROXY protocol's command LOCAL, with which a balancer checks health."""

import contextlib
import struct

import marks
from lab import Cluster, check, poll, require
from support.haproxy import PROXIES, PROXY, Caller

SIGNATURE, LOCAL = b"\r\n\r\n\0\r\nQUIT\n", 0x20


@check
@marks.open_bug("field-8")
def local_preamble_with_a_family(control):
    """By the protocol's section 2.2, a receiver must accept LOCAL, and discard its block "including the family which is
    ignored". A balancer checks `/healthz` after LOCAL with a family and no addresses. The control leaves the family
    unspecified, as HAProxy does."""
    families = {"none": 0} if control else {"TCP over IPv4": 0x11, "TCP over IPv6": 0x21, "a stream": 0x01}
    with Cluster("clients_app", 1, 0, ["--proxies", PROXIES, "--proxy-protocol"]) as cluster:
        require(poll(lambda: cluster.http(0, "/healthz")[0] == 200, 30), "the node does not serve")
        codes = dict.fromkeys(families, "closed")
        for name, family in families.items():
            preamble = SIGNATURE + struct.pack(">BBH", LOCAL, family, 0)
            with contextlib.suppress(OSError), Caller(cluster, cluster.address(0), PROXY, preamble) as balancer:
                codes[name] = balancer.get("/healthz").status
        return set(codes.values()) == {200}, f"by the family, the check got {codes}"
