"""What the `link_` checks share: a world of players who own boats, and the provider that its tasks call."""

import collections
import contextlib
import socketserver
import threading
import time

import lab

LOG = "/loom.feed:log"

Try = collections.namedtuple("Try", "key order at")


def harbour(size=1, tolerate=0, sort=lab.CommandedCluster, flags=()):
    return sort("boat_world", size, tolerate, flags=["--disk-mib", "1024", "--memory-mib", "512", *flags])


def launch(cluster, player, boat):
    """Gives a player a boat, and returns its path."""
    cluster.do("/", "sign_up", {"player": player})
    cluster.do("/", "launch", {"player": f"/player:{player}", "boat": boat})
    return f"/player:{player}/boat:{boat}"


def sell(cluster, boat, buyer):
    cluster.do("/", "sign_up", {"player": buyer})
    cluster.do("/", "sell", {"boat": boat, "to": f"/player:{buyer}"})


class Provider(socketserver.ThreadingTCPServer):
    """Notes each try of the task `charge`, and sends back what `answer(the_try)` gives."""

    daemon_threads = True
    request_queue_size = 256

    def __init__(self, answer):
        super().__init__(("127.0.0.1", 0), None)
        self.answer, self.tries = answer, []
        self.address = "{}:{}".format(*self.server_address)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, request, _address):
        with contextlib.suppress(OSError, ValueError), request.makefile() as lines:
            key, order = lines.readline().split()
            self.tries.append(attempt := Try(key, order, time.monotonic()))
            request.sendall(f"{self.answer(attempt)}\n".encode())
