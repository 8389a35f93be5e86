"""The balancer misses a shard that can't keep up, sheds from one that can, or sheds what is dearest to copy.

Each check plays Emberfall on six nodes with a core each, has the runner check the answers, and needs eight cores."""

import statistics

import marks
from lab import check
from support.pinned_play import PacedRig, broken_checks, moves_in_play, stream, world

REGIONS, PLAYERS = 18, 120_000


def steady(rate):
    return stream("play", "/", [[0, rate // 4], [3, rate]])


def busy_shares(rig, first, last):
    return sorted(1 - shares["idle"] for shares in rig.lane_shares(first, last).values())


@check
@marks.timed
@marks.slow
@marks.open_bug("limit-4")
def balance_shard_behind_its_checkpoints(control):
    """Nodes have 384 MiB of disk, and flushes take 15 ms. Beside 48,000 events/s in the whole world, a festival rises
    to 60,000 in 12 s and stays so. The region must spread (P57), so that in the last 15 of 45 s the p99 is over a
    second in at most five. In the control the festival's events are spread over the whole world."""
    seconds = 45
    festival = stream("festival", "/" if control else "/region:0", [[0, 0], [2, 20_000], [12, 60_000]])
    with PacedRig(6, ["--disk-mib", "384"]) as rig:
        rig.found()
        rig.flush_in(1)
        scenario = world(seconds, REGIONS, PLAYERS) + steady(48_000) + festival
        figures = rig.play(scenario, seconds, 8, each_second=lambda second: second == 0 and rig.flush_in(15))
        busy, wrong = busy_shares(rig, seconds - 15, seconds), broken_checks(rig)
    p99s = [it["p99_ms"] for it in figures["summary"]["seconds"][seconds - 15 : seconds]]
    late = sum(it > 1000 for it in p99s)
    figure = f"the p99 was over 1 s in {late} of the last 15 s, and {statistics.median(p99s):.0f} ms in the median one"
    figure += (
        f"; {len(moves_in_play(figures))} moves; the busiest lanes "
        f"were {busy[-1]:.0%} and {busy[-2]:.0%} busy; wrong: {wrong}"
    )
    return late <= 5 and not wrong, figure


@check
@marks.timed
@marks.slow
@marks.open_bug("limit-2")
def balance_catching_up_is_no_load(control):
    """The load is steady at 270,000 events/s, which leaves each lane idle for over half of its time. Nine times, four
    seconds apart, all flushes take 400 ms for a second. Nothing may move for load: catching up after a stall is none
    (P58, and `docs/internals/cluster.md`). The control has no stalls."""
    seconds, stalls = 48, () if control else range(10, 46, 4)
    with PacedRig(6, ["--disk-mib", "3072"]) as rig:
        rig.found()
        scenario = world(seconds, REGIONS, PLAYERS) + steady(270_000)
        figures = rig.play(
            scenario, seconds, 8, ["--check-millions", "3"], lambda it: rig.flush_in(400 if it in stalls else 2)
        )
        busy, wrong = busy_shares(rig, 4, 10), broken_checks(rig)
    moves = moves_in_play(figures)
    regions = sum("room" not in move["context"] for move in moves)
    figure = (
        f"{len(moves)} moves, {regions} of them of whole regions; "
        f"the busiest lane was {busy[-1]:.0%} busy before the stalls"
    )
    return not moves and not wrong, f"{figure}; wrong: {wrong}"


@check
@marks.timed
@marks.slow
@marks.open_bug("limit-3")
def balance_slow_rise_beside_idle_lanes(control):
    """Beside 90,000 events/s in the whole world, a festival rises to 130,000 in 35 s, and one of its rooms to 16,000
    more. Disks are roomy, and flushes take 1 ms. The region must spread while play goes on (P57): no second's p99 may
    pass 500 ms. In the control the festival's events are spread over the whole world."""
    seconds = 40
    festival = stream("festival", "/" if control else "/region:0", [[0, 0], [2, 15_000], [6, 20_000], [35, 130_000]])
    stage = stream("stage", "/region:0/room:0", [[0, 0], [2, 4000], [35, 16_000]])
    with PacedRig(6, ["--disk-mib", "3072"]) as rig:
        rig.found()
        rig.flush_in(1)
        scenario = world(seconds, REGIONS, PLAYERS, crowd=2000, audience=100) + steady(90_000) + festival + stage
        figures = rig.play(scenario, seconds, 8)
        p99s = [it["p99_ms"] for it in figures["summary"]["seconds"][:seconds]]
        worst = max(range(5, seconds), key=p99s.__getitem__)
        busy, wrong = busy_shares(rig, worst - 5, worst - 1), broken_checks(rig)
    moves = moves_in_play(figures)
    regions = sum("room" not in move["context"] for move in moves)
    figure = (
        f"the worst second was {worst}, with a p99 of {p99s[worst]:.0f} "
        f"ms, and before it the busiest lanes were {busy[-1]:.0%}"
    )
    figure += (
        f" and {busy[-2]:.0%} busy; {len(moves)} moves from second "
        f"{min((it['ended'] for it in moves), default=0):.0f} on"
    )
    figure += (
        f", {regions} of whole regions, paused for up to "
        f"{max((it['pause_ms'] for it in moves), default=0):.0f} ms; wrong: {wrong}"
    )
    return p99s[worst] <= 500 and not wrong, figure
