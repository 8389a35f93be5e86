"""Runs commands so that none outlives the deadline, and nothing that one has started outlives it."""

import contextlib
import math
import os
import signal
import subprocess
import tempfile
import time

STEP_S = 0.1

deadline = math.inf  # By `time.monotonic`.


class OutOfTime(Exception):
    pass


def end_all():
    """Has every `run`, in any thread, end its command, and start no other."""
    global deadline
    deadline = -math.inf


def run(command, variables=None):
    """Returns the exit code, the output and the errors. They go through files, since a stray child would hold a pipe open."""
    if time.monotonic() > deadline:
        raise OutOfTime("no time was left to begin it")
    with tempfile.TemporaryFile("w+", errors="replace") as output, tempfile.TemporaryFile("w+", errors="replace") as errors:
        environment = os.environ | (variables or {})
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=errors, env=environment, start_new_session=True
        )
        try:
            # The process is not reaped yet, so that its id can't go to another before the group is killed.
            while not os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                if time.monotonic() > deadline:
                    raise OutOfTime("the time ran out before it had ended")
                time.sleep(STEP_S)
        finally:
            end_group(process)
        output.seek(0)
        errors.seek(0)
        return process.returncode, output.read(), errors.read()


def end_group(process):
    """Waits a little for the rest of the group, so that none still writes while its files are removed."""
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    with contextlib.suppress(ProcessLookupError):
        for _ in range(20):
            os.killpg(process.pid, 0)
            time.sleep(STEP_S)
