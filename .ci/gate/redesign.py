"""The steps of `.ci/run --redesign`: what a rewrite is likeliest to break, and CI has no time for.

Each run draws new seeds. A step's log names its seed, and the command that repeats a failure.
"""

import random

from gate import reproductions
from gate.reproductions import PROGRAMS, RUN
from gate.scheduler import Step
from gate.steps import SIMULATING, installing

# Each workload's first seed (see `testing/sim/src/seeds.rs`), how many seeds are played, and the simulator's flags.
WORKLOADS = {
    "emberfall-and-grove": (0, 160, ""),
    "backups": (0, 40, "--backups"),
    "authoring": (1_000_000_000, 20, ""),
    "programs": (2_000_000_000, 20, ""),
    "layouts": (0, 500, "--layouts"),
    "timers": (3_000_000_000, 60, ""),
    "overload": (4_500_000_000, 20, ""),
    "realm": (6_000_000_000, 20, "--backups"),
    "retirement": (5_000_000_000, 24, "--backups"),
    "inn": (6_200_000_000, 20, "--backups"),
    "ladders": (6_300_000_000, 20, "--backups"),
    "fair": (6_400_000_000, 20, "--backups"),
    "arcade": (6_500_000_000, 20, "--backups"),
    "skirmish": (6_700_000_000, 20, ""),
    "short-terms": (6_800_000_000, 16, "--backups"),
    "caravan": (7_000_000_000, 40, "--backups"),
    "strained": (9_000_000_000, 32, ""),
}
# These are past the seeds of the tests, and within every workload's range.
FRESH_OFFSETS = range(1_000_000, 99_000_000)
# Between them they have each kind of fault, moves, deploys, and a judgement of waits.
RECORDS = ("one_fault", "crashes", "cuts", "disks", "cores", "deploy")


def steps() -> list[Step]:
    checks = [f"record_{profile}" for profile in RECORDS]
    needs = reproductions.programs_of("--no-guards")
    programs = {"emberfall", "loom-sim"}.union(*(needs[check] for check in checks))
    build = reproductions.building("build-redesign", programs)
    found = [next(step for step in installing() if step.name in build.after), build]

    evening = f"{PROGRAMS}/emberfall play scenarios/small-evening.toml --seed {random.choice(FRESH_OFFSETS)}"
    found.append(Step("evening", f"set -x\n{evening}", (build.name,), cores=8))
    for check in checks:
        command = f"set -x\nRECORD_SEED={random.choice(FRESH_OFFSETS)} {RUN} --programs {PROGRAMS} {check}"
        found.append(Step(check, command, (build.name,), cores=8))

    for workload, (first, count, flags) in WORKLOADS.items():
        start = first + random.choice(FRESH_OFFSETS)
        command = f"set -x\n{PROGRAMS}/loom-sim {start}..{start + count} {flags}"
        found.append(Step(f"seeds-{workload}", command, (build.name,), nice=SIMULATING))
    return found
