"""Commands whose first address is a node that is cut off or starting, with `apps/ops_world.rs`."""

import json
import shutil
import signal

from lab import check, outcome, poll, require
from support.ops_world import CuttableRealm, Realm


def deploy_around_first_node(world, build):
    """n0 is cut off, so the rollout passes it by. The others call it down, and replace its replicas."""
    world.cut_off(0)
    world.build = build
    for node in world.nodes[1:]:
        world.stop(node)
        world.start(node)
        require(
            poll(lambda node=node: world.status(node).get("tolerates") == world.tolerate, 60), "the rollout is stuck"
        )


@check
def ops_upgrade_at_cut_off_node(control):
    """ops-3. N266: `loom upgrade` leaves no context out.

    One node of four is cut off, and the others get a build with a new version. `loom upgrade` has all four addresses,
    the cut-off node's first. If it succeeds, the town must have the new version. In the control that node's address is
    the last.

    Cause: an isolated node answers `GET /v1/stored-schema` from its own, old directory
    (`crates/lane/src/control/operator/mod.rs`). So `common_build` in `crates/cli/src/deploy.rs` takes the old build for
    the cluster's."""
    with CuttableRealm(4, 1) as world:
        town = world.town("east", "a")
        deploy_around_first_node(world, "cents")
        succeeded, said = world.loom("upgrade", nodes=[1, 2, 3, 0] if control else None)
        require(succeeded or not control, said)
        version = world.http(1, f"/v1/inspect?context={town}&stored=true")[1]["fields"]["$version"]
    return version == 2 or not succeeded, f"the town has version {version} of 2; the command said: {said[:100]}"


@check
def ops_backup_at_cut_off_node(control):
    """ops-3. N272, N281: a backup has the stored schemas, and a build that can't take those over is refused.

    As above, but the town is upgraded, and a backup is taken. No node that serves runs the old build. The backup is
    restored into that build. This must be refused, or the town must be readable. In the control the cut-off node's
    address is the last.

    Cause: `take` in `crates/cli/src/backup/take.rs` asks the first node that answers for the kinds, and reads the state
    from the others."""
    with CuttableRealm(4, 1) as world, Realm(founded=False) as new:
        town, file = world.town("east", "a"), world.folder / "world"
        deploy_around_first_node(world, "cents")
        world.do(town, "fund", {"coins": 500}, node=1)
        taken, said = world.loom("backup", file, nodes=[1, 2, 3, 0] if control else None)
        if not taken:
            require(not control, said)
            return True, f"the backup failed: {said}"
        restored, said = new.restore(file)
        coins = outcome(new.call(town, "balance", token=new.operator)) if restored else None
    return not restored or coins == 500, f"the town's balance is {coins}; the restore said: {said[:90]}"


@check
def ops_check_build_at_cut_off_node(control):
    """ops-3. N261: `loom check-build` exits with 1 if the nodes would be refused.

    As above, but the rollout retires an argument. The command is asked about a build that lacks the new one, and a node
    is started with that build. They must agree. In the control the cut-off node's address is the last."""
    with CuttableRealm(4, 1) as world, Realm(build="cents") as other:
        schema = world.folder / "build.json"
        schema.write_text(json.dumps(other.http(0, "/v1/stored-schema")[1]["build"]))
        deploy_around_first_node(world, "renamed")
        passed, said = world.loom("check-build", schema, nodes=[1, 2, 3, 0] if control else None)
        world.stop(3)
        world.build = "cents"
        world.start(3)
        is_refused = bool(poll(lambda: not world.is_running(3), 10))
    return (
        passed != is_refused,
        f"the node was {'refused' if is_refused else 'let in'}; the command said: {said.partition(' ')[2][:90]}",
    )


@check
def ops_restore_at_cut_off_node(control):
    """ops-9. P134, and docs/operator-api.md: the kinds that a restore posts "are then remembered too".

    A town has 500 gold, in a struct of which the next build retires another member. Its region is restored into a
    cluster of that build, whose first address is a node that is cut off. That machine is then replaced. If the restore
    succeeded, the gold must be there. In the control that node's address is the last.

    Cause: `Request::RememberKinds` in `crates/lane/src/control/operator/mod.rs` is answered from one node's memory, and
    the state goes through the others. They never learn that a build has declared the member, so the value is unreadable
    for good."""
    with Realm() as old, CuttableRealm(4, 1, build="cents") as world:
        town, file = old.town("east", "a"), old.folder / "world"
        old.do(town, "hoard", {"gold": 500})
        old.must("backup", file)
        world.cut_off(0)
        restored, said = world.loom(
            "restore", file, "--context", "/region:east", nodes=[1, 2, 3, 0] if control else None
        )
        require(restored or not control, said)
        world.stop(0, signal.SIGKILL)
        shutil.rmtree(world.data(0))
        world.start(0)
        world.await_health()
        reply = world.call(town, "hoard", {"gold": 0})
    gold = reply.get("rejected", {}).get("message") or outcome(reply)
    return gold == 500 or not restored, f"the town's gold: {gold}; the restore said: {said[:40]}"


@check
def ops_bans_at_cut_off_node(control):
    """ops-3. P147, and docs/operations.md: "Bans are not in backups, so keep the output of `loom bans --json`".

    A ban is answered while the first address is cut off. The list must have it, or fail. In the control that address is
    the last."""
    with CuttableRealm(3, 1) as world:
        world.cut_off(0)
        world.must("ban", "mallory", nodes=[1])
        listed, said = world.loom("bans", "--json", nodes=[1, 2, 0] if control else None)
    return "mallory" in said or not (listed or control), f"the command said: {said}"


def replace_first_disk(world, starts):
    world.stop(0, signal.SIGKILL)
    shutil.rmtree(world.data(0))
    if starts:
        world.peer_ports += 10  # Nobody dials it there, and none of its seeds listens.
        world.start(0)
        require(poll(lambda: world.status(0), 20), "the node did not start")
    require(poll(lambda: world.loom("tasks", nodes=[1])[0], 20), "the others do not serve")


@check
def ops_lists_at_an_empty_node(control):
    """ops-10. N304: the lists have every dead letter and parked task, but for `missing_shards`.

    One node of three has a new disk, and has not reached the others yet. Its address is the first. `loom dead-letters`
    must list the one letter, and `loom tasks retry --from /` must retry the one task, or else they must fail. In the
    control that node is still down.

    Cause: `begin` in `crates/lane/src/control/operator/mod.rs` takes a query before it looks whether the node knows a
    cluster. It knows no shard, so none is missing."""
    with Realm(3, 1) as world:
        town = world.town("east", "a")
        world.do(town, "pay", {"pet": f"{town}/pet:nobody", "coins": 500})
        world.do(town, "breed_buyers", {"count": 1})
        require(poll(lambda: world.listed("dead-letters") and world.listed("tasks"), 10), "nothing is listed")
        replace_first_disk(world, starts=not control)
        (listed, letters), (retried, tasks) = world.loom("dead-letters"), world.loom("tasks", "retry", "--from", "/")
        require(listed and retried or not control, letters + tasks)
    return (town in letters or not listed) and (
        "Retried: 1" in tasks or not retried
    ), f"the commands said: {letters[:60]} {tasks[:60]}"


@check
def ops_backup_beside_an_empty_node(control):
    """ops-6. N274: the nodes of `--address` stand in for each other during a backup.

    One node of three has a new disk, and has not reached the others yet. The backup has all three addresses, that
    node's first. It must succeed. In the control that node is still down.

    Cause: `Operator::request` in `crates/client/src/operator.rs` goes on to the next address only if a node is silent,
    and `take` in `crates/cli/src/backup/take.rs` ends at the first 412 or 503."""
    with Realm(3, 1) as world:
        world.town("east", "a")
        replace_first_disk(world, starts=not control)
        taken, said = world.loom("backup", world.folder / "world")
    return taken, f"the command said: {said[-140:]}"
