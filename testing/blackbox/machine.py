"""Watches the machine that the nodes share, so that a stall of its disk or its cores can be told from one of Loom's.

This is evidence for whoever reads a breach. No check sees it, and it excuses nothing.
"""

import contextlib
import json
import multiprocessing
import os
import tempfile
import threading
import time

from .record import Recorder
from .verdict import percentile

FLUSH_EVERY = 0.1
NAP, WORK = 0.02, 0.001
NOTABLE = 0.1  # Seconds; a slower sample is listed beside a breach.
LISTED = 20
TITLES = {"flush": "a flush of 4 KiB took", "core": "a nap and 1 ms of work were late by"}


@contextlib.contextmanager
def watched(folder):
    """Samples from a process of its own, which the checker's work can't hold up."""
    watcher = multiprocessing.get_context("spawn").Process(target=_watch, args=(folder, os.getpid()), daemon=True)
    watcher.start()
    try:
        yield
    finally:
        watcher.terminate()
        watcher.join()


def _watch(folder, parent):
    def sample(what, action, expected, rest):
        recorder = Recorder(folder, f"machine-{what}")
        while os.getppid() == parent:
            since = time.time()
            action()
            recorder.note("machine", what=what, since=round(since, 3), took=round(time.time() - since - expected, 4))
            time.sleep(rest)

    with tempfile.TemporaryFile(dir=folder) as file:

        def flush():
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fsync(file.fileno())

        threading.Thread(target=sample, args=("core", _nap_and_work, NAP + WORK, 0), daemon=True).start()
        sample("flush", flush, 0, FLUSH_EVERY)


def _nap_and_work():
    """A crowded machine still wakes a sleeper in time. It is the work that shows how long a core takes to get."""
    time.sleep(NAP)
    end = time.thread_time() + WORK
    while time.thread_time() < end:
        pass


def evidence(folder, in_full):
    """A line for each kind of sample that the record has; `in_full`, also the slowest, timed as breaches are."""
    for path in sorted(folder.glob("machine-*.jsonl")):
        samples = sorted(map(json.loads, path.read_text().splitlines()), key=lambda sample: -sample["took"])
        if not samples:
            continue
        times, notable = [sample["took"] * 1000 for sample in samples], [s for s in samples if s["took"] > NOTABLE]
        yield (
            f"beside: {TITLES[samples[0]['what']]} {percentile(times, 0.5):.1f} ms at p50 and {times[0]:.0f} ms"
            f" at most; {len(notable):,} of {len(samples):,} times over {NOTABLE * 1000:.0f} ms"
        )
        for sample in sorted(notable[: LISTED * in_full], key=lambda sample: sample["since"]):
            yield f"         {sample['took']:.3f} s from {sample['since']:.3f}"
