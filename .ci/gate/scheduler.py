"""Runs steps side by side, in three stages, each step as soon as what it needs is there.

Installing comes first. Then the steps that only compute share all cores. A step that holds real nodes to promises
about waiting can't do so on a starved machine. So it starts once all of those have ended, and gets cores of its own.
The longest steps start first.
"""

import contextlib
import dataclasses
import enum
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

from gate import machine

POLL_S = 0.1
# A step that takes this long on 32 cores is hung. With fewer cores it gets more time in proportion.
HUNG_AFTER_S = 1800
UNTIMED_STEP_S = 30
COPY_MARK = "@"
SHOWN_LINES = 120
# Cores can be shared out, but a disk can't: one step's writes delay the flushes of all others.
MAX_TIMED_ON_DISK = 2


class Stage(enum.IntEnum):
    INSTALLING = enum.auto()
    COMPUTING = enum.auto()
    TIMING = enum.auto()


@dataclasses.dataclass(frozen=True)
class Step:
    name: str
    command: str
    """For `bash`, in the top folder."""
    after: tuple[str, ...] = ()
    """The steps that must have passed."""
    cores: int = 0
    """A step that judges time has so many to itself. Any other has 0, and shares all at the priority `nice`."""
    nice: int = 10
    installs: bool = False
    """If it fails, no later stage begins."""
    on_disk: bool = False
    """Keeps its temporary files out of memory although it judges time."""
    writes_checkout: bool = False
    """Two copies of it can't run at once."""
    spends: tuple[str, ...] = ()
    """Folders that no step needs once this one has passed."""
    audit: Callable[[str], str | None] = lambda _: None
    """Given the output of a command that has succeeded, says what is wrong with it all the same."""
    then: Callable[[], Iterable["Step"]] = tuple
    """Gives the steps that can only be known once this one has passed."""

    @property
    def stage(self) -> Stage:
        return Stage.INSTALLING if self.installs else Stage.TIMING if self.cores else Stage.COMPUTING


@dataclasses.dataclass(frozen=True)
class Result:
    step: Step
    fault: str | None
    began_s: float = 0
    wall_s: float = 0
    cpu_s: float = 0


@dataclasses.dataclass(frozen=True)
class Running:
    step: Step
    process: "subprocess.Popen[bytes]"
    own_cores: list[machine.Core]
    temporary: Path
    began: float


class Scheduler:
    def __init__(
        self,
        steps: Iterable[Step],
        logs: Path,
        runs_of: Callable[[str], int],
        seconds: Mapping[str, float],
        crowd: int = 1,
        removes_spent: bool = False,
    ) -> None:
        """A step without runs is left out, unless another needs it. `seconds` decides only the order."""
        self.logs = logs.resolve()
        self.runs_of = runs_of
        self.seconds = seconds
        self.removes_spent = removes_spent
        self.cores = machine.Cores(machine.whole_cores(), crowd)
        self.works_in_memory = machine.has_room_in_memory()
        self.least_free_bytes = machine.free_disk_bytes()
        self.stage = Stage.INSTALLING
        self.known: dict[str, Step] = {}
        self.waiting: dict[str, Step] = {}
        self.running: dict[str, Running] = {}
        self.results: dict[str, Result] = {}
        self.began = time.monotonic()
        self.add(steps)

    def add(self, steps: Iterable[Step]) -> None:
        chosen = []
        for original in steps:
            runs = self.runs_of(original.name)
            for step in copies(original, runs):
                assert step.name not in self.known, f"two steps are named {step.name}"
                self.known[step.name] = step
                if runs:
                    chosen.append(step.name)
        for name in chosen:
            self.choose(name)

    def choose(self, name: str) -> None:
        if name not in self.waiting and name not in self.running and name not in self.results:
            self.waiting[name] = self.known[name]
            for needed in self.known[name].after:
                self.choose(needed)

    def run(self) -> list[Result]:
        try:
            while self.waiting or self.running:
                before = len(self.waiting)
                self.enter_due_stage()
                self.start_what_can()
                assert self.running or len(self.waiting) < before, f"these wait for each other: {list(self.waiting)}"
                time.sleep(POLL_S)
                self.least_free_bytes = min(self.least_free_bytes, machine.free_disk_bytes())
                for running in list(self.running.values()):
                    self.poll(running)
        finally:
            for running in self.running.values():
                clean_up(running)
        return list(self.results.values())

    def log_of(self, step: Step) -> Path:
        return self.logs / f"{step.name}.log"

    def enter_due_stage(self) -> None:
        due = min(step.stage for step in [*self.waiting.values(), *(it.step for it in self.running.values())])
        if due is Stage.TIMING and self.stage is not due:
            # The compilers' output must not still be on its way to the disk while nodes wait for their flushes.
            os.sync()
        self.stage = due

    def start_what_can(self) -> None:
        failed_installs = [name for name, it in self.results.items() if it.fault and it.step.installs]
        is_longer_step_ready = False
        for step in sorted(self.waiting.values(), key=self.expected_s, reverse=True):
            failed = [name for name in step.after if name in self.results and self.results[name].fault]
            if failed := failed + failed_installs:
                del self.waiting[step.name]
                self.record(Result(step, f"{failed[0]} failed, so it was not run"))
            elif step.stage is not self.stage or not all(name in self.results for name in step.after):
                continue
            elif not self.has_room_for(step):
                continue
            elif not step.cores:
                self.start(step, [])
            # Short steps would otherwise keep taking the cores for which a wider one waits.
            elif not is_longer_step_ready and (cores := self.cores.take(step.cores)):
                self.start(step, cores)
            else:
                is_longer_step_ready = True

    def expected_s(self, step: Step) -> float:
        return self.seconds.get(step.name.partition(COPY_MARK)[0], UNTIMED_STEP_S)

    def is_in_memory(self, step: Step) -> bool:
        return step.stage is Stage.TIMING and self.works_in_memory and not step.on_disk

    def has_room_for(self, step: Step) -> bool:
        if step.stage is not Stage.TIMING:
            # The bound keeps a small machine from running out of memory.
            return len(self.running) < max(2, self.cores.threads // 2)
        if self.is_in_memory(step):
            return not self.running or machine.has_room_in_memory()
        return sum(not self.is_in_memory(it.step) for it in self.running.values()) < MAX_TIMED_ON_DISK

    def start(self, step: Step, cores: list[machine.Core]) -> None:
        def confine() -> None:
            if cores:
                os.sched_setaffinity(0, [thread for core in cores for thread in core])
            else:
                os.nice(step.nice)

        del self.waiting[step.name]
        temporary = Path(tempfile.mkdtemp(prefix="ci", dir=machine.MEMORY if self.is_in_memory(step) else None))
        temporary.chmod(0o755)  # Some tests run nodes as another user.
        script = self.log_of(step).with_suffix(".sh")
        script.write_text(f"{step.command}\n")
        with self.log_of(step).open("w") as log:
            process = subprocess.Popen(
                ["bash", "-euo", "pipefail", script],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"TMPDIR": str(temporary), "KEPT_LOGS": str(temporary / "kept")},
                process_group=0,
                preexec_fn=confine,
            )
        self.running[step.name] = Running(step, process, cores, temporary, time.monotonic())

    def poll(self, running: Running) -> None:
        step, wall_s = running.step, time.monotonic() - running.began
        is_hung = wall_s > HUNG_AFTER_S * max(1, 32 / self.cores.threads)
        if is_hung:
            os.killpg(running.process.pid, signal.SIGKILL)
        ended, status, usage = os.wait4(running.process.pid, 0 if is_hung else os.WNOHANG)
        if not ended:
            return
        code = running.process.returncode = os.waitstatus_to_exitcode(status)
        output = self.log_of(step).read_text(errors="replace")
        fault = "it hung" if is_hung else f"it exited with {code}" if code else step.audit(output)
        self.record(Result(step, fault, running.began - self.began, wall_s, usage.ru_utime + usage.ru_stime))
        kept = self.log_of(step).with_suffix(".logs")
        shutil.rmtree(kept, ignore_errors=True)
        if fault:
            print("".join(f"    | {line[:400]}\n" for line in excerpt(output)), end="")
            print(f"    The machine as it ended: {machine.condition()}\n", flush=True)
        clean_up(self.running.pop(step.name), kept if fault else None)
        self.cores.give_back(running.own_cores)
        if not fault:
            for folder in step.spends if self.removes_spent else ():
                shutil.rmtree(folder, ignore_errors=True)
            self.add(step.then())

    def record(self, result: Result) -> None:
        self.results[result.step.name] = result
        verdict = f"FAILED: {result.fault}" if result.fault else f"ok in {result.wall_s:.0f} s"
        print(f"{time.monotonic() - self.began:4.0f} s  {result.step.name}: {verdict}", flush=True)


def all_but_programs(built: str) -> tuple[str, ...]:
    """What a build spends, if later steps only run the programs in this folder of Cargo's."""
    return tuple(f"{built}/{part}" for part in ("deps", "build", ".fingerprint"))


def copies(step: Step, runs: int) -> list[Step]:
    """The step, and a copy for each further run."""
    steps = [step]
    for run in range(2, runs + 1):
        after = (steps[-1].name,) if step.writes_checkout else step.after
        steps.append(dataclasses.replace(step, name=f"{step.name}{COPY_MARK}{run}", after=after, then=tuple))
    return steps


def excerpt(output: str) -> list[str]:
    """What Rust's failed tests have printed, or else the end of the output."""
    if failures := re.findall(r"(?ms)^failures:$.*?^test result: FAILED", output):
        return [line for failure in failures for line in failure.splitlines()[:SHOWN_LINES]]
    return output.splitlines()[-SHOWN_LINES:]


def clean_up(running: Running, keep_logs_in: Path | None = None) -> None:
    """Ends whatever the step has left behind, which would otherwise compete with the next step on its cores."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(running.process.pid, signal.SIGKILL)
    if keep_logs_in:
        for log in filter(Path.is_file, running.temporary.rglob("*.log")):
            os.makedirs(folder := keep_logs_in / log.parent.relative_to(running.temporary), exist_ok=True)
            shutil.copy(log, folder)
    shutil.rmtree(running.temporary, ignore_errors=True)
