"""Marks that say where and how a check runs. They go between `@check` and its function.

CI runs every check that has none, and those that are only a `guard`. `.ci/nightly` runs all.
"""

from collections import defaultdict
from collections.abc import Callable

Check = Callable[[bool], tuple[bool, str]]

# By the check's name.
MARKS: defaultdict[str, set[str]] = defaultdict(set)
FINDINGS: dict[str, str] = {}
NIGHTLY = {"timed", "slow", "needs_root", "needs_old_programs", "open_bug"}


def marking(mark: str) -> Callable[[Check], Check]:
    def add(check: Check) -> Check:
        MARKS[check.__name__].add(mark)
        return check

    return add


# It judges waits, so it needs a quiet machine.
timed = marking("timed")
# It takes over half a minute or 20 s of CPU, or draws its faults at random.
slow = marking("slow")
needs_root = marking("needs_root")
# It needs an earlier release's programs in `$OLD_PROGRAMS`.
needs_old_programs = marking("needs_old_programs")
# It draws its faults at random, and yet is a step of CI.
guard = marking("guard")


def open_bug(finding: str) -> Callable[[Check], Check]:
    """It is expected to fail until the bug with this id is fixed."""

    def add(check: Check) -> Check:
        FINDINGS[check.__name__] = finding
        return marking("open_bug")(check)

    return add
