"""Restores that fail though they should not, change what they should not, or give a wrong world."""

import time

import marks
from lab import check, outcome, poll, require
from support.backup_world import World, scratch, stored_fields


@check
@marks.slow
def backup_restore_same_machines(control):
    """Four nodes with disks of 256 MiB hold a world of 305 MiB, a region on each. Its backup is restored into four
    nodes just like them. The restore must end, with every town. In the control the new disks have 1,024 MiB each."""
    size, disk_mib = 4, 256
    with scratch() as folder:
        with World(size=size, disk_mib=disk_mib) as old:
            towns = [old.town(f"r{node}", f"t{number}") for node in old.nodes for number in range(8)]
            for node in old.nodes:
                old.pin(f"/region:r{node}", node)
            for town in towns:
                for step in range(20):
                    old.do(town, "stock_up", {"first": 50 * step, "count": 50, "bytes": 10_000})
            require("full" not in old.must("status"), "the old cluster is full")
            old.must("backup", folder / "world.backup")
        with World(size=size, disk_mib=1024 if control else disk_mib, founded=False) as new:
            restored, said = new.restore(folder / "world.backup", limit=75)
            contexts = [node["contexts"] for node in new.status(0)["nodes"]]
            if not restored:
                return False, f"{said}; {new.must('status').partition('.')[0]}; the nodes have {contexts} contexts"
            whole = sum(new.do(town, "stocked", token=new.operator) == 1000 for town in towns)
    return whole == len(towns), f"{whole} of {len(towns)} towns are whole; the nodes have {contexts} contexts"


@check
def backup_restore_beside_a_feed(control):
    """Two regions share a shard. One makes a sale, and the other then goes on selling. Each sale records a fact. The
    first region is deleted by mistake, and taken out of the world's backup. That must succeed while the other plays on.
    In the control the other region makes the first sale."""
    with scratch() as folder, World(size=2) as cluster:
        east, west = cluster.town("east", "a"), cluster.town("west", "b")
        node = 1 - cluster.where("/")
        cluster.pin("/region:east", node), cluster.pin("/region:west", node)
        for town in (west, east) if control else (east, west):
            cluster.do(town, "sell", {"id": town})
        cluster.do(west, "keep_selling", {"ms": 10})
        time.sleep(1)
        cluster.must("backup", folder / "world.backup")
        cluster.do("/", "raze", {"region": "east"})
        time.sleep(2)
        for attempt in range(1, 4):  # noqa: B007 (the figure has it)
            restored, said = cluster.restore(folder / "world.backup", "--context", "/region:east")
            if restored:
                break
    return restored, f"attempt {attempt}: {said[:200]}"


@check
def backup_restore_default_prices(control):
    """The root's upgrade publishes a rent of 1. The game has raised it to 500, and a timer bills it. The world is
    restored into a cluster that was founded with `init`, and whose root has answered a query. No event may then see a
    rent of 1, unless the restore is refused. In the control the restore founds the cluster."""
    with scratch() as folder:
        with World(size=3, tolerate=1, build="seeded") as old:
            town = old.town("east", "a")
            old.do("/", "tune", {"item": "rent", "coins": 500})
            require(poll(lambda: old.do(town, "price", {"item": "rent"}) == 500, 10), "the rent did not take effect")
            old.do(town, "keep_billing", {"ms": 200})
            old.must("backup", folder / "world.backup")
        with World(size=3, tolerate=1, build="seeded", founded=not control) as new:
            if not control:
                new.do("/", "audit")
                time.sleep(2)
            restored, said = new.restore(folder / "world.backup")
            if not restored:
                return not control, f"the restore was refused: {said}"
            answered = outcome(new.call(town, "price", {"item": "rent"}, token=new.operator))
            time.sleep(2)
            bills = [rent for _, rent in new.do(town, "bills", token=new.operator)]
    return set(bills) == {500} == {answered}, f"a query gave the rent as {answered}, and the stored bills are {bills}"


@check
def backup_refused_restore_founds(control):
    """New nodes run a build that can't take over the backup, so the restore is refused. That must change nothing: the
    nodes are restarted with the right build, and the restore must then work. In the control the first restore is only a
    `--check`."""
    with scratch() as folder:
        with World() as old:
            old.town("east", "a")
            old.must("backup", folder / "world.backup")
        with World(build="other", founded=False) as new:
            restored, said = new.restore(folder / "world.backup", "--renamed", *["--check"] * control)
            require(restored if control else "can't take over" in said, f"the first restore said: {said}")
            is_founded = bool(new.status(0).get("cluster"))
            new.stop_all()
            new.build = "plain"
            new.start_all()
            if poll(lambda: not new.is_running(0), 3):
                why = " ".join(new.log(0).rpartition("error: ")[2].split())[:130]
                return (
                    False,
                    (
                        f"the refused restore has founded a cluster: {is_founded}; the node with the right build "
                        f"ended: {why}"
                    ),
                )
            restored, said = new.restore(folder / "world.backup")
    return (
        restored and not is_founded,
        f"the first restore has founded a cluster: {is_founded}; the second said: {said[:100]}",
    )


@check
def backup_inspect_shows_the_draft(control):
    """A shared table has a published rent of 500, and a draft of 9,999. `loom inspect --from` must not give the draft
    alone under the table's name. It has been published twice. In the control it has been published once."""
    with scratch() as folder, World() as cluster:
        for coins in [500] if control else [400, 500]:
            cluster.do("/", "tune", {"item": "rent", "coins": coins})
        cluster.do("/", "stage", {"item": "rent", "coins": 9999})
        cluster.must("backup", folder / "world.backup")
        fields = stored_fields("/", folder / "world.backup")
    return "500" in str(fields.get("prices")), f"it shows {fields}"


@check
def backup_subtree_cuts_a_value(control):
    """A town has 24 values of 700 KB, and lives on another shard than its region. The cluster is older than its retry
    window. The town is deleted, and taken out of the world's backup. Each value must be whole. In the control the
    backup is of just that town."""
    count, size = 24, 700_000
    with scratch() as folder, World(size=2, flags=["--retry-window", "4"]) as cluster:
        town, root = cluster.town("east", "a"), cluster.where("/")
        cluster.pin("/region:east", 1 - root), cluster.pin(town, root)
        for key in range(count):
            cluster.do(town, "stock_up", {"first": key, "count": 1, "bytes": size})
        for _ in range(12):
            cluster.do("/region:east", "raze", {"town": "none"})
            time.sleep(1)
        cluster.must("backup", folder / "world.backup", *["--context", town] * control)
        cluster.do("/region:east", "raze", {"town": "a"})
        time.sleep(1)
        restored, said = cluster.restore(folder / "world.backup", "--context", town)
        if not restored:
            return False, f"the restore failed: {said}"
        replies = {key: cluster.call(town, "stocked_bytes", {"key": key}) for key in range(count)}
    wrong = {key: reply.get("rejected", reply) for key, reply in replies.items() if outcome(reply) != size}
    return not wrong, f"the restore said: {said} These values are not whole: {str(wrong)[:300]}"
