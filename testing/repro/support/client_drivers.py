"""What the checks of the client libraries share: the drivers of `testing/clients`, and a proxy that cuts and slows.

The Rust driver is always built. TypeScript needs `node` and `npm --prefix clients/typescript ci`. Python needs `websockets`,
here or in `target/python`, and C# needs `mcs` and `mono`; those two are left out where they are missing.
"""

import collections
import contextlib
import functools
import hashlib
import hmac
import json
import os
import queue
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from build import ROOT
from lab import base64url, end_with_parent, require

DRIVERS = ROOT / "testing/clients/drivers"


def succeeds(*command):
    try:
        return subprocess.run(command, capture_output=True, cwd=ROOT).returncode == 0
    except OSError:
        return False


def build_typescript():
    """Only if it has changed, since other checks may be running it."""
    package = ROOT / "clients/typescript"
    built, changed = (
        max((it.stat().st_mtime for it in package.glob(files)), default=0) for files in ("dist/*", "src/*")
    )
    is_built = built > changed or succeeds("npm", "--prefix", package, "run", "prepare")
    require(is_built, "the TypeScript client can't be built: run `npm --prefix clients/typescript ci`")


@functools.cache
def command_of(language):
    """Builds a client from the checkout. None if its tools are missing."""
    if language == "rust":
        return [lab.programs / "loom-client-driver"]
    if language == "typescript":
        build_typescript()
        return ["node", DRIVERS / "driver.mjs"]
    if language == "python":
        pythons = [ROOT / "target/python/bin/python", sys.executable]
        python = next((it for it in pythons if succeeds(it, "-c", "import websockets.asyncio")), None)
        return python and [python, "-B", DRIVERS / "driver.py"]
    program = os.path.join(tempfile.mkdtemp(), "Driver.exe")
    sources = [DRIVERS / "Driver.cs", *(ROOT / "clients/csharp/Runtime").glob("*.cs")]
    is_built = shutil.which("mono") and succeeds("mcs", "-sdk:4.7.1", "-langversion:7", f"-out:{program}", *sources)
    return ["mono", program] if is_built else None


def languages():
    """`CLIENTS=rust,python` narrows them."""
    return [it for it in os.environ.get("CLIENTS", "rust,typescript,python,csharp").split(",") if command_of(it)]


def for_each(function, items):
    """Runs `function(item)` for all at once, and gives the results by item."""
    with ThreadPoolExecutor(len(items)) as pool:
        return dict(zip(items, pool.map(function, items)))


def token(cluster, subject, role="player", life=7200, secret=None, **further):
    claims = {"sub": subject, "role": role, "exp": int(time.time()) + life, **further}
    body = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return body + "." + base64url(hmac.digest(secret or cluster.secret, body.encode(), hashlib.sha256))


class Proxy:
    """Passes TCP through to one node, from an address that the cluster's certificate names."""

    def __init__(self, target):
        self.target = target
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = "%s:%d" % self.listener.getsockname()
        self.is_down = self.swallows_replies = False
        self.bytes_per_s = None
        self.delay = 0
        self.connections = 0
        self.sockets = []
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(OSError):
            self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.cut()

    def cut(self):
        sockets, self.sockets = self.sockets, []
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def may_pass(self):
        """Whether to pass on what a client has just sent."""
        return True

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                try:
                    if self.is_down:
                        raise OSError
                    node = socket.create_connection(self.target, 2)
                except OSError:
                    client.close()
                    continue
                node.settimeout(None)
                self.connections += 1
                self.sockets += [client, node]
                for source, sink in ((client, node), (node, client)):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._pump, args=(source, sink, source is node), daemon=True).start()

    def _pump(self, source, sink, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(4096 if self.bytes_per_s else 1 << 18):
                time.sleep(self.delay + (len(data) / self.bytes_per_s if self.bytes_per_s else 0))
                is_passed = not self.swallows_replies if is_reply else self.may_pass()
                if is_passed:
                    sink.sendall(data)
        for each in (source, sink):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        source.close()


class Driver:
    """One client, with its default silence, behind proxies. `tokens` are what its source gives, one each time it is asked."""

    def __init__(self, language, cluster, proxies, tokens):
        keys = cluster.folder / "keys"
        options = {"addresses": [proxy.address for proxy in proxies], "silence_ms": 1000, "max_connections": 1}
        options |= {"ca": (keys / "ca.pem").read_text(), "node_certificate": (keys / "node.pem").read_text()}
        self.reports = collections.defaultdict(queue.Queue)
        self.process = subprocess.Popen(
            [*command_of(language), json.dumps({**options, "tokens": tokens})],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={**os.environ, "PYTHONPATH": str(ROOT / "clients/python")},
            preexec_fn=end_with_parent,
        )
        self.lock = threading.Lock()
        threading.Thread(target=self._read, daemon=True).start()
        self.connected = self.report("client", 30)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def _queue(self, label):
        with self.lock:
            return self.reports[label]

    def _read(self):
        for line in self.process.stdout:
            report = json.loads(line)
            self._queue(report.pop("of")).put(report)

    def do(self, action, label, **fields):
        command = {"do": action, "as": label, "session": "s", "to": "/", "event": "add", "args": {}, **fields}
        self.process.stdin.write(json.dumps(command).encode() + b"\n")
        self.process.stdin.flush()

    def report(self, label, wait):
        """None if there is none in time."""
        with contextlib.suppress(queue.Empty):
            return self._queue(label).get(timeout=max(wait, 0.001))

    def warm_up(self):
        require(self.connected == {"connected": True}, f"a client did not connect: {self.connected}")
        self.do("call", "warm", event="total")
        report = self.report("warm", 15)
        require(report and "ok" in report, f"an ordinary call gave {report}")


def told(report):
    return "no outcome" if report is None else "ok" if "ok" in report else report.get("code") or report.get("message")
