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

MANIFEST = """\
[package]
name = "probe"
version = "0.0.0"
edition = "2024"
publish = false

[dependencies]
loom-runtime = {{ path = {runtime} }}
serde = {{ version = "1", features = ["derive"] }}
serde_json = "1"
tokio = {{ version = "1", features = ["time"] }}

[workspace]

{inherited}"""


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


def write_if_changed(path, text):
    if not path.exists() or path.read_text() != text:
        path.write_text(text)


def profiles_and_patches():
    """The tables of the workspace's manifest that decide how its dependencies are built."""
    tables = re.split(r"(?m)^(?=\[)", (ROOT / "Cargo.toml").read_text())
    text = "".join(table for table in tables if table.startswith(("[profile", "[patch")))
    return re.sub(r'\bpath\s*=\s*"([^"]*)"', lambda found: f"path = {json.dumps(str(ROOT / found[1]))}", text)


def quoted_words(module):
    """Those in a module of `checks/`, and in the ones that it imports. The name of each application that it runs is among them."""
    source = Path(sys.modules[module].__file__).read_text()
    imported = re.findall(r"(?m)^from (checks\.\w+) import", source)
    return set(re.findall(r'"(\w+)"', source)).union(*map(quoted_words, imported))


def build_applications(cargo, names, programs):
    """One that no longer compiles is removed, so that its checks can't run and the others still can."""
    try:
        output_of(*cargo, "--keep-going", *(f"--bin={name}" for name in names))
    except BuildError:
        for name in names:
            try:
                output_of(*cargo, f"--bin={name}")
            except BuildError as error:
                (programs / name).unlink(missing_ok=True)
                print(f"apps/{name}.rs does not build, so its checks can't run. {error}", file=sys.stderr)


def build(modules):
    """Builds for the checks in these modules. Returns the folder that holds the programs and the shims."""
    metadata = output_of("cargo", "metadata", "--format-version=1", "--no-deps", "--manifest-path", ROOT / "Cargo.toml")
    target = Path(json.loads(metadata)["target_directory"]) / "repro"
    words = set().union(*map(quoted_words, modules))
    apps = sorted((HERE / "apps").glob("*.rs"))

    probe, programs = target / "probe", target / "release"
    (probe / "src/bin").mkdir(parents=True, exist_ok=True)
    with open(target / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        runtime = json.dumps(str(ROOT / "crates/runtime"))
        write_if_changed(probe / "Cargo.toml", MANIFEST.format(runtime=runtime, inherited=profiles_and_patches()))
        for app in apps:
            write_if_changed(probe / "src/bin" / app.name, app.read_text())
        (probe / "Cargo.lock").write_text((ROOT / "Cargo.lock").read_text())

        cargo = ["cargo", "build", "--release", "--quiet", "--target-dir", target]
        cargo += ["--config", 'profile.release.lto="off"', "--config", "profile.release.debug=0", "--manifest-path"]
        output_of(*cargo, ROOT / "Cargo.toml", "--locked", "--workspace", "--bin=loom", *["--bin=emberfall"] * ("emberfall" in words))
        if needed := [app.stem for app in apps if app.stem in words]:
            build_applications([*cargo, probe / "Cargo.toml"], needed, programs)
        for source in (HERE / "shims").glob("*.c"):
            fresh = programs / f"{source.stem}.new"
            output_of(os.environ.get("CC", "cc"), "-O2", "-shared", "-fPIC", "-o", fresh, source, "-ldl")
            fresh.replace(programs / f"{source.stem}.so")  # Another run may have the old one loaded.
    return programs
