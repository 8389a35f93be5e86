"""Runs everything that must pass before a change lands, and prints how long each step took."""

import argparse
import fnmatch
import os
import signal
import sys
import time
from pathlib import Path

from gate import rust_tests, steps
from gate.scheduler import Result, Scheduler

LOGS = Path("target/ci")


def report(results: list[Result], scheduler: Scheduler) -> None:
    print(
        f"\n{'step':<32}{'began':>7}{'took':>7}{'CPU':>7}{'cores':>7}   (in seconds; commands and logs are in {LOGS})"
    )
    for result in sorted(results, key=lambda result: result.began_s):
        times = "".join(f"{seconds:7.0f}" for seconds in (result.began_s, result.wall_s, result.cpu_s))
        print(f"{result.step.name:<32}{times}{result.step.cores or 'all':>7}{'   FAILED' if result.fault else ''}")

    ran = [result.step for result in results if result.wall_s and result.step.name.startswith("test-")]
    outputs = [scheduler.log_of(step).read_text(errors="replace") for step in ran]
    summaries = [summary for output in outputs for summary in rust_tests.own_summaries(output)]
    passed, ignored = sum(it.passed for it in summaries), sum(it.ignored for it in summaries)
    failed = [result.step.name for result in results if result.fault]
    print(f"\nAll took {time.monotonic() - scheduler.began:.0f} s on {len(scheduler.cores)} cores.")
    if failed:
        print(f"These steps FAILED, and `.ci/run STEP` runs one again: {' '.join(failed)}")
    elif ran:
        print(f"Rust: {passed} passed, 0 failed, {ignored} skipped")
    print(f"steps: {len(results) - len(failed)} passed, {len(failed)} failed")


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument(
        "patterns", metavar="STEP", nargs="*", help="run only these, such as 'lint-*', and what they need"
    )
    parser.add_argument("--list", action="store_true", help="name the steps; those of the Rust tests need a build")
    options = parser.parse_args()
    patterns: list[str] = options.patterns or ["*"]

    os.environ.update(steps.ENVIRONMENT)
    os.environ["PATH"] += steps.TOOLS
    LOGS.mkdir(parents=True, exist_ok=True)
    if options.list:
        print("\n".join(step.name for step in [*steps.all_steps(), *steps.rust_test_steps()]))
        return 0

    def is_chosen(name: str) -> bool:
        # The steps of the Rust tests are only known after the build.
        is_needed = name == "build" and any(pattern.startswith("test") for pattern in patterns)
        return is_needed or any(fnmatch.fnmatch(name, pattern) for pattern in patterns)

    scheduler = Scheduler(steps.all_steps(), LOGS, is_chosen)
    results = scheduler.run()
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
