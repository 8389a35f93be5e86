"""Runs steps side by side, each as soon as what it needs is there.

A step that only computes shares all cores with others. A step that holds real nodes to promises about waiting can't
do so on a starved machine. So it starts once the sharing has ended, and gets cores of its own.
Only the background steps go on meanwhile, on the cores that are left. The longest steps start first.
"""

import collections
import contextlib
import dataclasses
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

POLL_S = 0.1
# A step that takes this long on 32 cores is hung. With fewer cores it gets more time in proportion.
HUNG_AFTER_S = 1800
UNTIMED_STEP_S = 30
COPY_MARK = "@"
SHOWN_LINES = 120
MAX_AFFINITY_PASSES = 10
MEMORY = Path("/dev/shm")
MIN_FREE_MEMORY_BYTES = 16 << 30


@dataclasses.dataclass(frozen=True)
class Step:
    name: str
    command: str
    """For `bash`, in the top folder."""
    after: tuple[str, ...] = ()
    """The steps that must have passed."""
    cores: int = 0
    """How many it has to itself. With 0, it shares all of them at the priority `nice`."""
    crowd: int = 1
    """So many steps with the same `cores` and `crowd` share those cores."""
    nice: int = 10
    in_background: bool = False
    """It shares cores, and uses neither a clock nor the disk. So no step waits for it, and any may take its cores."""
    judges_time: bool = False
    on_disk: bool = False
    """Keeps its temporary files out of memory although it judges time."""
    writes_checkout: bool = False
    """Two copies of it can't run at once."""
    audit: Callable[[str], str | None] = lambda _: None
    """Given the output of a command that has succeeded, says what is wrong with it all the same."""
    then: Callable[[], Iterable["Step"]] = tuple
    """Gives the steps that can only be known once this one has passed."""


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
    own_cores: list[int]
    temporary: str
    began: float


class Scheduler:
    def __init__(
        self, steps: Iterable[Step], logs: Path, runs_of: Callable[[str], int], seconds: Mapping[str, float]
    ) -> None:
        """A step without runs is left out, unless another needs it. `seconds` decides only the order."""
        self.logs = logs
        self.runs_of = runs_of
        self.seconds = seconds
        self.cores = sorted(os.sched_getaffinity(0))
        self.confined: tuple[set[int], list[int], int] = set(), self.cores, 0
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
                assert step.cores or not step.judges_time, f"{step.name} judges time, so it needs cores"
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
                self.start_what_can()
                self.confine_sharing_steps()
                assert self.running or len(self.waiting) < before, f"these wait for each other: {list(self.waiting)}"
                time.sleep(POLL_S)
                for running in list(self.running.values()):
                    self.poll(running)
        finally:
            for running in self.running.values():
                clean_up(running)
        return list(self.results.values())

    def log_of(self, step: Step) -> Path:
        return self.logs / f"{step.name}.log"

    def start_what_can(self) -> None:
        # A crowd gives its cores back only when no step is left to join it, so it must not pass a longer step.
        is_longer_step_ready = False
        for step in sorted(self.waiting.values(), key=self.expected_s, reverse=True):
            if failed := [name for name in step.after if name in self.results and self.results[name].fault]:
                del self.waiting[step.name]
                self.record(Result(step, f"it needs {failed[0]}, so it was not run"))
            elif not all(name in self.results for name in step.after) or (step.crowd > 1 and is_longer_step_ready):
                continue
            elif cores := self.cores_for(step):
                del self.waiting[step.name]
                self.start(step, cores)
            elif step.cores:
                is_longer_step_ready = True

    def expected_s(self, step: Step) -> float:
        return self.seconds.get(step.name.partition(COPY_MARK)[0], UNTIMED_STEP_S)

    def cores_for(self, step: Step) -> list[int]:
        """None, if the step has to wait."""
        sharing = [running.step for running in self.running.values() if not running.step.cores]
        free = self.free_cores()
        if not step.cores:
            # The bound keeps a small machine from running out of memory.
            return free if len(sharing) < max(2, len(self.cores) // 2) else []
        is_quiet = all(other.in_background for other in sharing) and all(it.cores for it in self.waiting.values())
        if step.judges_time and not is_quiet:
            return []
        alike = (it for it in self.running.values() if (it.step.cores, it.step.crowd) == (step.cores, step.crowd))
        for cores, size in collections.Counter(tuple(it.own_cores) for it in alike).items():
            if size < step.crowd:
                return list(cores)
        wanted, kept_for_sharing = min(step.cores, len(self.cores)), min(1, len(sharing))
        return free[:wanted] if len(free) >= wanted + kept_for_sharing else []

    def free_cores(self) -> list[int]:
        taken = {core for running in self.running.values() for core in running.own_cores}
        return [core for core in self.cores if core not in taken]

    def confine_sharing_steps(self) -> None:
        """Moves them off the cores that other steps have taken, and onto those that have been given back.

        A fork that is under way escapes that, so it is done again every second."""
        groups = {running.process.pid for running in self.running.values() if not running.step.cores}
        if (due := (groups, free := self.free_cores(), int(time.monotonic()))) != self.confined:
            self.confined = due
            set_affinity(groups, set(free))

    def start(self, step: Step, cores: list[int]) -> None:
        def confine() -> None:
            os.sched_setaffinity(0, cores)
            os.nice(0 if step.cores else step.nice)

        # Cores can be shared out, but a disk can't: one step's writes would delay the flushes of all others.
        in_memory = step.judges_time and not step.on_disk and can_work_in_memory()
        temporary = tempfile.mkdtemp(prefix="ci", dir=MEMORY if in_memory else None)
        os.chmod(temporary, 0o755)  # Some tests run nodes as another user.
        script = self.log_of(step).with_suffix(".sh")
        script.write_text(f"{step.command}\n")
        with self.log_of(step).open("w") as log:
            process = subprocess.Popen(
                ["bash", "-euo", "pipefail", script],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"TMPDIR": temporary},
                process_group=0,
                preexec_fn=confine,
            )
        self.running[step.name] = Running(step, process, cores if step.cores else [], temporary, time.monotonic())

    def poll(self, running: Running) -> None:
        step, wall_s = running.step, time.monotonic() - running.began
        is_hung = wall_s > HUNG_AFTER_S * max(1, 32 / len(self.cores))
        if is_hung:
            os.killpg(running.process.pid, signal.SIGKILL)
        ended, status, usage = os.wait4(running.process.pid, 0 if is_hung else os.WNOHANG)
        if not ended:
            return
        code = running.process.returncode = os.waitstatus_to_exitcode(status)
        clean_up(self.running.pop(step.name))
        output = self.log_of(step).read_text(errors="replace")
        fault = "it hung" if is_hung else f"it exited with {code}" if code else step.audit(output)
        self.record(Result(step, fault, running.began - self.began, wall_s, usage.ru_utime + usage.ru_stime))
        if fault:
            print("".join(f"    | {line[:400]}\n" for line in excerpt(output)), flush=True)
        else:
            self.add(step.then())

    def record(self, result: Result) -> None:
        self.results[result.step.name] = result
        verdict = f"FAILED: {result.fault}" if result.fault else f"ok in {result.wall_s:.0f} s"
        print(f"{time.monotonic() - self.began:4.0f} s  {result.step.name}: {verdict}", flush=True)


def copies(step: Step, runs: int) -> list[Step]:
    """The step, and a copy for each further run."""
    steps = [step]
    for run in range(2, runs + 1):
        after = (steps[-1].name,) if step.writes_checkout else step.after
        steps.append(dataclasses.replace(step, name=f"{step.name}{COPY_MARK}{run}", after=after, then=tuple))
    return steps


def set_affinity(process_groups: set[int], cores: set[int]) -> None:
    """A thread that is started during one pass may inherit the old cores, so passes go on until one changes nothing."""
    for _ in range(MAX_AFFINITY_PASSES):
        has_changed = False
        for process in filter(str.isdigit, os.listdir("/proc")):
            for thread in threads_of(int(process), process_groups):
                with contextlib.suppress(ProcessLookupError):
                    if os.sched_getaffinity(thread) != cores:
                        os.sched_setaffinity(thread, cores)
                        has_changed = True
        if not has_changed:
            return


def threads_of(process: int, process_groups: set[int]) -> list[int]:
    """None, if the process has ended or is in none of these groups."""
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        if os.getpgid(process) in process_groups:
            return list(map(int, os.listdir(f"/proc/{process}/task")))
    return []


def excerpt(output: str) -> list[str]:
    """What Rust's failed tests have printed, or else the end of the output."""
    if failures := re.findall(r"(?ms)^failures:$.*?^test result: FAILED", output):
        return [line for failure in failures for line in failure.splitlines()[:SHOWN_LINES]]
    return output.splitlines()[-SHOWN_LINES:]


def can_work_in_memory() -> bool:
    """Tests also keep programs among their temporary files, and a container's /dev/shm is small and runs none."""
    return shutil.disk_usage(MEMORY).free > MIN_FREE_MEMORY_BYTES and not os.statvfs(MEMORY).f_flag & os.ST_NOEXEC


def clean_up(running: Running) -> None:
    """Ends whatever the step has left behind, which would otherwise compete with the next step on its cores."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(running.process.pid, signal.SIGKILL)
    shutil.rmtree(running.temporary, ignore_errors=True)
