"""Backups in a real S3 server on loopback. `$LOOM_WEED` names SeaweedFS's program, which `.ci/install conda`
installs."""

import contextlib
import socket
import threading
import time

import marks
from lab import check
from support.backup_world import World
from support.s3_server import point_at, s3_server


class Link:
    """Passes connections on to a port, and the answers at no more than `bytes_a_second`. It loses and cuts nothing."""

    def __init__(self, port):
        self.bytes_a_second, self.received = 1 << 40, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self._accept, args=(port,), daemon=True).start()

    def _accept(self, port):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            threading.Thread(target=self._copy, args=(near, far, False), daemon=True).start()
            threading.Thread(target=self._copy, args=(far, near, True), daemon=True).start()

    def _copy(self, source, sink, is_answer):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 15):
                sink.sendall(data)
                if is_answer:
                    self.received += len(data)
                    time.sleep(len(data) / self.bytes_a_second)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@check
@marks.slow
def backup_s3_long_download(control):
    """A backup goes to S3. The link back is steady, and needs 210 s for it, as a link of 1 Gbit/s does for 26 GB. The
    backup must be restored. In the control the link needs 70 s. This takes over three minutes, since the limit that it
    shows is that long."""
    with s3_server() as port:
        link = Link(port)
        point_at(link.port)
        with World() as old:
            towns = [old.town("east", f"t{number}") for number in range(8)]
            for town in towns:
                for step in range(10):
                    old.do(town, "stock_up", {"first": 50 * step, "count": 50, "bytes": 10_000})
            old.must("backup", "--to", "s3://backups/world")
        size = 8 * 500 * 10_000
        link.bytes_a_second, link.received = size // (70 if control else 210), 0
        with World(founded=False) as new:
            began = time.monotonic()
            restored, said = new.restore("s3://backups/world", limit=400)
    return restored, f"after {time.monotonic() - began:.0f} s and {link.received / size:.0%} of the file: {said[:260]}"
