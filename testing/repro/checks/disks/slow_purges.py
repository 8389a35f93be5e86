"""A log that outgrows its part of the disk while a purge copies a quiet shard's entries, with one flush for each 128
KiB."""

import re

import marks
from lab import check
from support.pinned_play import PacedRig, broken_checks, stream, total, world

SECONDS, DISK_MIB = 45, 768


@check
@marks.timed
@marks.slow
@marks.open_bug("limit-1")
def disk_slow_purge_fills_the_log(control):
    """Five nodes have 768 MiB of disk and one region each, and their flushes take 25 ms. Two regions have 45,000
    events/s, and three have 8,000. No node may take its disk for full while over a third of its budget is free (P13,
    and `--disk-mib` in the manual), and all answers must be right. In the control the five regions share the same load
    evenly. It needs eight cores."""
    rates = [22_800] * 5 if control else [45_000, 45_000, 8000, 8000, 8000]
    streams = (stream(f"region {it}", f"/region:{it}", [[0, rate // 4], [3, rate]]) for it, rate in enumerate(rates))
    with PacedRig(5, ["--disk-mib", str(DISK_MIB), "--no-balancing"]) as rig:
        rig.found()

        def slow_down(second):
            if second in (5, SECONDS):
                rig.flush_in(25 if second == 5 else 0)

        figures = rig.play(world(SECONDS, 5, 100_000) + "".join(streams), SECONDS, 7, each_second=slow_down)
        full = sum(len(re.findall("the disk is full: it takes", rig.log(node))) for node in rig.nodes)
        left = min(total(it, "loom_disk_budget_left_bytes", node) for it in rig.samples for node in rig.nodes) / 2**20
        wrong = broken_checks(rig)
    figure = f"{full} times a disk was full, with {left:.0f} MiB of {DISK_MIB} left at the least"
    figure += f"; the longest wait was {figures['summary']['total']['sent']['max_ms']:.0f} ms; wrong: {wrong}"
    return not (wrong or full and left > DISK_MIB / 3), figure
