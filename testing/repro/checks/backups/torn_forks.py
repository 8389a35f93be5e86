"""Forks of snapshots that were taken one after the other, while the cluster ran."""

import time

from lab import check, outcome, poll, require
from support.members import BANK, forked, is_whole, ring


@check
def quorum_fork_loses_a_context(control):
    """A bank moves after the snapshots of its new nodes, and before those of its old ones. The fork must serve it, or
    else `status` must say that something is wrong. In the control it moves before all snapshots."""
    with forked(not control, "--even-if-torn") as rig:
        whole = poll(lambda: is_whole(rig), 30)
        gold = [rig.ask(node, BANK, "deposit", {"gold": 1}, limit=4) for node in ring(6)]
        advice, ended = rig.status(0).get("advice"), [node for node in rig.nodes if not rig.is_running(node)]
        figure = f"six deposits of 1 got {gold}; whole: {bool(whole)}; advice: {advice}; ended: {ended}"
        return not ended and (gold == list(range(8, 14)) or bool(advice)), figure


@check
def quorum_fork_serves_only_if_whole(control):
    """fork-8. The same fork, made without --even-if-torn, is called from its start. It must confirm no event for a game
    server, and must say that it is not whole. In the control it must serve at every node, also after a restart."""
    with forked(not control) as rig:

        def serves(node, limit):
            return rig.ask(node, "/", "open_bank", {"bank": f"b{time.time_ns()}"}, limit=limit) != outcome(None)

        if control:
            require(all(serves(node, 60) for node in rig.nodes), "the fork does not serve")
            require(poll(lambda: not list(rig.folder.glob("snapshot*/unproven")), 60), "no node is to ask again")
            rig.stop_all()
            rig.start_all()
            return serves(0, 60), "the fork served"
        served = []

        def is_said_to_be_torn():
            served.extend(node for node in rig.nodes if serves(node, 0.1))
            return rig.status(0).get("torn_shards")

        require(poll(is_said_to_be_torn, 60), "`status` does not say that the fork is torn")
        served.extend(node for node in rig.nodes if serves(node, 1))
        return not served, f"these nodes confirmed events: {sorted(set(served))}"
