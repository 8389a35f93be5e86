"""Builds the `loom` command, the shims, and those applications that the chosen checks need: Emberfall, or any in `apps/`.
All of it goes to `repro/` in the checkout's target folder."""

import fcntl
import json
import os
import re
import sys
from pathlib import Path

import processes

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]


class BuildError(Exception):
    pass


def output_of(*command):
    try:
        code, output, errors = processes.run(command)
    except OSError as error:
        raise BuildError(error) from error
    if code:
        raise BuildError(f"`{' '.join(map(str, command))}` failed:\n{errors[-6000:]}")
    return output


def quoted_words(module):
    """Those in a module of `checks/`, and in the ones that it imports. The name of each application that it runs is among them."""
    source = Path(sys.modules[module].__file__).read_text()
    imported = re.findall(r"(?m)^from (checks\.\w+) import", source)
    return set(re.findall(r'"(\w+)"', source)).union(*map(quoted_words, imported))


def build(modules):
    """Builds for the checks in these modules. Returns the folder that holds the programs and the shims."""
    metadata = output_of("cargo", "metadata", "--format-version=1", "--no-deps", "--manifest-path", ROOT / "Cargo.toml")
    target = Path(json.loads(metadata)["target_directory"]) / "repro"
    words = set().union(*map(quoted_words, modules))
    apps = sorted((HERE / "apps").glob("*.rs"))

    programs = target / "release"
    programs.mkdir(parents=True, exist_ok=True)
    with open(target / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        cargo = ["cargo", "build", "--release", "--quiet", "--locked", "--workspace", "--target-dir", target]
        cargo += ["--config", 'profile.release.lto="off"', "--config", "profile.release.debug=0"]
        needed = [name for name in ("emberfall", *(app.stem for app in apps)) if name in words]
        output_of(*cargo, "--manifest-path", ROOT / "Cargo.toml", *(f"--bin={name}" for name in ("loom", *needed)))
        for source in (HERE / "shims").glob("*.c"):
            fresh = programs / f"{source.stem}.new"
            output_of(os.environ.get("CC", "cc"), "-O2", "-shared", "-fPIC", "-o", fresh, source, "-ldl")
            fresh.replace(programs / f"{source.stem}.so")  # Another run may have the old one loaded.
    return programs
