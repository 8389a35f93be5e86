"""Old, missing and rescued disks."""

import shutil
import time

from lab import check, poll, require
from support.cluster_rig import KILL, Rig
from support.members import rescued


@check
def cluster_return_to_old_machine(control):
    """n4 is moved to another machine with an empty disk, and later back to its first machine, which has not rebooted and still
    has the old disk. Nothing is copied or restored, and n4 never runs twice. That is one old disk, and no other is harmed, so a
    confirmed deposit must survive. In the control both disks are in the same machine."""
    with Rig() as rig:
        rig.do("/", "open_bank", {"bank": "a"})
        rig.do("/bank:a", "deposit", {"gold": 1})
        first_machine = dict(rig.settings[4])
        rig.stop(4)
        rig.wipe(4)
        if not control:
            rig.settings[4] |= {"machine": "other", "witness": "witness-of-other"}
        rig.start(4)
        time.sleep(1)
        rig.await_health()
        time.sleep(0.5)
        rig.kill(2, 3)
        require(rig.ask(0, "/bank:a", "deposit", {"gold": 100}, limit=20) == 101, "the deposit failed")
        rig.kill(0, 1, 4)
        rig.settings[4] = first_machine
        rig.start_some(2, 3, 4)
        early = rig.ask(2, "/bank:a", "gold", limit=8)
        rig.start_some(0, 1)
        rig.await_health()
        late = rig.ask(0, "/bank:a", "gold")
        return early in (101, "no outcome") and late == 101, f"101 was confirmed; with n2 to n4 up a read got {early}, and with all five {late}"


@check
def cluster_right_disks_put_back(control):
    """Three nodes start with empty directories, as when a volume is not mounted. `status` says to put the right disks back. After
    that the cluster must serve, since nothing is lost. In the control the three are only stopped meanwhile."""
    with Rig() as rig:
        rig.do("/", "open_bank", {"bank": "a"})
        rig.do("/bank:a", "deposit", {"gold": 7})
        rig.kill(2, 3, 4)
        right = {node: dict(rig.settings[node]) for node in (2, 3, 4)}
        if not control:
            rig.wipe(2, 3, 4)
            rig.start_some(2, 3, 4)
            rig.await_meeting(rig.nodes)
            time.sleep(3)
            rig.kill(2, 3, 4)
        rig.settings |= right
        rig.start_some(2, 3, 4)
        gold = rig.ask(0, "/bank:a", "gold", limit=40)
        status = rig.status(0)
        unavailable = sum(shard["state"] == "unavailable" for shard in status["shards"])
        return gold == 7, f"with all five right disks a read got {gold} within 40 s; {unavailable} of 5 shards are unavailable"


@check
def cluster_rescue_after_elections(control):
    """Six nodes. Two replicas of the root shard are down while the other three change leader a few times; then those three disks
    are lost, and the two come back. After a rescue the bank must be served. In the control there are no changes of leader."""
    with Rig(6) as rig:
        rig.do("/", "open_bank", {"bank": "a"})
        rig.do("/bank:a", "deposit", {"gold": 7})
        shard, leader, copies = rig.place("/")
        (outsider,) = set(rig.nodes) - set(copies)
        away = [node for node in copies if node != leader][:2]
        lost = [node for node in copies if node not in away]
        term = rig.shard(outsider, shard)["term"]
        time.sleep(0.5)
        rig.kill(*away)
        began = time.monotonic()
        while not control and rig.shard(outsider, shard)["term"] < term + 5:
            require(time.monotonic() - began < 30, "the leader did not change")
            last = rig.shard(outsider, shard)
            node = int(last["leader"][1:])
            rig.kill(node)
            rig.start(node)
            poll(lambda: rig.shard(outsider, shard)["term"] > last["term"], 3, 0.02)
        last = rig.shard(outsider, shard)
        rig.kill(*lost)
        require(outsider not in [int(name[1:]) for name in last["copies"]], "the shard was repaired meanwhile")
        rig.wipe(*lost)
        rig.start_some(*away, *lost)
        rig.await_meeting(rig.nodes)
        time.sleep(2)
        with rescued(rig) as (new, _):
            gold = [new.ask(node, "/bank:a", "gold", limit=8) for node in (outsider, lost[0], away[0])]
        return gold == [7] * 3, f"term {term} at the survivors and {last['term']} at the lost; after the rescue reads got {gold}"


def prepare_move_and_loss(rig, lose):
    """Opens a bank with 7 gold at `/`'s shard, and moves it to another while two replicas of the `source` or of the `target` are down.
    Then the other three disks of that shard are lost. The other shard keeps a quorum of its disks."""
    rig.do("/", "open_bank", {"bank": "a"})
    rig.do("/bank:a", "deposit", {"gold": 7})
    source, _, of_source = rig.place("/")
    numbers = lambda names: sorted(int(name[1:]) for name in names)
    others = [shard for shard in rig.status(0)["shards"] if shard["id"] != source]
    target = min(others, key=lambda shard: len(set(numbers(shard["copies"])) & set(of_source)))
    of_target, to = numbers(target["copies"]), int(target["leader"][1:])
    hit, spared = (of_source, of_target) if lose == "source" else (of_target, of_source)
    require(not set(hit) & set(spared), "the two shards share a node")
    leader = rig.place("/")[1] if lose == "source" else to
    away = [node for node in hit if node != leader][:2]
    lost = [node for node in hit if node not in away]
    time.sleep(0.5)
    rig.kill(*away)
    rig.move("/bank:a", to, via=spared[0])
    time.sleep(1)
    return away, lost, spared


def lose_disks(rig, away, lost):
    rig.kill(*lost)
    rig.wipe(*lost)
    rig.start_some(*away, *lost)
    rig.await_meeting(rig.nodes)
    time.sleep(2)


@check
def cluster_rescue_two_owners(control):
    """A bank moves away from a shard, which is then rescued as it was before that. Writes may be lost up to then; but from then on the bank
    must be one bank, whichever node is asked. In the control the two replicas that were down catch up first."""
    with Rig(10) as rig:
        away, lost, spared = prepare_move_and_loss(rig, "source")
        for node in spared:
            require(rig.ask(node, "/bank:a", "gold") == 7, "the bank can't be read")
        if control:
            rig.start_some(*away)
            rig.await_health()
            time.sleep(0.5)
            rig.kill(*away)
        lose_disks(rig, away, lost)
        with rescued(rig) as (new, _):
            gold = [new.ask(node, "/bank:a", "deposit", {"gold": 1}) for node in new.nodes]
            places = {new.place("/bank:a", node)[0] for node in new.nodes}
        return gold == list(range(8, 18)), f"ten deposits of 1, one after the other and each at another node, returned {gold}; {len(places)} shards own it"


@check
def cluster_rescue_no_owner(control):
    """A bank moves to a shard, which is then rescued as it was before that. The bank may be lost, if that is said; but calls to it must end, and its owner
    must be able to go on. In the control the two replicas that were down catch up first."""
    with Rig(10) as rig:
        away, lost, spared = prepare_move_and_loss(rig, "target")
        if control:
            rig.start_some(*away)
            rig.await_health()
            time.sleep(0.5)
            rig.kill(*away)
        lose_disks(rig, away, lost)
        with rescued(rig) as (new, report):
            gold = new.ask(spared[0], "/bank:a", "gold", limit=15)
            total = new.ask(spared[0], "/", "total", limit=15)
        is_told = gold == 7 or "/bank:a is lost" in report
        return is_told and "no outcome" not in (gold, total), f"a read of the bank got {gold}, and a sum over all banks {total}, after: {report}"


def put_back_after_rescue(rig, control, restarts):
    """Three disks are missing, and the world is rescued, which gives up 20 deposits at the bank `before`. Then 100 gold go to the
    bank `after`, and the disk of the shard's preferred leader is found and put into the new cluster for a while. Returns both banks' gold,
    and `tolerates`. A second rescue, with that disk, must have the 20 deposits."""
    for bank in ("before", "after"):
        rig.do("/", "open_bank", {"bank": bank})
    shard, leader, _ = rig.place("/")
    away = [node for node in rig.nodes if node != leader][:2]
    lost = [node for node in rig.nodes if node not in away]
    time.sleep(0.5)
    rig.kill(*away)
    for _ in range(restarts):
        term = rig.shard(leader, shard)["term"]
        rig.kill(leader)
        rig.start(leader)
        poll(lambda: (now := rig.shard(leader, shard)) and now["term"] > term and now["leader"] == f"n{leader}", 8)
    for n in range(20):
        rig.do("/", "open_bank", {"bank": f"other{n}"}, node=leader)
        rig.do("/bank:before", "deposit", {"gold": 1}, node=leader)
    old_disk = rig.data(leader)
    lose_disks(rig, away, lost)
    with rescued(rig) as (new, _):
        given_up = new.ask(leader, "/bank:before", "gold")
        require(given_up == 0, f"the rescue gave nothing up: {given_up}")
        new.do("/bank:after", "deposit", {"gold": 100})
        for _ in range(42):
            new.do("/bank:before", "gold")
        new.stop(leader)
        if not control:
            new.settings[leader]["data"] = shutil.copytree(old_disk, new.folder / "found")
            new.start(leader)
            time.sleep(3)
            new.stop(leader, KILL)
        new.wipe(leader)
        new.start(leader)
        poll(lambda: new.status(leader).get("tolerates") == 2, 25)
        result = [new.ask(away[0], f"/bank:{bank}", "gold") for bank in ("before", "after")], new.status(away[0]).get("tolerates")
    with rescued(rig, old_disk) as (again, _):
        require(again.ask(leader, "/bank:before", "gold") == 20, "a second rescue lacks what only the disk that was found has")
    return result


@check
def cluster_rescue_then_old_disk_leads(control):
    """That is one old disk, so what was confirmed after the rescue must stay. The leader has restarted once before the loss. In the
    control its node gets an empty disk at once."""
    with Rig() as rig:
        gold, tolerates = put_back_after_rescue(rig, control, restarts=1)
        return gold == [0, 100] and tolerates == 2, f"after the rescue the banks had [0, 100]; with the old disk back {gold}, and `tolerates` is {tolerates}"


@check
def cluster_rescue_then_old_disk_is_stuck(control):
    """The same without that restart. The node must catch up once its disk is empty."""
    with Rig() as rig:
        gold, tolerates = put_back_after_rescue(rig, control, restarts=0)
        return gold == [0, 100] and tolerates == 2, f"25 s after the old disk was put back the banks have {gold}, and `tolerates` is {tolerates}"
