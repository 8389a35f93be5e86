"""P119: a player within its rate must not take a lane's time from others, in Loom's own code and with no handler
involved."""

import contextlib
import time

import marks
from lab import Socket, binary_call, binary_frame, check, is_ok, now_ms, room
from support.dear_calls import as_arguments, list_of, watch_a_player
from support.guarded_worlds import world

SMALL_CALLS = 200
KEYS_WITHIN_KEYS = b"\x81" * 8 + b'\xa1"' + b"\x01" * 8


@check
@marks.timed
def rate_small_calls_under_an_open_id(control):
    """Once a second, a player sends n0 one frame. It has a call of 1 MB, which is a list of floats, and then 200 calls
    without arguments under the same `client` and `seq`. That is 450 messages' worth, where the rate is 500. The event
    does not exist. Another player, at another node, must not wait for a second in a room of n0.

    In the control the small calls have ids of their own."""
    large = as_arguments(list_of(b"\xca\x3d\xcc\xcc\xcd"))

    def frame_of(n):
        names = [f"c{n}-{small}" if control else f"c{n}" for small in range(SMALL_CALLS)]
        calls = [binary_call(name, 1, room(1), "nothing") for name in names]
        return binary_frame(binary_call(f"c{n}", 1, room(1), "nothing", large, at=now_ms()) + b"".join(calls))

    return watch_a_player(frame_of)


@check
@marks.timed
def rate_keys_within_keys(control):
    """Twice a second, a player sends n1 a call of 1 MB for a room of n0, which is within the rate. The event does not
    exist. Its one argument is a list of maps whose keys are maps, eight deep. Another player must not wait for a second
    in that room.

    In the control the maps lie in each other's values instead."""
    item = b"\x81\x01" * 8 + b'\xa1"' if control else KEYS_WITHIN_KEYS
    large = as_arguments(list_of(item))
    return watch_a_player(lambda n: binary_frame(binary_call(f"c{n}", 1, room(0), "nothing", large)), node=1, pause=0.5)


@check
@marks.timed
def rate_one_frame_for_each_node(control):
    """Both together. A player sends each of three nodes one frame: the call with keys within keys, and 200 small ones
    under its id. Three seconds later all must be live, and another player must be answered within 5 s. In the control
    the small calls have ids of their own."""
    with world(flags=["--memory-mib", "1024", "--disk-mib", "1024"]) as cluster, contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(Socket(cluster, node, cluster.token("mallory"))) for node in cluster.nodes]
        for node, client in enumerate(sockets):
            large = binary_call(f"c{node}", 1, "/room:a", "nothing", as_arguments(list_of(KEYS_WITHIN_KEYS)))
            names = [f"c{node}-{small}" if control else f"c{node}" for small in range(SMALL_CALLS)]
            client.send(large + b"".join(binary_call(name, 1, "/room:a", "nothing") for name in names))
        time.sleep(3)
        stuck = [f"n{node}" for node in cluster.nodes if cluster.http(node, "/livez")[0] != 200]
        began = time.monotonic()
        reply = cluster.call("/room:a", "say", {"text": "hello"}, cluster.token("ada"), limit=50)
        wait = time.monotonic() - began
    figure = f"another player waited {wait:.1f} s; /livez failed at {stuck or 'no node'}"
    return is_ok(reply) and wait < 5 and not stuck, figure
