"""Divides the README's test command into steps, since one call of it runs only one test program at a time.

The programs and tests that take long get calls of their own, which name their tests. The step `test-rest` skips
exactly those names, and so runs everything else, the doctests and any new program included. Each step's output is
then checked against what the programs list, so a test that no step runs, or that two do, fails the run.
"""

import dataclasses
import functools
import json
import os
import re
import shlex
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from gate.scheduler import Step

DOCTESTS = "Doc-tests "
SUMMARY = re.compile(r"(\d+) passed; 0 failed; (\d+) ignored; \d+ measured; (\d+) filtered out")


@dataclasses.dataclass(frozen=True)
class Program:
    name: str
    selector: str
    """Cargo's flag for it. Other packages' programs may match too."""
    file: str
    tests: frozenset[str]


@dataclasses.dataclass(frozen=True)
class Share:
    """Tests that run apart. A test belongs to the first share that matches it."""

    program: str
    step: Step
    """Its command is only the flags for the test program."""
    pattern: str = ""
    parts: int = 1
    """The tests are dealt out to so many steps."""


class Summary(NamedTuple):
    passed: int
    ignored: int
    left_out: int


def test_command() -> str:
    return os.environ["RUST_TESTS"]


def list_programs() -> list[Program]:
    messages = subprocess.check_output(f"{test_command()} --quiet --no-run --message-format json", shell=True)
    # The tests of a crate of macros load the standard library from the toolchain.
    libraries = subprocess.check_output(["rustc", "--print", "target-libdir"], text=True).strip()
    environment = os.environ | {"LD_LIBRARY_PATH": libraries}
    programs = []
    for message in map(json.loads, messages.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            name, kind = message["target"]["name"], message["target"]["kind"][0]
            selector = f"--{kind}={name}" if kind in ("test", "bin", "example", "bench") else "--lib"
            listed = subprocess.check_output(
                [message["executable"], "--list", "--format", "terse"], text=True, env=environment
            )
            tests = frozenset(re.findall(r"(?m)^(.+): test$", listed))
            programs.append(Program(name, selector, Path(message["executable"]).name, tests))
    return programs


def divide(programs: Sequence[Program], shares: Sequence[Share], rest: Step) -> Iterator[Step]:
    apart: set[str] = set()
    for share in shares:
        tests = {test for program in programs if program.name == share.program for test in program.tests}
        names = sorted(test for test in tests - apart if re.search(share.pattern, test))
        apart.update(names)
        for part in range(min(share.parts, len(names))):
            mine = names[part :: share.parts]
            # Filters go by name, so a test's namesakes in other programs run with it.
            chosen = {program: count for program in programs if (count := len(program.tests.intersection(mine)))}
            selectors = sorted({program.selector for program in chosen})
            selected = [program for program in programs if program.selector in selectors]
            is_whole = all(program.tests.issubset(mine) for program in selected)
            flags = share.step.command + ("" if is_whole else f" --exact {shlex.join(mine)}")
            yield dataclasses.replace(
                share.step,
                name=share.step.name + (f"-{part + 1}" if share.parts > 1 else ""),
                command=f"{test_command()} {shlex.join(selectors)} -- {flags}",
                audit=functools.partial(audit, chosen),
            )
    skips = " ".join(f"--skip {shlex.quote(test)}" for test in sorted(apart))
    others = {program: len(program.tests - apart) for program in programs}
    command = f"{test_command()} -- {rest.command} --exact {skips}"
    yield dataclasses.replace(rest, command=command, audit=functools.partial(audit, others))


def audit(expected: dict[Program, int], output: str) -> str | None:
    """Says so if a program has not run as many tests as it should have."""
    for program, count in expected.items():
        found = [(it.passed + it.ignored, it.left_out) for it in summaries(output, f"/{program.file})")]
        if (count, len(program.tests) - count) not in found:
            return f"{program.file} should have run {count} of its {len(program.tests)} tests"
    return "a filter has left doctests out" if any(it.left_out for it in summaries(output, DOCTESTS)) else None


def ran_none(output: str) -> str | None:
    """Says so if this is the output of Rust's test programs, and a filter has left them nothing to run."""
    found = [Summary(*map(int, counts)) for counts in SUMMARY.findall(output)]
    return "it ran no test" if found and not any(it.passed for it in found) else None


def sections(output: str) -> Iterator[tuple[str, list[Summary]]]:
    """Cargo's heading for each program, and the summaries beneath it."""
    for section in re.split(r"(?m)(?= +Running .+\(.+\)$|^ +Doc-tests )", output):
        yield section.partition("\n")[0], [Summary(*map(int, counts)) for counts in SUMMARY.findall(section)]


def summaries(output: str, in_heading: str) -> list[Summary]:
    return [summary for heading, found in sections(output) if in_heading in heading for summary in found]


def own_summaries(output: str) -> list[Summary]:
    """A test that starts its own program adds a summary before the real one. Doctests have several real ones."""
    return [it for heading, found in sections(output) for it in (found if DOCTESTS in heading else found[-1:])]
