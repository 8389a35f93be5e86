"""A rescue that is whole, and its restore, with `apps/restore_world.rs`."""

from lab import check, poll, require
from support.backup_world import World, offline, scratch
from support.restore_world import Game


@check
def restore_rescue_runs_no_upgrade(control):
    """The root's upgrade has opened a festival with 1,000 coins. Later the game gave those to another region, and
    deleted the festival. The world is rescued whole, and restored into new nodes of the same build. It must have the
    same regions and coins. In the control the file is a backup."""
    with scratch() as folder:
        with Game(3, 1) as old:
            old.do("/", "sign_up", {"town": old.town("east", "a"), "name": "ada", "coins": 5})
            old.deploy("festival")
            old.do("/", "merge", {"from": "festival", "into": "east"})
            before = old.do("/", "treasuries")
            old.save(folder / "world", by_backup=control)
        with Game(3, 1, "festival", founded=False) as new:
            restored, said = new.restore(folder / "world")
            require(restored, said)
            after = new.do("/", "treasuries")
    return after == before, f"the treasuries were {dict(before)}, and are {dict(after)}"


@check
def restore_rescue_after_turning_back(control):
    """A build with one more field reaches one node of three, and is turned back. The world is rescued whole. It must be
    restored into the build that all its nodes ran, without `--force-schema`. In the control the file is a backup."""
    with scratch() as folder:
        with Game(3, 1) as old:
            old.town("east", "a")
            old.restart(2, "wider")
            old.restart(2, "plain")
            old.save(folder / "world", by_backup=control)
        with Game(3, 1, founded=False) as new:
            restored, said = new.restore(folder / "world")
    return restored, said[:300]


@check
def restore_lists_older_contexts(control):
    """A world of 6,000 towns that are not findable is restored into a build where they are. Each that is looked for
    must be found. The file is a rescue's, and in the control a backup."""
    with scratch() as folder:
        with Game(3, 1, "hidden") as old:
            for number in range(6):
                old.do("/", "found_many", {"region": f"r{number}", "first": 1000 * number, "count": 1000})
                old.pin(f"/region:r{number}", number % 3)
            old.save(folder / "world", by_backup=control)
        with Game(3, 1, founded=False) as new:
            restored, said = new.restore(folder / "world")
            require(restored, said)
            names = range(0, 6000, 37)
            missing = [
                name for name in names if not new.do("/", "loom.find", {"kind": "town", "name": str(name)})["paths"]
            ]
    return not missing, f"{len(missing)} of {len(names)} towns are not found"


@check
def restore_rescue_withholds_refund(control):
    """Ada pays a name that nobody has, while the directory's node is down. All disks are rescued whole, and restored.
    Her `#[on_rejected]` must refund her. In the control the nodes are started again. This one runs
    `apps/backup_world.rs`."""

    def verdict(world):
        is_refunded = poll(lambda: world.do(f"{town}/account:ada", "report")["coins"] == 5, 10)
        letters = [letter["code"] for letter in world.listed("dead-letters")]
        return bool(is_refunded), f"she was {'' if is_refunded else 'not '}refunded; dead letters {letters}"

    with World(2, 0, flags=["--no-balancing"]) as old:
        town, root = old.town("east", "a"), old.where("/")
        old.do("/", "sign_up", {"town": town, "name": "ada", "coins": 5})
        old.pin("/region:east", 1 - root)
        old.stop(root)
        old.do(f"{town}/account:ada", "pay", {"id": "1", "to": "nobody"}, node=1 - root)
        if control:
            old.stop_all()
            old.start_all()
            old.await_health()
            return verdict(old)
        old.stop_all()
        code, said = offline("rescue", old.folder / "world", *map(old.data, old.nodes))
        require(code == 0, said)
        with World(founded=False) as new:
            require(*new.restore(old.folder / "world"))
            return verdict(new)
