"""Runs the linters, formatters and type checkers on all Python, TypeScript and C# that `exempt.txt` does not list.

`.ci/run 'lint-*'` installs the tools and runs this for each language.
"""

import argparse
import fnmatch
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

HERE = Path(".ci/lint")
PYTHON_TOOLS = Path("target/python/bin")
NODE_TOOLS = HERE / "node_modules/.bin"
# These have a `tsconfig.json` of their own.
NODE_PACKAGES = ("clients/typescript", "dashboard")

Command = list[str | Path]


def covered_files() -> list[Path]:
    """Those that Git tracks, or would if they were added."""
    listed = subprocess.check_output(["git", "ls-files", "-z", "-co", "--exclude-standard"], text=True)
    exempt = [line for line in (HERE / "exempt.txt").read_text().splitlines() if line and not line.startswith("#")]
    files = {Path(name) for name in listed.split("\0")}
    return sorted(file for file in files if file.is_file() and not any(fnmatch.fnmatch(str(file), it) for it in exempt))


def is_test(file: Path) -> bool:
    """Tests need no type annotations."""
    folders = {"test", "tests", "checks", "support", "shims", "typed", "drivers"}
    return bool(folders & set(file.parts)) or file.name.startswith("test_")


def is_python(file: Path) -> bool:
    return file.suffix == ".py" or (not file.suffix and file.read_bytes().startswith(b"#!/usr/bin/env python"))


def python(files: list[Path], fix: bool) -> Iterator[Command]:
    if not (files := list(filter(is_python, files))):
        return
    ruff: Command = [PYTHON_TOOLS / "ruff", "--config", HERE / "ruff.toml"]
    yield [*ruff, "check", *["--fix"] * fix, *files]
    yield [*ruff, "format", *["--diff"] * (not fix), *files]
    sources = [file for file in files if not is_test(file)]
    # Files in different folders may have the same name.
    for folder in sorted({file.parent for file in sources}):
        yield [
            PYTHON_TOOLS / "mypy",
            "--config-file",
            HERE / "mypy.ini",
            *(it for it in sources if it.parent == folder),
        ]


def typescript(files: list[Path], fix: bool) -> Iterator[Command]:
    for package in NODE_PACKAGES:
        yield [f"{package}/node_modules/.bin/tsc", "--project", package]
    if not (files := [file for file in files if file.suffix in (".ts", ".tsx", ".mts", ".js", ".mjs")]):
        return
    yield [NODE_TOOLS / "oxlint", "--config", HERE / "oxlint.json", "--deny-warnings", *["--fix"] * fix, *files]
    yield [NODE_TOOLS / "prettier", "--print-width", "120", "--write" if fix else "--check", *files]
    typed = [file for file in files if "ts" in file.suffix and not is_test(file)]
    if outside := [file for file in typed if not any(map(file.is_relative_to, NODE_PACKAGES))]:
        types = ["--types", "node", "--typeRoots", "clients/typescript/node_modules/@types"]
        yield [
            "clients/typescript/node_modules/.bin/tsc",
            "--strict",
            "--noEmit",
            "--module",
            "nodenext",
            *types,
            *outside,
        ]


def csharp(files: list[Path], fix: bool) -> Iterator[Command]:
    """The analyzers see the whole client, and report on the covered files. The clients' suite compiles it."""
    if not (files := [file for file in files if file.suffix == ".cs"]):
        return
    os.environ |= {
        "DOTNET_CLI_TELEMETRY_OPTOUT": "1",
        "DOTNET_NOLOGO": "1",
        "DOTNET_SYSTEM_GLOBALIZATION_INVARIANT": "1",
    }
    with tempfile.TemporaryDirectory() as folder:
        # The analyzers leave a file alone whose name says that it is generated.
        for exempt in set(Path("clients/csharp/Runtime").glob("*.cs")).difference(files):
            shutil.copy(exempt, Path(folder, f"{exempt.stem}.g.cs"))
        project = Path(folder, "Lint.csproj")
        # These compile only with bindings that a running node generates, so only their layout is checked.
        typed = [file for file in files if "typed" in file.parts or file.stem.endswith("Typed")]
        yield ["dotnet", "format", "whitespace", "--folder", *["--verify-no-changes"] * (not fix), "--include", *typed]
        items = "".join(f'<Compile Include="{file.resolve()}" />' for file in files if file not in typed)
        project.write_text((HERE / "csharp.xml").read_text().replace("<!-- sources -->", items))
        # The SDK has all that the project needs, so the empty folder stands in for NuGet.
        yield ["dotnet", "build", project, "--source", folder, "-warnaserror", "--disable-build-servers"]
        yield ["dotnet", "format", project, "--no-restore", *["--verify-no-changes"] * (not fix), "--include", *files]


LANGUAGES: dict[str, Callable[[list[Path], bool], Iterator[Command]]] = {
    "python": python,
    "typescript": typescript,
    "csharp": csharp,
}


def passes(command: Command) -> bool:
    print("==", *command, flush=True)
    return subprocess.run(command, check=False).returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 .ci/lint", description=__doc__)
    parser.add_argument("language", choices=LANGUAGES)
    parser.add_argument("--fix", action="store_true", help="format the files, and mend what the linter can")
    options = parser.parse_args()
    os.chdir(Path(__file__).resolve().parents[2])
    os.environ["PATH"] += f":{Path('target/conda/lib/dotnet').resolve()}"
    verdicts = [passes(command) for command in LANGUAGES[options.language](covered_files(), options.fix)]
    return 0 if all(verdicts) else 1


sys.exit(main())
