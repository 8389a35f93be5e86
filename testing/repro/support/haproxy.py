"""A secure node behind a real HAProxy, which runs the samples of `deploy/`, and callers at chosen addresses."""

import contextlib
import http.client
import json
import os
import re
import socket
import subprocess
from pathlib import Path

import lab
from testing.harness import websocket

DEPLOY = Path(__file__).resolve().parents[3] / "deploy"
STRANGER, PLAYER, PROXY, PROXIES = "127.0.0.2", "127.0.0.3", "127.0.0.9", "127.0.0.8/30"

# For each: the node's flags, the sample, and what is changed in it.
MODES = {
    "PROXY 1": (["--proxy-protocol"], "haproxy-tcp.cfg", {"send-proxy-v2": "send-proxy"}),
    "PROXY 2": (["--proxy-protocol"], "haproxy-tcp.cfg", {}),
    "X-Forwarded-For": (["--proxy-header", "X-Forwarded-For"], "haproxy-http.cfg", {}),
    "Forwarded": (
        ["--proxy-header", "Forwarded"],
        "haproxy-http.cfg",
        {"option forwardfor": "http-request add-header Forwarded for=%[src];proto=https"},
    ),
}


@contextlib.contextmanager
def behind_haproxy(mode, flags):
    """Gives the cluster and the proxy's address, once the proxy's own health check has passed."""
    own_flags, sample, changes = MODES[mode]
    with lab.Cluster("clients_app", 1, 0, ["--proxies", PROXIES, *own_flags, *flags]) as cluster:
        lab.require(lab.poll(lambda: cluster.http(0, "/healthz")[0] == 200, 30, 0.02), "the node does not serve")
        folder, (host, port) = cluster.folder, cluster.address(0)
        (folder / "game.pem").write_text("".join((folder / "keys" / it).read_text() for it in ("node.pem", "node.key")))
        text = re.sub(r" +server n.*\n", "", (DEPLOY / sample).read_text())
        places = {"/etc/haproxy/ca": f"{folder}/keys/ca", "/etc/haproxy": str(folder), ":443": f"{host}:23300"}
        for old, new in (places | changes).items():
            text = text.replace(old, new)
        text += f"    server n1 {host}:{port} source {PROXY}\n    option log-health-checks\n"
        if "mode http" in text:
            text += "    http-response set-header Proxy-Port %[bc_src_port]\n"
        (folder / "haproxy.cfg").write_text(f"global\n    nbthread 1\n    maxconn 400\n{text}")
        log = folder / "haproxy.log"
        with log.open("w") as output:
            command = ["haproxy", "-db", "-f", folder / "haproxy.cfg"]
            proxy = subprocess.Popen(command, stdout=output, stderr=output, preexec_fn=lab.end_with_parent)
        try:
            has_passed = lab.poll(lambda: re.search("Layer7 check passed.* UP", log.read_text()), 30, 0.02)
            lab.require(has_passed, f"HAProxy's health check did not pass: {log.read_text()}")
            yield cluster, (host, 23300)
        finally:
            proxy.kill()
            proxy.wait()


def preamble(client):
    family, own = ("TCP6", "::1") if ":" in client else ("TCP4", "127.0.0.1")
    return f"PROXY {family} {client} {own} 1 2\r\n".encode()


def claiming(address):
    """Every header in which a proxy might name a client."""
    return {"X-Forwarded-For": address, "Forwarded": f'for="{address}"', "X-Real-IP": address}


class Caller(http.client.HTTPConnection):
    """One connection, with TLS, from `source`. It sends `first` before the handshake."""

    def __init__(self, cluster, address, source, first=b""):
        super().__init__(*address)
        self.cluster, self.auto_open = cluster, False
        plain = socket.create_connection(address, 20, (source, 0))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        plain.sendall(first)
        self.sock = cluster.tls.wrap_socket(plain)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def get(self, path, headers=None):
        self.request("GET", path, headers=headers or {})
        response = self.getresponse()
        response.read()
        return response

    def add(self, subject):
        """The outcome of a player's call over HTTP."""
        call = {"client": os.urandom(8).hex(), "seq": 1, "at": lab.now_ms(), "to": "/", "event": "add", "args": {}}
        self.request("POST", "/v1/call", json.dumps(call), {"Authorization": f"Bearer {self.cluster.token(subject)}"})
        return lab.outcome(json.load(self.getresponse()))

    def upgrade(self, headers, token=None):
        """Makes it a WebSocket, or raises an `OSError`."""
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self.sock.sendall(websocket.upgrade_request("loom", "json", token)[:-2] + f"{lines}\r\n".encode())
        websocket.check_upgrade(self.sock.recv(4096))


def hold_websockets(held, cluster, address, source, claims, by_preamble=False):
    """Tries to open a WebSocket without a token for each address that it claims to be, and returns how many it got."""
    count = 0
    for claim in claims:
        with contextlib.suppress(OSError):
            caller = held.enter_context(Caller(cluster, address, source, preamble(claim) if by_preamble else b""))
            caller.upgrade(claiming(claim))
            count += 1
    return count
