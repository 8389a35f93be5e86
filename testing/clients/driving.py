"""Starts a client's driver, gives it commands and collects its reports."""

import asyncio
import collections
import contextlib
import json
import os
import sys
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
BINARIES = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug"
LOOM = BINARIES / "loom"
# Nothing that a client or a node does may take longer.
MAX_WAIT = 10

DRIVERS = {
    "rust": [BINARIES / "loom-client-driver"],
    "typescript": ["node", HERE / "drivers/driver.mjs"],
    "python": [sys.executable, HERE / "drivers/driver.py"],
    "csharp": ["mono", BINARIES / "csharp/Driver.exe"],
}


def parse_json(text: str | bytes) -> Any:
    """Keeps the sign of `-0`, as a node does for a float."""
    return json.loads(text, parse_int=lambda digits: -0.0 if digits == "-0" else int(digits))


class Failure(Exception):
    pass


def expect(is_true, complaint):
    if not is_true:
        raise Failure(complaint)


async def take(queue, what, wait=MAX_WAIT):
    try:
        return await asyncio.wait_for(queue.get(), wait)
    except TimeoutError:
        raise Failure(f"no {what} came within {wait} s") from None


async def run(*command, **options):
    """Runs a program to its end, and returns what it printed."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*command, stdout=pipe, stderr=pipe, **options)
    try:
        output, errors = await process.communicate()
    except asyncio.CancelledError:
        process.kill()
        raise
    expect(process.returncode == 0, f"{command[0]} failed:\n{output.decode()}{errors.decode()}")
    return output.decode()


async def compile_csharp(output, *sources):
    """Compiles a program against the client, or with no sources the client itself. Both go beside the Rust binaries."""
    folder = BINARIES / "csharp"
    folder.mkdir(exist_ok=True)
    # These are the libraries of the oldest framework that has all of .NET Standard 2.0.
    flags = ["-sdk:4.7.1", "-langversion:7", "-warnaserror", f"-out:{folder / output}"]
    if sources:
        await run("mcs", *flags, f"-r:{folder / 'Loom.Client.dll'}", *sources)
    else:
        await run("mcs", *flags, "-target:library", *(ROOT / "clients/csharp/Runtime").glob("*.cs"))
    return folder / output


class Driver:
    def __init__(self, process):
        self.reports = collections.defaultdict(asyncio.Queue)
        self.process = process

    def do(self, action, label, **fields):
        """Unless they are given, the event is named after the label, and goes to one room in one session."""
        command = {"do": action, "as": label, "session": "s", "to": "/room:1", "event": label, "args": {}, **fields}
        self.process.stdin.write(json.dumps(command).encode() + b"\n")

    def signal(self, number):
        self.process.send_signal(number)

    async def report(self, label, wait=MAX_WAIT):
        return await take(self.reports[label], f"report of `{label}`", wait)

    async def ask(self, action, **fields):
        """Does one thing, and waits for it to succeed."""
        self.do(action, "asked", **fields)
        report = await self.report("asked")
        expect("failed" not in report, f"{action} {fields} gave {report}")
        return report

    async def read(self):
        async for line in self.process.stdout:
            report = parse_json(line)
            self.reports[report.pop("of")].put_nowait(report)


@contextlib.asynccontextmanager
async def driver(language, options, variables=None):
    options = {"silence_ms": 1000, "max_connections": 8, **options}
    process = await asyncio.create_subprocess_exec(
        *DRIVERS[language],
        json.dumps(options),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": str(ROOT / "clients/python"), **(variables or {})},
        limit=1 << 24,
    )
    started = Driver(process)
    reading = asyncio.create_task(started.read())
    try:
        yield started
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
        reading.cancel()
