"""A cluster that stays behind when the surge and the slow disks that put it there are long over."""

import statistics

import marks
from lab import check
from support.pinned_play import PacedRig, moves_in_play, stream, world

SECONDS, RATE, JUDGED = 80, 370_000, 15


@check
@marks.timed
@marks.slow
@marks.open_bug("limit-5")
def overload_outlasts_its_cause(control):
    """Six nodes with a core and 1 GiB of disk each carry 370,000 events/s, and flushes take 7 ms. From second 10 a
    festival adds up to 80,000, and from second 20 flushes take 25 ms. Both end at second 30. From second 65 on the p99
    may be over a second in at most five seconds of 15 (P65). The control has neither the festival nor the slow spell.
    It needs eight cores, and a rate at which the control's lanes are about 60% busy."""
    scenario = world(SECONDS, 18, 120_000) + stream("play", "/", [[0, RATE // 4], [3, RATE]])
    if not control:
        scenario += stream("festival", "/region:0", [[0, 0], [10, 0], [20, 80_000], [30, 80_000], [31, 0]])
    with PacedRig(6, ["--disk-mib", "1024"]) as rig:
        rig.found()

        def pace(second):
            rig.flush_in(2 if second < 10 else 25 if 20 <= second < 30 and not control else 7)

        figures = rig.play(scenario, SECONDS, 8, ["--no-check", "--threads", "2"], pace)
        first = SECONDS - JUDGED
        busy = statistics.mean(1 - it["idle"] for it in rig.lane_shares(first, SECONDS).values())
        served = rig.growth("loom_events_total", first, SECONDS) / JUDGED
        full = sum(rig.log(node).count("the disk is full: it takes") for node in rig.nodes)
        repair = rig.growth("loom_repair_bytes_sent", 0, SECONDS) / 1e6
    late = sum(it["p99_ms"] > 1000 for it in figures["summary"]["seconds"][first:SECONDS])
    figure = (
        f"the p99 was over 1 s in {late} of the last {JUDGED} s, with {served:.0f} events/s and lanes {busy:.0%} busy"
    )
    return (
        late <= 5,
        f"{figure}; {len(moves_in_play(figures))} moves, {full} times a full disk, {repair:.0f} MB of repair",
    )
