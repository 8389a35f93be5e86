"""A node that was replaced, and taken back with the replica that it still had."""

import time

from lab import check, poll, require
from support.cluster_rig import Rig
from support.members import is_whole

BANK = "/bank:b"


def await_copies(rig, via, test, what):
    require(poll(lambda: test(set(rig.place(BANK, via)[2])), 60, 0.2), what)


def change_machine(rig):
    """Opens a bank of 7 gold at n0, and moves n0 to a second machine. Gives the bank's replicas."""
    rig.do("/", "open_bank", {"bank": "b"})
    rig.pin(BANK, 0)
    rig.do(BANK, "deposit", {"gold": 7})
    group = rig.place(BANK)[2]
    rig.stop(0)
    rig.settings[0] = {"data": "second-disk", "witness": "second-guard"}
    rig.start(0)
    time.sleep(2)
    rig.await_health()
    return group


def return_to_first_machine(rig, group):
    holders, laggards = group[1 : rig.tolerate + 1], group[rig.tolerate + 1 :]
    time.sleep(5)
    await_copies(rig, laggards[0], lambda copies: copies == set(group), "the replicas did not return to their places")
    rig.await_health()
    rig.kill(*laggards)
    require(rig.do(BANK, "deposit", {"gold": 100}) == 107, "the second deposit failed")
    rig.kill(0, *holders)
    rig.settings[0] = {}
    rig.start_some(0, *laggards)
    early = rig.ask(laggards[0], BANK, "gold", limit=8)
    rig.start_some(*holders)
    whole = poll(lambda: is_whole(rig), 30)
    late = [rig.ask(node, BANK, "gold", limit=4) for node in rig.nodes]
    figure = f"107 gold were confirmed. A read got {early}; with all nodes back, reads got {late}; whole: {bool(whole)}"
    return early in (107, "no outcome") and set(late) == {107} and bool(whole), figure


@check
def quorum_readded_node_old_machine(control):
    """As `raft_old_machine`, but in between n0 is down for long enough to be replaced, and returns while another node
    is down.

    Later n0 goes back to its first machine, whose disk lacks a confirmed deposit. That is the only disk that is lost.
    The shard may wait for the other two nodes that have the deposit, but must not go on without it. In the control n0
    returns before it is replaced.
    """
    with Rig(6) as rig:
        group = change_machine(rig)
        rig.kill(0)
        time.sleep(1 if control else 4)
        rig.kill(group[1])
        if not control:
            await_copies(rig, group[2], lambda copies: 0 not in copies, "n0 was not replaced")
        rig.start(0)
        await_copies(rig, group[2], lambda copies: 0 in copies, "n0 was not taken back")
        rig.start(group[1])
        return return_to_first_machine(rig, group)
