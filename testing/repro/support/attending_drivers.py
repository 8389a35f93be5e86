"""What the `libs_` checks share: drivers that can also attend and read feeds, and whose source of tokens reads a file.

TypeScript needs `node` and `npm --prefix clients/typescript ci`. Python needs `websockets`: here, in `target/python`,
or in the interpreter that `LOOM_PYTHON` names. C# needs `mcs` and `mono`, or .NET 8's `dotnet` in `LOOM_DOTNET`. Rust
has a driver without visits, feeds or names, so `loom` stands in for it there.
`CLIENTS=python,csharp` narrows the languages.
"""

import collections
import contextlib
import functools
import json
import os
import queue
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import lab
from lab import require
from support.client_drivers import DRIVERS, for_each, succeeds
from support.client_drivers import command_of as shared_command_of

ROOT = Path(__file__).resolve().parents[3]
SHIMS = ROOT / "testing/repro/shims"
APP = "libs_app"


@functools.cache
def command_of(language):
    if language in ("rust", "typescript"):
        return shared_command_of(language)
    if language == "python":
        pythons = [os.environ.get("LOOM_PYTHON", sys.executable), ROOT / "target/python/bin/python"]
        python = next((it for it in pythons if succeeds(it, "-c", "import websockets.asyncio")), None)
        require(python, "LOOM_PYTHON must name a Python that has `websockets`")
        return [python, "-B", DRIVERS / "driver.py"]
    return mono_program(DRIVERS / "Driver.cs")


def mono_program(*sources):
    """Compiles these with the C# client."""
    if dotnet := os.environ.get("LOOM_DOTNET"):
        return dotnet_program(Path(dotnet), *sources)
    program = Path(tempfile.mkdtemp()) / "program.exe"
    runtime = (ROOT / "clients/csharp/Runtime").glob("*.cs")
    require(
        succeeds("mcs", "-sdk:4.7.1", "-langversion:7", f"-out:{program}", *sources, *runtime),
        "`mcs` has failed, or is missing",
    )
    return ["mono", program]


def dotnet_program(dotnet, *sources):
    folder = Path(tempfile.mkdtemp())
    references = [f"-r:{it}" for it in dotnet.parent.glob("packs/Microsoft.NETCore.App.Ref/*/ref/*/*.dll")]
    compiler = next(dotnet.parent.glob("sdk/*/Roslyn/bincore/csc.dll"))
    runtime = (ROOT / "clients/csharp/Runtime").glob("*.cs")
    require(
        succeeds(dotnet, compiler, f"-out:{folder}/program.dll", *references, *sources, *runtime), "`csc` has failed"
    )
    framework = {"name": "Microsoft.NETCore.App", "version": "8.0.0"}
    (folder / "program.runtimeconfig.json").write_text(json.dumps({"runtimeOptions": {"framework": framework}}))
    return [dotnet, folder / "program.dll"]


def languages(wanted="typescript,python,csharp"):
    chosen = [it for it in wanted.split(",") if it in os.environ.get("CLIENTS", wanted)]
    for_each(command_of, chosen)
    return chosen


def addresses_of(cluster):
    return ["{}:{}".format(*cluster.address(node)) for node in cluster.nodes]


class Client:
    """One client with default settings. Each report gets the time of its arrival, as `at`."""

    def __init__(self, language, cluster, addresses=None, **options):
        keys = cluster.folder / "keys"
        options = {"addresses": addresses or addresses_of(cluster), "silence_ms": 1000, "max_connections": 8, **options}
        if not isinstance(cluster, CuttableCluster):
            options |= {"ca": (keys / "ca.pem").read_text(), "node_certificate": (keys / "node.pem").read_text()}
            if not options.keys() & {"token_file", "tokens"}:
                options.setdefault("only_token", cluster.server)
        self.reports = collections.defaultdict(queue.Queue)
        self.listener = None
        self.errors = cluster.folder / f"{language}-{os.urandom(3).hex()}.log"
        with self.errors.open("w") as errors:
            self.process = subprocess.Popen(
                [*command_of(language), json.dumps(options)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                env={**os.environ, "PYTHONPATH": str(ROOT / "clients/python")},
            )
        self.lock, self.writing = threading.Lock(), threading.Lock()
        threading.Thread(target=self._read, daemon=True).start()
        connected = self.report("client", 30)
        if not (connected or {}).get("connected"):
            self.__exit__()
            require(False, f"{language} did not connect: {connected or self.errors.read_text()[-300:]}")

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
            with contextlib.suppress(ValueError):
                report = json.loads(line) | {"at": time.monotonic()}
                label = report.pop("of")
                (self.listener and self.listener(label, report)) or self._queue(label).put(report)

    def do(self, action, label, **fields):
        command = {"do": action, "as": label, "session": "s", "to": "/", "event": "total", "args": {}, **fields}
        with self.writing:
            self.process.stdin.write(json.dumps(command).encode() + b"\n")
            self.process.stdin.flush()

    def report(self, label, wait):
        """None if there is none in time."""
        with contextlib.suppress(queue.Empty):
            return self._queue(label).get(timeout=max(wait, 0.001))

    def ask(self, action, label, wait=15, **fields):
        self.do(action, label, **fields)
        return self.report(label, wait)


def start_loom(cluster, *arguments, bearer=None, **options):
    variables = {"LOOM_ADDRESS": ",".join(addresses_of(cluster)), "LOOM_TOKEN": bearer or cluster.operator}
    variables |= {"LOOM_CA": str(cluster.folder / "keys/ca.pem")}
    if isinstance(cluster, CuttableCluster):
        del variables["LOOM_TOKEN"], variables["LOOM_CA"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, **options}
    return subprocess.Popen([lab.programs / "loom", *arguments], env=os.environ | variables, **options)


class CuttableCluster(lab.Cluster):
    """Without TLS and tokens, since only such nodes can be told to cut their links."""

    def _security_flags(self):
        return ["--insecure", "--allow-faults"]

    def _make_keys(self):
        super()._make_keys()
        self.tls.wrap_socket = lambda plain, **_: plain

    def cut_off(self, nodes):
        """Parts these from the other nodes, and not from clients. None heals all."""
        for node in self.processes:
            others = [f"n{it}" for it in self.nodes if it not in nodes and node in nodes]
            require(self.http(node, "/v1/faults", {"cut": others})[0] == 200, "a cut was refused")


def cluster_of(size=1, tolerate=0, flags=(), sort=lab.CommandedCluster):
    return sort(APP, size, tolerate, flags=["--disk-mib", "1024", "--memory-mib", "512", *flags])


def told(report):
    return "no outcome" if report is None else "ok" if "ok" in report else report.get("code") or str(report)
