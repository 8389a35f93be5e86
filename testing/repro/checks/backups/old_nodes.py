"""Old nodes that a restore should find, and forks that should keep players out."""

import os
import signal
from unittest import mock

import marks
from lab import check, is_ok, outcome, poll, require
from support.members import forked
from support.restore_world import Game


def both_confirm(old, new, town, before_asking=lambda: None):
    """Restores the old cluster's backup, and tells whether both clusters then confirm an event."""
    with mock.patch.dict(os.environ, LOOM_RESTORE_AS_COPY="false"):
        restored, said = new.restore(old.folder / "world")
    require(restored or "has not been stopped" in said, said)
    before_asking()
    return restored and all(is_ok(it.call(town, "donate")) for it in (new, old))


@check
def twin_paused_old_node_behind_a_url(control):
    """An old node whose public address is an `https` URL is paused during a restore of its backup. The restore must be
    refused. In the control the address is HOST:PORT."""
    old = Game()
    old.flags += ["--public-address", "{}{}:{}".format("" if control else "https://", *old.address(0))]
    with old, Game(founded=False) as new:
        town = old.town("east", "a")
        old.must("backup", old.folder / "world")
        old.processes[0].send_signal(signal.SIGSTOP)
        both = both_confirm(old, new, town, lambda: old.processes[0].send_signal(signal.SIGCONT))
    return not both, f"whether both clusters confirmed events: {both}"


@check
def twin_old_node_has_a_new_address(control):
    """The old node restarts at another client address after the backup, as a rescheduled pod does. That is a limit in
    docs/guarantees.md: the restore goes ahead, and each cluster has only its own later events. In the control the node
    keeps its address, and the restore must be refused."""
    with Game() as old, Game(founded=False) as new:
        town = old.town("east", "a")
        old.must("backup", old.folder / "world")
        old.first_port += 0 if control else 10
        old.restart(0, old.build)
        both = both_confirm(old, new, town)
        balances = [it.do(town, "balance") for it in (old, new) if both]
    return balances == ([] if control else [1, 1]), f"whether both confirmed events: {both}; their coins: {balances}"


@check
def twin_torn_fork_serves_at_an_empty_node(control):
    """One node of a torn fork starts again with an empty disk. It must confirm no event for a game server. In the
    control it keeps its disk."""
    with forked(True) as rig:
        require(poll(lambda: rig.status(0).get("torn_shards"), 60), "`status` does not say that the fork is torn")
        rig.stop(5)
        if not control:
            rig.wipe(5)
        rig.start(5)
        require(poll(lambda: rig.status(5).get("torn_shards"), 60), "the node does not learn that the fork is torn")
        got = rig.ask(5, "/", "open_bank", {"bank": "new"}, limit=10)
    return got == outcome(None), f"a game server's event got `{got}`"


@check
@marks.slow
def twin_empty_leader_opens_a_torn_fork(control):
    """The leader of a fork's torn shard starts again with an empty disk, and comes to lead it again. The other nodes
    must go on keeping players out. In the control it keeps its disk."""
    with forked(True) as rig:

        def torn_leaders():
            status = rig.status(0)
            return [int(it["leader"][1:]) for it in status.get("shards", []) if it["id"] in status["torn_shards"]]

        rig.await_health()
        leaders = poll(torn_leaders, 60)
        require(leaders, "`status` does not say that the fork is torn")
        for node in set(leaders):
            rig.stop(node)
            if not control:
                rig.wipe(node)
            rig.start(node)
        other = min(set(rig.nodes) - set(leaders))
        got = rig.ask(other, "/", "open_bank", {"bank": "new"}, limit=20)
        torn = poll(lambda: rig.status(other).get("torn_shards"), 10)
    return got == outcome(None), f"a game server's event got `{got}` at another node; torn shards afterwards: {torn}"


@check
def twin_closed_fork_passes_healthz(control):
    """No node of a torn fork takes players' calls, so none must pass `/healthz`. In the control the fork is made with
    --even-if-torn, and takes them."""
    with forked(True, *["--even-if-torn"] * control) as rig:
        require(poll(lambda: rig.status(0).get("torn_shards"), 60), "`status` does not say that the fork is torn")
        serves = rig.ask(0, "/", "open_bank", {"bank": "new"}, limit=30 if control else 3) != outcome(None)
        is_healthy = bool(poll(lambda: rig.http(0, "/healthz")[0] == 200, 10))
    return serves == is_healthy, f"the node serves: {serves}, and passes /healthz: {is_healthy}"
