"""Restores of subtrees into a running world, with `apps/ops_world.rs`."""

import time

from lab import check, now_ms, poll, require
from support.ops_world import Realm


@check
def ops_restore_moves_retry_records(control):
    """ops-1. B6, N284: a retried call is applied at most once, and a subtree's restore changes nothing outside the
    subtree.

    An older world once ran a build whose `grant` had no `home`. Now it runs the same build as a younger world, and one
    of its regions is restored into that. A server's `grant` in another region is answered before the restore, and
    retried after it. In the control the older world has always run the present build.

    Cause: the restore has the cluster remember all the file's kinds (`crates/cli/src/backup/restore.rs`,
    `stored-schema`). From then on `Kind::runs_at_target` runs the event at its target, and nobody looks for the retry
    records at its home."""
    with Realm(build="plain" if control else "homeless") as older, Realm() as world:
        file = older.folder / "world"
        older.town("north", "a")
        older.deploy("plain")
        older.must("backup", file)
        town, call = world.town("south", "b"), {"client": "shop", "seq": 1, "at": now_ms()}
        first = world.call("/", "grant", {"town": town, "coins": 500}, **call)
        world.must("restore", file, "--context", "/region:north")
        again = world.call("/", "grant", {"town": town, "coins": 500}, **call)
        coins = world.do(town, "balance")
    return (
        coins == 500 and again == first,
        f"one grant of 500 gave {coins} coins, with the stamps {first['stamp']} and {again['stamp']}",
    )


@check
def ops_restore_makes_a_second_owner(control):
    """ops-7. P91, P100: a follow-up goes after a context that has changed owner, and the old path says `moved_to`.

    A findable pet loses its bag after a backup, and goes to another town. The bag is restored at once. Unless the
    command fails or names the pet's new path, a payment to the old address must reach the pet, and `find` must give one
    pet. In the control the pet stays.

    Cause: `create_owner` in `crates/engine/src/run/restore.rs` takes an owner for missing though its address forwards
    to it. It makes an empty second pet, which gets the bag and the follow-ups. Only owners with unique names are
    guarded."""
    with Realm() as world:
        a, b, file = world.town("east", "a"), world.town("east", "b"), world.folder / "world"
        world.do(a, "adopt", {"pet": "rex"})
        world.do(f"{a}/pet:rex", "take_bag", {"bag": "red"})
        world.must("backup", file)
        world.do(f"{a}/pet:rex", "drop_bag", {"bag": "red"})
        if not control:
            world.do("/", "travel", {"pet": "rex", "from": a, "to": b})
        pet = f"{a if control else b}/pet:rex"
        restored, said = world.loom("restore", file, "--context", f"{a}/pet:rex/bag:red")
        world.do(b, "pay", {"pet": f"{a}/pet:rex", "coins": 7})
        poll(lambda: world.do(pet, "balance"), 10)
        time.sleep(2)  # For a second copy.
        coins, found = world.do(pet, "balance"), world.do("/", "loom.find", {"kind": "pet", "name": "rex"})["paths"]
    is_told = not control and (not restored or pet in said)
    return (coins, found) == (
        7,
        [pet],
    ) or is_told, f"the pet got {coins} of 7 coins, and is found at {found}; the command said: {said[:70]}"


@check
def ops_restore_forgets_its_stamp(control):
    """ops-11. P133: a cluster is never put together from two stamps of another in silence.

    The west pays the east 500 coins between two backups. A new cluster gets the east from the first. There it is backed
    up, deleted and restored. The west from the second backup must then be refused or asked about. In the control the
    east is not deleted.

    Cause: for a cluster's own backup, `restore` in `crates/cli/src/backup/restore.rs` calls `mixing::release`. That
    removes the note of where the subtree first came from."""
    with Realm() as old, Realm() as new:
        east, west = old.town("east", "a"), old.town("west", "b")
        first, second, own = (old.folder / name for name in ("first", "second", "own"))
        old.do(east, "adopt", {"pet": "rex"})
        old.must("backup", first)
        old.do(west, "pay", {"pet": f"{east}/pet:rex", "coins": 500})
        require(poll(lambda: old.do(f"{east}/pet:rex", "balance"), 10), "the payment did not arrive")
        time.sleep(0.5)
        old.must("backup", second)
        new.must("restore", first, "--context", "/region:east")
        if not control:
            new.must("backup", own)
            new.do("/", "raze", {"region": "east"})
            new.must("restore", own, "--context", "/region:east")
        restored, said = new.loom("restore", second, "--context", "/region:west")
        lost = -new.do(west, "balance") - new.do(f"{east}/pet:rex", "balance") if restored else 0
    return not restored and "stamp" in said, f"{lost} coins are lost; the command said: {said[:80]}"
