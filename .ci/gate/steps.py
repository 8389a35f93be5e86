"""The steps of CI. Commands that compile at the same time have target folders of their own, since Cargo locks each."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from gate import reproductions, rust_tests
from gate.rust_tests import Share
from gate.scheduler import Step, all_but_programs

TARGET = Path("target").resolve()
ENVIRONMENT = {
    "CARGO_TARGET_DIR": str(TARGET),
    "CARGO_INCREMENTAL": "0",
    # Backtraces keep their functions' names without this, and it costs time and gigabytes.
    "CARGO_PROFILE_DEV_DEBUG": "0",
    "CARGO_PROFILE_RELEASE_DEBUG": "0",
    "CARGO_TERM_COLOR": "never",
    "PYTHONDONTWRITEBYTECODE": "1",
    # With this, no later step builds a program again.
    "LOOM_BINS": str(TARGET / "debug"),
    "LOOM_PYTHON": str(TARGET / "python/bin/python"),
    "LOOM_WEED": str(TARGET / "s3/bin/weed"),
}
TOOLS = f"{os.pathsep}{TARGET}/conda/bin"

# Most steps wait for the build, so it goes first. The simulator's many threads must not hold up any compiler.
FIRST, COMPILING, BRIEF, SIMULATING, LAST = 0, 5, 10, 16, 19


def all_steps() -> list[Step]:
    return [
        *installing(),
        *building(),
        *linting(),
        *planted_bugs(),
        *libraries(),
        *counting(),
        *on_real_nodes(),
        *reproductions.steps(),
    ]


def installing() -> Iterator[Step]:
    for what in ("crates", "debian", "npm", "conda"):
        yield Step(f"install-{what}", f".ci/install {what}", nice=FIRST, installs=True, writes_checkout=True)
    yield Step(
        "install-python", ".ci/install python", ("install-debian",), nice=FIRST, installs=True, writes_checkout=True
    )


def building() -> Iterator[Step]:
    metadata = json.loads(subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"]))
    programs = {program for needed in reproductions.programs_of("--guards").values() for program in needed}
    for package in metadata["packages"]:
        if package["name"] != "loom-repro-apps":
            programs.update(target["name"] for target in package["targets"] if "bin" in target["kind"])
    # Beside the tests, the programs get the same features as those, so that no library is compiled twice.
    build = rust_tests.test_command().replace("cargo test", "cargo build").replace("--no-fail-fast", "--keep-going")
    build += " --tests --examples " + " ".join(f"--bin={program}" for program in sorted(programs))
    yield Step("build", build, ("install-crates",), nice=FIRST, then=rust_test_steps)

    release = "cargo build --release --locked --bin emberfall --target-dir target/for-release"
    spent = all_but_programs("target/for-release/release")
    yield Step("build-release", release, ("install-crates",), nice=COMPILING, spends=spent)


def linting() -> Iterator[Step]:
    clippy = "cargo clippy --workspace --all-targets --all-features --locked --target-dir target/for-clippy"
    command = f"cargo fmt --all --check\n{clippy} -- -D warnings"
    yield Step("lint-rust", command, ("install-crates",), spends=("target/for-clippy",))
    yield Step("lint-cycles", "target/debug/xtask cycles", ("build",))
    yield Step("lint-docs", "target/debug/xtask docs", ("build",))
    # Advisories are left out: their database is no package, and a new one is no fault of the change at hand.
    yield Step("lint-dependencies", "cargo deny check bans licenses sources", ("install-crates", "install-conda"))
    yield Step("lint-python", "python3 .ci/lint python", ("install-python",))
    yield Step("lint-typescript", "python3 .ci/lint typescript", ("install-npm",))
    yield Step("lint-csharp", "python3 .ci/lint csharp", ("install-conda",))
    yield Step("own-tests", "python3 -m unittest discover --start-directory .ci/tests --top-level-directory .ci")


def rust_test_steps() -> Iterator[Step]:
    """A program that is not named here runs in `test-rest`, on cores of its own."""

    def computing(program: str, nice: int = BRIEF, flags: str = "", spends: tuple[str, ...] = ()) -> Share:
        return Share(program, Step(f"test-{program}", flags, nice=nice, spends=spends))

    def timed(program: str, cores: int, parts: int = 1) -> Share:
        step = Step(f"test-{program}", "", ("install-debian", "install-conda"), cores)
        return Share(program, step, parts=parts)

    long_watch = Step("test-node-long-watch", "", cores=2)
    shares = [
        # This is one long simulation, and the longest chain in CI.
        Share("levels", Step("test-levels-files", "", nice=FIRST), "^files_level_off"),
        # Each test of these two has a thread for every core. The seeds take whatever time the other steps leave.
        computing("seeds", LAST, "--test-threads 3"),
        computing("placement", LAST),
        computing("levels", FIRST),
        computing("scripts", SIMULATING),
        # These two are chains of compilers.
        computing("new", FIRST, spends=("target/tmp/new-project",)),
        computing("mistakes", FIRST),
        computing("cluster", COMPILING),
        computing("api"),
        computing("group"),
        computing("emberfall_check"),
        computing("storm"),
        Share("node", long_watch, "a_timer_that_overflows_its_stack_stops_its_node_only_once"),
        timed("node", cores=6, parts=2),
        timed("play", cores=6, parts=2),
        timed("upheaval", cores=6),
        timed("commands", cores=4),
    ]
    # The tests of storage are among these, and want a real disk.
    rest = Step("test-rest", "", ("install-debian",), cores=6, on_disk=True)
    return rust_tests.divide(rust_tests.list_programs(), shares, rest)


def planted_bugs() -> Iterator[Step]:
    """The checks can fail: each deliberate bug must be caught."""
    tests = "cargo test --locked --package loom-sim --package loom-sim-scripts --package loom-replica"
    tests += " --features loom-sim-scripts/planted"
    tests += " --target-dir target/for-planted --no-fail-fast --test planted --test group --test scripts"
    yield Step("build-planted", f"{tests} --no-run", ("install-crates",), nice=COMPILING)
    yield Step("test-planted", f"{tests} planted", ("build-planted",), nice=SIMULATING, spends=("target/for-planted",))


def libraries() -> Iterator[Step]:
    """The types of other libraries are behind features, which no program of the workspace turns on."""
    tests = "cargo test --locked --package loom-runtime --test libraries --target-dir target/for-libraries"
    tests += " --no-default-features --features chrono,glam,indexmap,rust_decimal,time,uuid"
    command = f"CARGO_PROFILE_DEV_OPT_LEVEL=0 {tests}"
    yield Step("test-libraries", command, ("install-crates",), nice=COMPILING, spends=("target/for-libraries",))


def counting() -> Iterator[Step]:
    """No stage of an event may take more instructions than its bound. A count does not depend on the machine's load."""
    settings = "export CARGO_TARGET_DIR=target/for-counting CARGO_PROFILE_RELEASE_LTO=off\n"
    build = "cargo build --release --locked --package emberfall-game --bench lanes --bench events"
    yield Step("build-counted", settings + build, ("install-crates",), nice=COMPILING)
    count, after = "target/debug/xtask instructions --check", ("build", "build-counted", "install-debian")
    yield Step("instructions", settings + count, after, nice=SIMULATING, spends=("target/for-counting",))


def on_real_nodes() -> Iterator[Step]:
    release = TARGET / "for-release/release/emberfall"

    # The black-box checker judges real nodes through faults, and then falsified copies of that record.
    blackbox = f'python3 -m testing.blackbox run "$TMPDIR/run" --seconds 26 --rate 600 --binary "{release}"\n'
    blackbox += 'python3 -m testing.blackbox falsify "$TMPDIR/run"'
    yield Step("blackbox", blackbox, ("build-release",), cores=8)

    # The guide's application is built from the packages alone, and called by the packaged clients.
    yield Step(
        "packages",
        "target/debug/xtask packages",
        ("build", "install-npm"),
        nice=FIRST,
        writes_checkout=True,
        spends=("target/tmp/packages",),
    )

    # These drive real Chromium. The TypeScript client's `dist` is built by `install-npm`, and again by `packages`,
    # which ends before any step that judges time begins. Those steps only read it, so this one leaves out `pretest`.
    browser = ("install-npm", "install-debian")
    tests = "npm --prefix clients/typescript test --ignore-scripts -- --no-file-parallelism"
    yield Step("typescript", tests, ("build", *browser), cores=4, writes_checkout=True)
    tests = f'EMBERFALL="{release}" npm --prefix dashboard test -- --maxWorkers 3'
    yield Step("dashboard", tests, ("build", "build-release", *browser), cores=6)

    # All four clients play the same scripts, and then together on real nodes that fail.
    suite = "target/python/bin/python -m testing.clients"
    yield Step("clients", suite, ("build", "install-npm", "install-python"), cores=6)
