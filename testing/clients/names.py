"""Trouble with names costs a client only time. The nodes' tests' `names.c` stands in for the name server."""

import asyncio
import contextlib
import os
import random
import socket
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from .driving import LOOM, ROOT, driver, expect, run
from .real import EMBERFALL, once_up

NAME, PORT = "game.test", 17702
# Longer than any client gives a handshake.
LOOK_UP_SECONDS = 6


async def name_server(folder: Path, hosts: list[str]) -> dict[str, str]:
    """The variables with which a program finds these hosts under `NAME`."""
    library = folder / "names.so"
    await run("cc", "-shared", "-fPIC", ROOT / "testing/system/tests/node/names.c", "-o", library)
    (folder / NAME).write_text("".join(f"{host}\n" for host in hosts))
    return {"LD_PRELOAD": str(library), "NAMES": str(folder)}


async def through_trouble(languages: list[str]) -> None:
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    dropping, hanging, good = (f"{network}.{host}" for host in (1, 2, 3))
    async with contextlib.AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        variables = await name_server(folder, [dropping, hanging, good])
        # A listener whose queue is full drops further attempts without a word.
        stack.enter_context(socket.create_server((dropping, PORT), backlog=0))
        stack.enter_context(socket.create_connection((dropping, PORT)))
        stack.enter_context(socket.create_server((hanging, PORT)))
        (folder / "slow").write_text(str(LOOK_UP_SECONDS))

        loom = [LOOM, "--address", f"{good}:{PORT}"]
        options = {"addresses": [f"{NAME}:{PORT}"], "max_connections": 1}
        async with node(folder, good):
            await once_up(*loom, "init", "--tolerate", "0")
            await run(*loom, "call", "/", "open_region", '{"region": "0", "treasury": 0}')
            clients = {it: await stack.enter_async_context(driver(it, options, variables)) for it in languages}
            reports = {it: await client.report("client", wait=60) for it, client in clients.items()}
            failed = {it: report for it, report in reports.items() if report != {"connected": True}}
            expect(not failed, f"with a slow name server and two dead addresses, these can't connect: {failed}")
        (folder / "down").touch()
        async with node(folder, good):
            for language, client in clients.items():
                client.do("call", "open_room", to="/region:0", args={"room": language})
                report = await client.report("open_room", wait=60)
                expect("ok" in report, f"{language} does not come back while the name server is down: {report}")


async def command_passes_nodes_out_of_touch(_: list[str]) -> None:
    """Of three nodes under one name, only the last is in touch with its cluster."""
    hosts = [f"127.0.0.{number}" for number in (1, 2, 3)]

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        is_in_touch = writer.get_extra_info("sockname")[0] == hosts[-1]
        status, body = (200, '{"root": "world"}') if is_in_touch else (503, '{"out_of_touch": true}')
        writer.write(f"HTTP/1.1 {status} \r\ncontent-length: {len(body)}\r\n\r\n{body}".encode())
        writer.close()

    async with contextlib.AsyncExitStack() as stack:
        port = 0
        for host in hosts:
            server = await stack.enter_async_context(await asyncio.start_server(answer, host, port))
            port = server.sockets[0].getsockname()[1]
        variables = await name_server(Path(stack.enter_context(tempfile.TemporaryDirectory())), hosts)
        await run(LOOM, "generate", "python", "--address", f"{NAME}:{port}", env=os.environ | variables)


@contextlib.asynccontextmanager
async def node(folder: Path, host: str) -> AsyncIterator[None]:
    flags = ["--name", "n0", "--data", f"{folder}/data", "--listen", f"{host}:{PORT}", "--peer-listen", f"{host}:0"]
    flags += ["--allow-sites", NAME]
    process = await asyncio.create_subprocess_exec(
        EMBERFALL, "node", *flags, "--cores", "1", "--insecure", stderr=asyncio.subprocess.DEVNULL
    )
    try:
        yield
    finally:
        process.kill()
        await process.wait()
