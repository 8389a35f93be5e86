"""A device that wakes dates its next call by the cluster's clock, and not by its own, which has stood still."""

import asyncio
import contextlib
import signal
import sys
import tempfile
from pathlib import Path

from testing.harness.ports import claim_address

from .driving import HERE, LOOM, driver, expect, run
from .real import EMBERFALL, once_up

RETRY_WINDOW = 3
SLEEP = 12


async def past_the_retry_window(languages: list[str]) -> None:
    async with contextlib.AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        await run("cc", "-shared", "-fPIC", HERE / "sleep.c", "-o", folder / "sleep.so")
        slept = stack.enter_context((folder / "slept").open("wb", buffering=0))
        slept.truncate(8)

        address = claim_address()
        flags = ["--name", "n0", "--data", f"{folder}/data", "--listen", address, "--peer-listen", "127.0.0.1:0"]
        flags += ["--cores", "1", "--insecure", "--retry-window", str(RETRY_WINDOW)]
        node = await asyncio.create_subprocess_exec(EMBERFALL, "node", *flags, stderr=asyncio.subprocess.DEVNULL)
        stack.push_async_callback(node.wait)
        stack.callback(node.kill)
        await once_up(LOOM, "--address", address, "init", "--tolerate", "0")

        variables = {"LD_PRELOAD": str(folder / "sleep.so"), "SLEPT": slept.name}
        options = {"addresses": [address]}
        clients = {it: await stack.enter_async_context(driver(it, options, variables)) for it in languages}
        for language, client in clients.items():
            await client.report("client", wait=60)
            await client.ask("call", to="/", event="open_region", args={"region": language, "treasury": 0})
            client.signal(signal.SIGSTOP)
        await asyncio.sleep(SLEEP + 0.1)
        slept.write(SLEEP.to_bytes(8, sys.byteorder))
        for language, client in clients.items():
            client.do("call", "open_room", to=f"/region:{language}", args={"room": "0"})
            client.signal(signal.SIGCONT)
        reports = {language: await client.report("open_room") for language, client in clients.items()}
        expect(all("ok" in report for report in reports.values()), f"after waking, the calls got {reports}")
