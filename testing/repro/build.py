"""Builds the `loom` command, the shims, and those applications that the chosen checks need: Emberfall, or any in `apps/`.
All of it goes to `repro/` in the checkout's target folder."""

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
    """Those in a module of `checks/`, and in those of `support/` that it imports. The name of each application that it runs is among them."""
    source = Path(sys.modules[module].__file__).read_text()
    imported = ["support." + "".join(it) for it in re.findall(r"(?m)^from support(?:\.(\w+) import| import (\w+))", source)]
    return set(re.findall(r'"([\w-]+)"', source)).union(*map(quoted_words, imported))


def programs_for(modules):
    """The names of the programs that the checks in these modules run."""
    words = set().union(*map(quoted_words, modules))
    apps = sorted(app.stem for app in (HERE / "apps").glob("*.rs"))
    return ["loom", *(name for name in ("emberfall", "loom-client-driver", *apps) if name in words)]


def build_shims(programs):
    for source in (HERE / "shims").glob("*.c"):
        shim, fresh = programs / f"{source.stem}.so", programs / f"{source.stem}.{os.getpid()}"
        if not shim.exists() or shim.stat().st_mtime < source.stat().st_mtime:
            output_of(os.environ.get("CC", "cc"), "-O2", "-shared", "-fPIC", "-o", fresh, source, "-ldl")
            fresh.replace(shim)  # Another run may have the old one loaded.


def build_programs(names):
    """Returns the folder that holds them."""
    manifest = ["--manifest-path", ROOT / "Cargo.toml"]
    metadata = output_of("cargo", "metadata", "--format-version=1", "--no-deps", *manifest)
    target = Path(json.loads(metadata)["target_directory"]) / "repro"
    cargo = ["cargo", "build", "--release", "--quiet", "--locked", "--workspace", "--target-dir", target, *manifest]
    cargo += ["--config", 'profile.release.lto="off"', "--config", "profile.release.debug=0"]
    output_of(*cargo, *(f"--bin={name}" for name in names))
    return target / "release"
