"""The steps that run the checks of `testing/repro` on real nodes. Its README says what those are."""

import fnmatch
import subprocess
from collections.abc import Iterator
from pathlib import Path

from gate.scheduler import Step

RUN = "testing/repro/run"
NIGHTLY = Path("testing/repro/nightly.txt")
PARTS = 5


def programs_of(group: str) -> dict[str, list[str]]:
    """Each check that this flag of the runner selects, with the programs that it needs."""
    listed = subprocess.check_output([RUN, group, "--list"], text=True)
    return {check: programs for check, *programs in map(str.split, listed.splitlines())}


def steps() -> Iterator[Step]:
    for guard in programs_of("--guards"):
        command = f"{RUN} --programs target/debug {guard}"
        yield Step(f"guard-{guard}", command, ("build",), 70, cores=4, judges_time=True)
    yield from fixed_bugs()


def fixed_bugs() -> Iterator[Step]:
    """A check runs here as soon as it is no expected failure, unless `NIGHTLY` lists it."""
    checks = programs_of("--no-guards")
    left_out = set(programs_of("--known"))
    for pattern in NIGHTLY.read_text().splitlines():
        left_out.update(fnmatch.filter(checks, pattern))
    names = sorted(checks.keys() - left_out)

    programs = sorted({program for name in names for program in checks[name]})
    build = "CARGO_PROFILE_RELEASE_LTO=off cargo build --release --locked --workspace --target-dir target/repro "
    yield Step("build-repro", build + " ".join(f"--bin={it}" for it in programs), ("install-crates",), 190, nice=5)

    # The checks use the TypeScript client's `dist`, which `typescript` has finished writing.
    needed = ("build-repro", "typescript", "install-python", "install-conda")
    for part in range(PARTS):
        command = f"{RUN} --programs target/repro/release --jobs 3 {' '.join(names[part::PARTS])}"
        yield Step(f"repro-{part + 1}", command, needed, 120, cores=6, judges_time=True)
