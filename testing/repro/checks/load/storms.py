"""A large cluster comes back by itself after a short squeeze of its network, under the load that it carried before.

Each node may get 400 packets a second, and needs 250 to 300. For 8 s it gets 50, so that no shard keeps its leader.
The controls leave the squeeze out. Nodes that lack CPU send fewer packets, so a busy machine can hide the bug."""

import time

import marks
from lab import check, require
from support.storm_rig import NODES, RATE, Rig

BUDGET, SQUEEZE = 400, 50
BEGINS, ENDS, SECONDS, STEP = 15, 23, 70, 5
OK, REFUSED = (f'loom_replies_total{{outcome="{it}"}}' for it in ("ok", "retryable"))
SEARCHES = [f'loom_peer_envelopes_sent_total{{kind="{it}"}}' for it in ("lookup", "detour")]


class Window:
    """The time between two samples, up to the second `end`."""

    def __init__(self, end, before, after):
        self.end, self.before, self.after = end, before, after

    def rate(self, *series):
        return sum(self.after[it] - self.before[it] for it in series) / (self.after["at"] - self.before["at"])

    def is_well(self):
        is_served = self.rate(OK) > 0.8 * RATE and self.rate(REFUSED) < RATE / 10
        return is_served and self.after["loom_open_calls"] < RATE / 2


def squeeze(control, players, flags=()):
    """Returns the windows from the squeeze on, and how many questions of an operator went unanswered."""
    budgets = [(9, BUDGET)] + [(BEGINS + 0.01, SQUEEZE), (ENDS - 0.01, BUDGET)] * (not control)
    ends, samples = range(BEGINS - STEP, SECONDS + 1, STEP), []
    with Rig() as rig:
        rig.found()
        begins = rig.play(SECONDS + 3, players, flags)
        for second, budget in sorted(budgets + [(it, None) for it in ends]):
            time.sleep(max(0, begins + second - time.time()))
            if budget:
                rig.allow(budget)
            else:
                samples.append(rig.sample())
                rig.question(len(samples))
        unanswered = rig.unanswered()
    calm, *windows = map(Window, ends[1:], samples, samples[1:])
    require(calm.is_well(), "the cluster did not carry its load before the squeeze")
    require(control or windows[0].after["loom_shards_led"] < NODES / 4, "the squeeze did no harm")
    return windows, unanswered


def seconds_until_well(windows):
    return max((it.end - ENDS for it in windows if not it.is_well()), default=0)


@check
@marks.needs_root
def storm_squeeze(control):
    """It is well within 10 s, and answers operators throughout."""
    windows, unanswered = squeeze(control, players=12_000)
    seconds, mute = seconds_until_well(windows), max(it.after["mute"] for it in windows) + unanswered
    state = f"well after {seconds} s" if windows[-1].is_well() else "it stayed down"
    return seconds <= 10 and not mute, f"{state}; {mute} questions went unanswered"


@check
@marks.needs_root
@marks.open_bug("storm-1")
def storm_searches(control):
    """storm-1. While nothing is led, each node sends under 50 lookups and probes a second."""
    windows, _ = squeeze(control, players=12_000)
    searches = windows[1].rate(*SEARCHES) / NODES
    return searches < 50, f"{searches:.0f} lookups and probes a second"


@check
@marks.needs_root
def storm_socket_each(control):
    """Each player has a socket of its own. The cluster is well within 20 s, and 90% of calls take no hop by then."""
    windows, _ = squeeze(control, players=3000, flags=["--socket-per-player"])
    later = [it for it in windows if it.end - STEP >= ENDS + 17]
    seconds, direct = seconds_until_well(windows), min(it.rate("loom_direct_calls_total") / it.rate(OK) for it in later)
    state = f"well after {seconds} s" if windows[-1].is_well() else "it stayed down"
    return seconds <= 20 and direct >= 0.9, f"{state}; from 17 s on, at least {direct:.0%} of calls were direct"
