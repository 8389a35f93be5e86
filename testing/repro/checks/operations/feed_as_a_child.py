"""`loom feed` as a child of another program."""

import socket
import time

from lab import check, poll, require
from support.attending_drivers import start_loom
from support.boat_world import harbour, launch


@check
def link_feed_into_a_socket(control):
    """link-8. A loader starts `loom feed --consumer` with a socket as its output, as Node's `child_process` does. It
    can't reach its database, and gives up after a second without reading a byte. The consumer's next run must get the
    records (P154). In the control the output is a pipe.

    Cause: `deliver` waits only for a pipe's reader, and takes a write to a socket for a delivery."""
    with harbour() as cluster:

        def printed(*flags):
            lines = start_loom(cluster, "feed", "log", *flags).communicate()[0].splitlines()
            return sum(line.startswith("{") for line in lines)

        boat = launch(cluster, "ada", "tern")
        for _ in range(100):
            cluster.do(boat, "sail")
        require(poll(lambda: printed() == 100, 5), "the feed lacks records")
        near, far = socket.socketpair()
        with near, far:
            first = start_loom(cluster, "feed", "log", "--consumer", "loader", **({} if control else {"stdout": far}))
            time.sleep(1)
            (first.stdout or near).close()
        code, second = first.wait(10), printed("--consumer", "loader")
    return second == 100, f"the first run ended with {code} and delivered 0 of 100 records, the next {second}"
