"""A retry that differs only in its encoding gets the original outcome (N142, P29)."""

import struct

from lab import OK, Cluster, Socket, binary_call, check, now_ms, outcome, require


def judge_retry(digits):
    price, at = float(digits), now_ms()
    with Cluster("barter", 1, tolerate=0) as cluster:
        cluster.do("/", "open", {"name": "a"})
        with Socket(cluster, 0, cluster.server) as socket:
            tag = socket.ask(
                binary_call("c", 1, "/stall:a", "quote", b"\x81\xa5price\xcb" + struct.pack(">d", price), at=at)
            )
        require(tag == OK, "the first call was not applied")
        retry = outcome(cluster.call("/stall:a", "quote", {"price": digits}, client="c", seq=1, at=at))
        require(cluster.do("/stall:a", "quote", {"price": digits}) == price, "those digits mean another number")
        applied = cluster.do("/stall:a", "deal") - 2
    return (retry, applied) == (price, 1), f"the retry got {retry!r}, and the call was applied {applied} times"


@check
def retry_of_a_large_float_in_the_other_encoding(control):
    """1. Call `quote` in MessagePack, with 1e20 for an `f64`.
    2. Retry in JSON, with the same id and `at`, and that number as JavaScript writes it: a 1 and 20 zeros.
    3. The retry must get the first result.

    The control has 1e19, which fits 64 bits."""
    return judge_retry(10**19 if control else 10**20)
