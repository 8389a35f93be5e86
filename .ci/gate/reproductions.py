"""The steps that run the checks of `testing/repro` on real nodes. Its README says what those are."""

import subprocess
from collections.abc import Iterator, Set

from gate.scheduler import Step, all_but_programs

RUN = "testing/repro/run"
PROGRAMS = "target/repro/release"
# The checks of these applications have handlers compute, or make up many bytes. CI optimizes only Loom in the others.
OPTIMIZED = {"backup_world", "cluster_game", "core_audits", "disk_store", "engine_work", "features_world", "probe"}


def programs_of(*flags: str) -> dict[str, list[str]]:
    """Each check that these flags of the runner select, with the programs that it needs."""
    listed = subprocess.check_output([RUN, *flags, "--list"], text=True)
    return {check: programs for check, *programs in map(str.split, listed.splitlines())}


def steps() -> Iterator[Step]:
    for guard in programs_of("--guards"):
        command = f"{RUN} --programs target/debug {guard}"
        yield Step(f"guard-{guard}", command, ("build",), cores=4)
    yield from fixed_bugs()


def fixed_bugs() -> Iterator[Step]:
    """A check runs here unless one of its marks leaves it to the night."""
    checks = programs_of("--ci")
    names = sorted(checks)

    programs = {program for name in names for program in checks[name]}
    yield building("build-repro", programs & OPTIMIZED, unoptimized=programs - OPTIMIZED)
    needed = ("build-repro", "install-npm", "install-python", "install-conda")
    for name in names:
        command = f"{RUN} --programs {PROGRAMS} {name}"
        yield Step(f"repro-{name}", command, needed, cores=4)


def building(name: str, programs: Set[str], unoptimized: Set[str] = frozenset()) -> Step:
    """Fills `PROGRAMS`, as the runner would. Only those of `unoptimized` that are in `testing/repro/apps` are so."""
    build = "CARGO_PROFILE_RELEASE_LTO=off cargo build --release --locked --workspace --target-dir target/repro"
    groups = (unoptimized, " --config profile.release.package.loom-repro-apps.opt-level=0"), (programs, "")
    commands = [build + flag + "".join(f" --bin={it}" for it in sorted(group)) for group, flag in groups if group]
    return Step(name, "\n".join(commands), ("install-crates",), nice=5, spends=all_but_programs(PROGRAMS))
