"""Clusters whose shards have changed members, in forks, rescues, blackouts and upgrades."""

import contextlib
import re
import shutil
import subprocess
import time

from lab import check, poll, require
from support.cluster_rig import Rig
from support.members import drain_and_stop, is_whole, open_banks, reboot, rescued, snapshot

BANK = "/bank:b"


@contextlib.contextmanager
def after_drains(control):
    """Three founders with 8 gold each are drained into four new nodes."""
    with Rig(7, 1, founders=3, flags=["--disk-mib", "256"]) as rig:
        open_banks(rig)
        rig.founders = rig.nodes
        rig.start_some(3, 4, 5, 6)
        rig.await_health()
        if not control:
            require(drain_and_stop(rig, [0, 1, 2], 3, 60) == [200] * 3, "a drain failed")
        for bank in range(3):
            rig.do(f"/bank:b{bank}", "deposit", {"gold": 1})
        require(rig.do("/", "total") == 24, "the gold does not add up")
        yield rig


def black_out(rig):
    nodes = list(rig.processes)
    rig.kill(*nodes)
    reboot(rig, *nodes)
    return nodes


def fork(rig, nodes):
    rig.take_id()
    for node in nodes:
        command = [rig.program, "fork", "--data", rig.data(node), "--label", "test"]
        done = subprocess.run(command, capture_output=True, text=True)
        require(done.returncode == 0, f"no fork: {done.stderr}")
    rig.flags = [*rig.flags, "--cluster", re.search("[0-9a-f]{16}", done.stdout)[0]]
    rig.start_some(*nodes)


def verdict(rig, gold):
    whole = poll(lambda: is_whole(rig), 60)
    total = rig.ask(max(rig.processes), "/", "total", limit=20)
    advice = {line[:120] for node in rig.processes for line in rig.status(node).get("advice", [])}
    is_torn = any("not whole" in line for line in advice)
    return bool(whole) and total == gold and not is_torn, f"total {total}; whole: {bool(whole)}; advice: {advice}"


@check
def group_fork_after_drains(control):
    """A fork has all the gold, also with the drained nodes' disks among its own. In the control none is drained."""
    with after_drains(control) as rig:
        black_out(rig)
        fork(rig, rig.nodes)
        return verdict(rig, 24)


@check
def group_rescue_after_drains(control):
    """The same of a rescue."""
    with after_drains(control) as rig, rescued(rig) as (new, report):
        is_right, figure = verdict(new, 24)
        return is_right and "old copies" not in report, f"{figure}; {report!r}"


@check
def group_blackouts_after_drains(control):
    """No `status` calls the world torn through four blackouts, with moves between them."""
    with after_drains(control) as rig:
        torn = []

        def is_back():
            torn.extend(it for node in rig.processes for it in rig.status(node).get("torn_shards", []))
            return is_whole(rig)

        for turn in range(4):
            for bank in range(3):
                rig.move(f"/bank:b{bank}", 3 + (turn + bank) % 4)
            rig.start_some(*black_out(rig))
            if not poll(is_back, 60, 0.02):
                break
        is_right, figure = verdict(rig, 24)
        return is_right and not torn, f"{figure}; torn: {set(torn)}"


@check
def group_fork_across_a_drain(control):
    """n2's snapshot is from after its drain, and the others' from before. The fork must serve. In the control
    there is no drain."""
    with Rig(4, 1, flags=["--disk-mib", "256"]) as rig:
        open_banks(rig)
        time.sleep(1)
        snapshot(rig, [0, 1, 3])
        if not control:
            require(rig.http(0, "/v1/drain", {"node": "n2"}, timeout=60)[0] == 200, "the drain failed")
        time.sleep(2)
        snapshot(rig, [2])
        black_out(rig)
        for node in rig.nodes:
            rig.settings[node]["data"] = f"snapshot{node}"
        fork(rig, rig.nodes)
        return verdict(rig, 28)


def take_image(rig, node):
    rig.stop(node)
    shutil.copytree(rig.data(node), rig.folder / "image")
    rig.start(node)
    rig.await_health()


def declared_lost_in_old_group(has_image, knows_names):
    with Rig(6, 1, flags=["--disk-mib", "256"], founders=6 if knows_names else 3) as rig:
        rig.do("/", "open_bank", {"bank": "b"})
        rig.do(BANK, "deposit", {"gold": 7})
        away, restored, retired = old = rig.place(BANK)[2]
        new = [node for node in rig.nodes if node not in old]
        take_image(rig, restored)
        rig.kill(away)
        if not knows_names:
            rig.start_some(*new)
        rig.await_meeting([restored, retired, *new])
        rig.http(new[0], "/v1/lost", {"nodes": [f"n{away}"]})
        rig.await_health()
        require(drain_and_stop(rig, [restored, retired], new[0], 60) == [200] * 2, "a drain failed")
        require(rig.do(BANK, "deposit", {"gold": 100}) == 107, "the second deposit failed")
        rig.await_health()
        black_out(rig)
        reboot(rig, away, restored)
        if has_image:
            rig.settings[restored]["data"] = "image"
        rig.start_some(away, restored)
        rig.await_meeting([away, restored])
        time.sleep(3)
        advice = [line[-30:] for line in rig.status(away).get("advice", [])]
        answer = rig.http(away, "/v1/lost", {"nodes": [f"n{retired}"]}, timeout=20)
        early = rig.ask(away, BANK, "deposit", {"gold": 1}, limit=5)
        rig.start_some(*new)
        time.sleep(8)
        late = [rig.ask(node, BANK, "gold") for node in [away, *new]]
        ended = [node for node in rig.processes if not rig.is_running(node)]
        figure = f"advice {advice}; `lost` got {answer}, a deposit of 1 {early}, later reads {late}; ended: {ended}"
        return early != 8 and set(late) <= {107, 108}, figure


@check
def group_lost_among_known_nodes(control):
    """A shard has moved to three other nodes. After a blackout two of its former nodes start first, one from an old
    image, and the third is declared lost. They must not serve. In the control there is no image."""
    return declared_lost_in_old_group(not control, knows_names=True)


@check
def group_lost_among_unknown_nodes(control):
    """The same, where the other nodes joined after the image was taken."""
    return declared_lost_in_old_group(not control, knows_names=False)


@check
def group_advice_after_a_zone_is_lost(control):
    """A blackout destroys a zone of three nodes. The commands that `status` advises must bring the world back. In the
    control the operator names all three, whatever the advice."""
    zones = {node: {"zone": "abc"[node % 3]} for node in range(9)}
    with Rig(9, 1, flags=["--disk-mib", "256"], settings=zones) as rig:
        open_banks(rig)
        require(poll(lambda: rig.status(0).get("tolerates_zone"), 60), "no zone may be lost")
        left = [node for node in black_out(rig) if node % 3 != 2]
        rig.start_some(*left)
        rig.await_meeting(left)
        time.sleep(2)
        advised = re.findall(r"run: loom lost ([n\d ]+)", "\n".join(poll(lambda: rig.status(0), 20)["advice"]))
        for names in ["n2 n5 n8"] if control else advised:
            rig.http(0, "/v1/lost", {"nodes": names.split()}, timeout=20)
        total = rig.ask(0, "/", "total", limit=20)
        return total == 63, f"`status` advised {advised}; then the total was {total}"
