"""One suite for all of Loom's clients. `README.md` says how to run it."""

import argparse
import asyncio
import os
import sys
import tomllib
from collections.abc import Awaitable

from . import addresses, bindings, names, proxy, real, scripted, sleep, zero
from .driving import DRIVERS, HERE, ROOT, Failure, compile_csharp, expect


async def passes(title: str, test: Awaitable[None]) -> bool:
    try:
        await test
    except Failure as failure:
        print(f"FAILED {title}\n  {failure}", flush=True)
        return False
    return True


async def check_packages(_: list[str]) -> None:
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    for manifest in ("python/pyproject.toml", "csharp/package.json", "csharp/Project~/Loom.Client.csproj"):
        expect(version in (ROOT / "clients" / manifest).read_text(), f"{manifest} is not at version {version}")
    # Unity ignores a file without one in a package that it can't write to. It ignores a name that ends in `~` anyway.
    package = ROOT / "clients/csharp"
    for file in [*package.glob("*[!~]"), *package.glob("Runtime/*")]:
        partner = file.with_suffix("") if file.suffix == ".meta" else file.with_name(f"{file.name}.meta")
        expect(partner.exists(), f"{partner} is missing")


async def main(languages: list[str], pattern: str) -> bool:
    if "csharp" in languages:
        await compile_csharp("Loom.Client.dll")
        await compile_csharp("Driver.exe", HERE / "drivers/Driver.cs")
    # A script mostly waits, but its driver needs a core to start.
    turns = asyncio.Semaphore(min(3 * len(os.sched_getaffinity(0)), 24))

    async def play(title: str, script: scripted.Script, language: str) -> bool:
        async with turns:
            return await passes(title, scripted.play(script, language))

    plays: dict[str, tuple[scripted.Script, str]] = {}
    heavy: dict[str, tuple[scripted.Script, str]] = {}
    for script in scripted.scripts():
        for language in languages:
            if language in script.options.get("clients", DRIVERS):
                (heavy if script.options.get("alone") else plays)[f"{script.title} ({language})"] = (script, language)
    results = await asyncio.gather(*(play(title, *it) for title, it in plays.items() if pattern in title))
    results += [await play(title, *it) for title, it in heavy.items() if pattern in title]
    for title, test in {
        "addresses: all clients refuse the same ones, and name them": addresses.are_refused_alike,
        "addresses: `loom` asks a name's nodes until one is in touch": names.command_passes_nodes_out_of_touch,
        "numbers: a zero keeps its sign": zero.keeps_its_sign,
        "real nodes: the first call after a long sleep is applied": sleep.past_the_retry_window,
        "bindings: awkward types compile, and fit what serde writes": bindings.for_awkward_types,
        "real nodes: play goes on behind HAProxy through a new key and a killed node": proxy.through_haproxy,
        "packages: all have one version, and Unity's has a `.meta` for each file": check_packages,
        "real nodes: nothing is lost or doubled when one is killed, and another paused": real.through_faults,
        "real nodes: the realm's visits, feed, ranges and names work through its bindings": real.in_the_realm,
        "real nodes: visits follow their context past namesakes": real.past_namesakes,
        "real nodes: certificates are checked, and tokens presented": real.with_tls_and_tokens,
        "real nodes: a slow or absent name server, and dead addresses, cost only time": names.through_trouble,
    }.items():
        if pattern in title:
            results.append(await passes(title, test(languages)))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return bool(results) and all(results)


parser = argparse.ArgumentParser(prog="python3 -m testing.clients", description=__doc__)
parser.add_argument("pattern", nargs="?", default="", help="run only the tests whose titles contain this")
parser.add_argument("--client", action="append", choices=DRIVERS, help="test only this client; may be repeated")
arguments = parser.parse_args()
sys.exit(0 if asyncio.run(main(arguments.client or [*DRIVERS], arguments.pattern)) else 1)
