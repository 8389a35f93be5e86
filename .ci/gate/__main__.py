"""Runs everything that must pass before a change lands, and prints how long each step took."""

import argparse
import fnmatch
import os
import signal
import sys
import time
from pathlib import Path

from gate import machine, redesign, rust_tests, steps
from gate.scheduler import COPY_MARK, Result, Scheduler, Step

LOGS = Path("target/ci")
TIMES = Path(".ci/times.txt")
# The most that a whole run keeps on the checkout's disk at one time, with some slack.
NEEDED_DISK_BYTES = 18 * machine.GIB


def recorded_times() -> dict[str, float]:
    return {name: float(seconds) for name, seconds in map(str.split, TIMES.read_text().splitlines())}


def record_times(results: list[Result]) -> None:
    """Leaves a file beside the logs that can take the place of `TIMES`."""
    passed = (it for it in results if not it.fault and COPY_MARK not in it.step.name)
    times = recorded_times() | {it.step.name: it.wall_s for it in passed}
    (LOGS / TIMES.name).write_text("".join(f"{name} {seconds:.0f}\n" for name, seconds in sorted(times.items())))


def report(results: list[Result], scheduler: Scheduler) -> None:
    print(
        f"\n{'step':<32}{'began':>7}{'took':>7}{'CPU':>7}{'cores':>7}   (in seconds; commands and logs are in {LOGS})"
    )
    # The hundreds of reproductions have each had their line already.
    shown = (it for it in results if it.fault or not it.step.name.startswith("repro-"))
    for result in sorted(shown, key=lambda it: it.began_s):
        times = "".join(f"{seconds:7.0f}" for seconds in (result.began_s, result.wall_s, result.cpu_s))
        print(f"{result.step.name:<32}{times}{result.step.cores or 'all':>7}{'   FAILED' if result.fault else ''}")

    ran = [result.step for result in results if result.wall_s and result.step.name.startswith("test-")]
    outputs = [scheduler.log_of(step).read_text(errors="replace") for step in ran]
    summaries = [summary for output in outputs for summary in rust_tests.own_summaries(output)]
    passed, ignored = sum(it.passed for it in summaries), sum(it.ignored for it in summaries)
    failed = [result.step.name.partition(COPY_MARK)[0] for result in results if result.fault]
    print(f"\nAll took {time.monotonic() - scheduler.began:.0f} s on {scheduler.cores.threads} cores.")
    print(f"The disk had at least {scheduler.least_free_bytes / machine.GIB:.1f} GiB free.")
    if failed:
        print(f"These steps FAILED, and `.ci/run STEP` runs one again: {' '.join(dict.fromkeys(failed))}")
    elif ran:
        print(f"Rust: {passed} passed, 0 failed, {ignored} skipped")
    print(f"steps: {len(results) - len(failed)} passed, {len(failed)} failed")


def demand_room() -> None:
    """What an earlier run has left in `target` is used again, so it counts as room."""
    room = machine.free_disk_bytes() + machine.bytes_in(steps.TARGET)
    summary = f"A whole run needs {NEEDED_DISK_BYTES / machine.GIB:.0f} GiB of disk, and has {room / machine.GIB:.1f}."
    if room < NEEDED_DISK_BYTES:
        sys.exit(summary)
    print(summary)


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument(
        "patterns", metavar="STEP", nargs="*", help="run only these, such as 'lint-*', and what they need"
    )
    parser.add_argument("--list", action="store_true", help="name the steps; those of the Rust tests need a build")
    parser.add_argument(
        "--repeat", type=int, default=1, metavar="N", help="run each named step N times, as many at once as fit"
    )
    parser.add_argument(
        "--crowd", type=int, metavar="N", help="let N steps on real nodes share each core (1, or 2 with --repeat)"
    )
    others = parser.add_mutually_exclusive_group()
    others.add_argument("--redesign", action="store_true", help="take the steps that a redesign must pass, instead")
    others.add_argument("--command", help="take this as the only step, such as a single test that is to be repeated")
    options = parser.parse_args()
    patterns: list[str] = options.patterns or ["*"]
    if options.repeat < 1 or (options.repeat > 1 and not (options.patterns or options.command)):
        parser.error("--repeat needs a positive number, and a STEP or --command")
    if options.crowd is not None and options.crowd < 1:
        parser.error("--crowd needs a positive number")

    LOGS.mkdir(parents=True, exist_ok=True)
    if options.command:
        # It runs in the caller's environment, so that Cargo finds what it has built before.
        offered = [Step("command", options.command, cores=4, audit=rust_tests.ran_none)]
    else:
        os.environ.update(steps.ENVIRONMENT)
        os.environ["PATH"] += steps.TOOLS
        offered = redesign.steps() if options.redesign else steps.all_steps()
    if options.list:
        print("\n".join(step.name for step in [*offered, *(later for step in offered for later in step.then())]))
        return 0

    def runs_of(name: str) -> int:
        if any(fnmatch.fnmatch(name, pattern) for pattern in patterns):
            return int(options.repeat)
        # The steps of the Rust tests are only known after the build.
        return name == "build" and any(pattern.startswith("test") for pattern in patterns)

    # Whoever runs single steps wants their builds to stay.
    if is_whole := not (options.patterns or options.command or options.redesign):
        demand_room()
    crowd = options.crowd or min(options.repeat, 2)
    scheduler = Scheduler(offered, LOGS, runs_of, recorded_times(), crowd, removes_spent=is_whole)
    medium = "in memory" if scheduler.works_in_memory else "on the disk, so few run at once"
    print(f"The steps that judge time keep their files {medium}.", flush=True)
    results = scheduler.run()
    record_times(results)
    report(results, scheduler)
    if any(result.fault for result in results):
        return 1
    for pattern in patterns:
        if not fnmatch.filter(scheduler.known, pattern):
            parser.error(f"no step is named {pattern}; see --list")
    return 0


for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
    signal.signal(ending, signal.default_int_handler)
try:
    sys.exit(main())
except KeyboardInterrupt:
    sys.exit("interrupted")
