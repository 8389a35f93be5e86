"""One client floods nodes, within the limits on frames and sockets. It may be refused, throttled or disconnected, but
must not delay another player, depose a leader or take much memory. The control sends one message in each frame."""

import contextlib
import resource
import threading
import time

import marks
from lab import HELLO, OK, PING, Cluster, Socket, Watch, binary_call, binary_frame, check, open_world, require, room

FRAME_BYTES = (4 << 20) - 8
LIMIT_S = 40


class Flood:
    """The client's sockets, at an address of its own. It sends until it is done, refused or out of time."""

    def __init__(self, cluster, watch, stack):
        self.cluster, self.watch, self.stack = cluster, watch, stack
        self.sockets = []
        self.deadline = time.monotonic() + LIMIT_S

    def goes_on(self):
        return time.monotonic() < self.deadline and not self.watch.is_far_gone()

    def connect(self, node, count, token):
        with contextlib.suppress(OSError):
            for _ in range(count):
                client = Socket(self.cluster, node, token, source="127.0.0.2")
                self.sockets.append(self.stack.enter_context(client))
        require(self.sockets, "not even one socket could be opened")
        require(self.sockets[0].ask(PING) == HELLO, "a single ping was not answered")

    def send_at_once(self, messages):
        """Sends one frame on each socket, such that they all become whole at the same moment."""
        frame = binary_frame(messages)
        all_but_last_byte = threading.Barrier(len(self.sockets), timeout=5)

        def send(client):
            with contextlib.suppress(OSError):
                client.stream.sendall(frame[:-1])
            with contextlib.suppress(threading.BrokenBarrierError):
                all_but_last_byte.wait()
            time.sleep(0.5)
            with contextlib.suppress(OSError):
                client.stream.sendall(frame[-1:])

        threads = [threading.Thread(target=send, args=(client,), daemon=True) for client in self.sockets]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


@contextlib.contextmanager
def flooding():
    with Cluster("emberfall") as cluster:
        open_world(cluster, trades=64)  # A `ledger` is now about 4 KB.
        with Watch(cluster, [(1, room(4))]) as watch, contextlib.ExitStack() as stack:
            yield Flood(cluster, watch, stack)


@check
@marks.timed
def flood_copies(control):
    """16 frames of 4 MiB, all copies of one call."""
    with flooding() as flood:
        flood.connect(1, 16, flood.cluster.token("mallory"))
        require(flood.sockets[0].ask(binary_call("first", 1, room(0), "ledger")) == OK, "a single call was refused")
        call = binary_call("m", 1, room(0), "ledger")
        flood.send_at_once(call * (1 if control else FRAME_BYTES // len(call)))
        return flood.watch.verdict(after=10)


@check
@marks.timed
def flood_pings(control):
    """16 frames of 4 MiB of pings, to each of three nodes."""
    with flooding() as flood:
        for node in (1, 2, 3):
            flood.connect(node, 16, flood.cluster.token("mallory"))
        flood.send_at_once(PING * (1 if control else FRAME_BYTES // len(PING)))
        return flood.watch.verdict(after=8)


@check
@marks.timed
def flood_without_token(control):
    """Six frames of 64 KiB of pings on each of 900 sockets."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    require(most_files >= 1024, "it needs 1,024 open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with flooding() as flood:
        flood.connect(1, 900, token=None)
        frame = binary_frame(PING * (1 if control else 32_760))
        for client in flood.sockets * 6:
            if time.monotonic() < flood.deadline:
                with contextlib.suppress(OSError):
                    client.stream.sendall(frame)
        return flood.watch.verdict(after=8)


@check
@marks.timed
def flood_client_names(control):
    """Five frames on each of 16 sockets that stay open, each frame with 50,000 calls under fresh client names."""
    calls = 1 if control else 50_000
    frames = [b"".join(binary_call(f"{k}.{n}", 1, room(0), "look") for n in range(calls)) for k in range(5)]
    with flooding() as flood:
        flood.connect(1, 16, flood.cluster.token("mallory"))
        require(flood.sockets[0].ask(binary_call("first", 1, room(0), "look")) == OK, "a single call was refused")
        for client in flood.sockets:
            with contextlib.suppress(OSError):
                for frame in frames:
                    if flood.goes_on():
                        client.send(frame)
                    replies = 0
                    while replies < calls and flood.goes_on():
                        replies += len(client.read())
        return flood.watch.verdict(after=3)
