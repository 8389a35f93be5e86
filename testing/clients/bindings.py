"""What `loom generate` writes, under each language's compiler."""

import asyncio
import contextlib
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

from .driving import BINARIES, HERE, LOOM, ROOT, Failure, compile_csharp, expect, run

PYTHON_CLIENT = ROOT / "clients/python"
TSC = ROOT / "clients/typescript/node_modules/.bin/tsc"


async def check_and_run_python(folder, program, *arguments):
    """The client's own types are checked along with the program's."""
    mypy = [sys.executable, "-m", "mypy", "--strict", "--cache-dir", BINARIES / "mypy"]
    await run(*mypy, program, cwd=folder, env={**os.environ, "MYPYPATH": str(PYTHON_CLIENT)})
    await run(sys.executable, program, *arguments, cwd=folder, env={**os.environ, "PYTHONPATH": str(PYTHON_CLIENT)})


async def for_awkward_types(languages):
    printed = json.loads(await run(BINARIES / "awkward"))
    samples = printed["samples"]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "schema.json").write_text(json.dumps(printed["schema"]))

        async def generate(language, file):
            await run(LOOM, "generate", language, "--schema=schema.json", "--name=Awkward", "--out", file, cwd=folder)

        if "typescript" in languages:
            await generate("typescript", "awkward.ts")
            program = (
                f'import type {{ Everything }} from "./awkward";\nconst all: Everything[] = {json.dumps(samples)};'
            )
            (folder / "samples.ts").write_text(program)
            await run(TSC, "--strict", "--noEmit", "samples.ts", cwd=folder)
        if "python" in languages:
            await generate("python", "awkward.py")
            (folder / "samples.py").write_text(f"import awkward\nall: list[awkward.Everything] = {samples!r}")
            await check_and_run_python(folder, "samples.py")
            shutil.copy(HERE / "typed/nulls.py", folder)
            await check_and_run_python(folder, "nulls.py")
        if "csharp" in languages:
            await generate("csharp", "Awkward.cs")
            await generate("csharp", "a/new/folder/Awkward.cs")
            program = await compile_csharp("RoundTrip.exe", folder / "Awkward.cs", HERE / "typed/RoundTrip.cs")
            (folder / "read.json").write_text(json.dumps(samples))
            async with asyncio.timeout(120):
                await run("mono", program, "read.json", "written.json", cwd=folder)
            written = json.loads((folder / "written.json").read_text())
            expect(written == samples, f"C# read\n{samples}\nand wrote\n{written}")
            await run("mono", await compile_csharp("Nulls.exe", folder / "Awkward.cs", HERE / "typed/Nulls.cs"))
            await takes_optional_arguments_only_by_name(folder)


async def takes_optional_arguments_only_by_name(folder):
    """A later build may add another before any of them, and a call by place would then give its value to that."""

    async def compiles(arguments):
        call = f"world.Subscribe_(Awkward.Class.Knight, null, {arguments})"
        program = f"class P {{ static void Main() {{}} void Call(Awkward.WorldContext world) => {call}; }}"
        (folder / "Places.cs").write_text(program)
        with contextlib.suppress(Failure):
            return await compile_csharp("Places.exe", folder / "Awkward.cs", folder / "Places.cs")

    expect(await compiles("from: 1u"), "C# takes no optional argument by its name")
    for value in ("1u", "null"):
        expect(not await compiles(value), f"C# takes {value} as an optional argument by its place")


async def for_emberfall(languages, address):
    """The TypeScript client has such a test of its own."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        generate = [LOOM, "generate", "--address", address, "--name", "Emberfall"]
        async with asyncio.timeout(120):
            if "python" in languages:
                await run(*generate, "python", "--out", folder / "emberfall.py")
                shutil.copy(HERE / "typed/play.py", folder)
                await check_and_run_python(folder, "play.py", address)
            if "csharp" in languages:
                await run(*generate, "csharp", "--out", folder / "Emberfall.cs")
                await run(
                    "mono", await compile_csharp("Play.exe", folder / "Emberfall.cs", HERE / "typed/Play.cs"), address
                )


async def for_realm(languages, address):
    """The TypeScript client has such tests of its own, which also drive the Rust one through `loom`."""
    monsters = {"adder": {"loot": "skin", "fame": 9}, "boar": {"loot": "tusk", "fame": 9}}
    tuning = json.dumps({"part": 1, "parts": 1, "monsters": monsters})
    await run(LOOM, "call", "/", "tune", tuning, "--address", address)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        generate = [LOOM, "generate", "--address", address, "--name", "Realm"]
        async with asyncio.timeout(120):
            if "python" in languages:
                await run(*generate, "python", "--out", folder / "realm.py")
                shutil.copy(HERE / "typed/realm_tour.py", folder)
                await check_and_run_python(folder, "realm_tour.py", address)
            if "csharp" in languages:
                await run(*generate, "csharp", "--out", folder / "Realm.cs")
                tour = await compile_csharp("RealmTour.exe", folder / "Realm.cs", HERE / "typed/RealmTour.cs")
                await run("mono", tour, address)
