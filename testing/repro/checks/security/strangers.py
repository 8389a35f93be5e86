"""What callers without any token or key can do to others, within the limits on connections."""

import _ssl
import contextlib
import ctypes
import multiprocessing
import resource
import select
import socket
import ssl
import time

import marks
from lab import Cluster, check, end_with_parent, poll, require

STRANGER = "127.0.0.2"
PROBE_LIMIT_S = 2  # That of the chart's readiness probe.


def allow_files(count):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    require(most >= count, f"it needs {count} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def dial(address, source=STRANGER):
    return socket.create_connection(address, 10, (source, 0))


class KeyChanger:
    """A TLS 1.3 connection that can change its keys, which Python's `ssl` can't. What it sends after the handshake is kept back."""

    library = ctypes.CDLL(_ssl.__file__)
    for name in ("TLS_client_method", "SSL_CTX_new", "SSL_new", "BIO_s_mem", "BIO_new"):
        getattr(library, name).restype = ctypes.c_void_p

    def __init__(self, address):
        tls, pointer = self.library, ctypes.c_void_p
        self.socket = dial(address)
        self.socket.settimeout(None)
        self.session = pointer(tls.SSL_new(pointer(tls.SSL_CTX_new(pointer(tls.TLS_client_method())))))
        tls.SSL_set_fd(self.session, self.socket.fileno())
        require(tls.SSL_connect(self.session) == 1, "no TLS handshake")
        self.kept = pointer(tls.BIO_new(pointer(tls.BIO_s_mem())))
        tls.SSL_set0_wbio(self.session, self.kept)
        self.write(b"GET /healthz HTTP/1.1\r\nX: ")

    def write(self, data):
        require(self.library.SSL_write(self.session, data, len(data)) == len(data), "TLS took no data")

    def change_keys(self, times):
        for _ in range(times):
            self.library.SSL_key_update(self.session, 0)
            self.library.SSL_do_handshake(self.session)

    def take(self):
        pending = 10
        data = ctypes.create_string_buffer(self.library.BIO_ctrl(self.kept, pending, ctypes.c_long(0), None))
        self.library.BIO_read(self.kept, data, len(data))
        return memoryview(data.raw)


def send_endless_heads(address, control, go, sent):
    """Prepares the heads of some requests, with 30 changes of key after each byte, and then sends them."""
    end_with_parent()
    connections = [KeyChanger(address) for _ in range(40)]
    deadline = time.monotonic() + (0.1 if control else 25)
    while time.monotonic() < deadline:
        for connection in connections:
            connection.change_keys(0 if control else 30)
            connection.write(b"a")
    unsent = {connection.socket: connection.take() for connection in connections}
    go.wait()
    while unsent:
        for ready in select.select([], list(unsent), [])[1]:
            try:
                length = ready.send(unsent[ready], socket.MSG_DONTWAIT)
            except OSError:
                del unsent[ready]
                continue
            with sent.get_lock():
                sent.value += length
            unsent[ready] = unsent[ready][length:]
            if not unsent[ready]:
                del unsent[ready]
    time.sleep(60)


@check
@marks.timed
def access_stranger_stops_acceptor(control):
    """One address without a token has 160 connections, and on each sends one request's head, mostly as TLS records without data.
    From another address, a new connection must still get `/healthz` within 2 s. The control changes no keys."""
    forking = multiprocessing.get_context("fork")
    with Cluster("emberfall", size=1, tolerate=0) as cluster:
        go, sent = forking.Barrier(5), forking.Value("q", 0)
        arguments = (cluster.address(0), control, go, sent)
        senders = [forking.Process(target=send_endless_heads, args=arguments, daemon=True) for _ in range(4)]
        try:
            for sender in senders:
                sender.start()
            go.wait(60)
            cpu, longest, deadline = cluster.cpu_seconds(0), 0, time.monotonic() + 10
            while (began := time.monotonic()) < deadline:
                cluster.http(0, "/healthz", timeout=30)
                longest = max(longest, time.monotonic() - began)
                time.sleep(0.1)
            cpu = cluster.cpu_seconds(0) - cpu
        finally:
            for sender in senders:
                sender.kill()
                sender.join()
        return longest < PROBE_LIMIT_S, f"/healthz took {longest:.2f} s; {sent.value / 1e6:.0f} MB cost the node {cpu:.1f} s of CPU"


@check
@marks.slow
def access_stranger_memory(control):
    """One address without a token leaves 1,000 requests' heads unfinished. By the limits it may take under twice
    `--address-mib`, which is 16. Another 16 MB are allowed for the allocator. The control has 50."""
    allow_files(1100)
    with Cluster("emberfall", size=1, tolerate=0) as cluster, contextlib.ExitStack() as stack:
        time.sleep(2)
        before = cluster.peak_memory_mb(0)
        for _ in range(50 if control else 1000):
            with contextlib.suppress(OSError):
                stream = stack.enter_context(cluster.tls.wrap_socket(dial(cluster.address(0))))
                stream.sendall(b"GET /healthz HTTP/1.1\r\nX: " + b"a" * 65_000)
        time.sleep(3)
        growth = cluster.peak_memory_mb(0) - before
        return growth < 2 * 16 + 16, f"memory +{growth} MB"


def hold_peer_port(address, source):
    """Keeps 512 silent connections, and opens another for each that is closed."""
    end_with_parent()
    held, watch = {}, select.poll()

    def open_one():
        with contextlib.suppress(OSError):
            connection = dial(address, source)
            held[connection.fileno()] = connection
            watch.register(connection, select.POLLIN)

    while True:
        for descriptor, _ in watch.poll(2):
            watch.unregister(descriptor)
            held.pop(descriptor).close()
        for _ in range(512 - len(held)):
            open_one()


def shakes_hands(cluster, address):
    time.sleep(0.3)
    keys = cluster.folder / "keys"
    tls = ssl.create_default_context(cafile=keys / "ca.pem")
    tls.load_cert_chain(keys / "node.pem", keys / "node.key")
    with contextlib.suppress(OSError), tls.wrap_socket(dial(address, "127.0.0.1"), server_hostname="node.loom.invalid"):
        return True
    return False


@check
@marks.slow
def access_strangers_hold_peer_port(control):
    """Two addresses without any key keep silent connections at all peer ports. Nine in ten handshakes with the nodes' key must
    get through, and a new node must join within 20 s. The control has one address."""
    allow_files(1024)
    forking = multiprocessing.get_context("fork")
    sources = ["127.0.0.2"] if control else ["127.0.0.2", "127.0.0.3"]
    with Cluster("emberfall", size=3, tolerate=1) as cluster:
        ports = [(cluster.host, 23200 + node) for node in cluster.nodes]
        holders = [forking.Process(target=hold_peer_port, args=(port, source), daemon=True) for port in ports for source in sources]
        try:
            for holder in holders:
                holder.start()
            time.sleep(8)
            through = sum(shakes_hands(cluster, ports[0]) for _ in range(30))
            cluster.nodes, cluster.settings[3] = range(4), {}
            cluster.start(3)
            began = time.monotonic()
            has_joined = poll(lambda: cluster.status(3).get("ready"), 20)
            waited = time.monotonic() - began
        finally:
            for holder in holders:
                holder.kill()
                holder.join()
        require(poll(lambda: cluster.status(3).get("ready"), 20), "the node does not join even when left alone")
        figure = f"{through} of 30 handshakes got through; the new node had {'' if has_joined else 'not '}joined after {waited:.1f} s"
        return through >= 27 and bool(has_joined), figure
