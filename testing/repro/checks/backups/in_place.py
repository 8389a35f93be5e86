"""A deleted subtree that is restored into its own cluster, with `apps/restore_world.rs`."""

import time

from lab import Socket, check, is_ok, poll, require
from support.restore_world import Game, delete_and_restore, travel


@check
def restore_timer_and_its_dead_letter(control):
    """A town's timer is to award 100 coins. After the backup it fails, for want of a row in a shared table, and becomes
    a dead letter. The region is deleted and restored. The row is published, and the region's dead letters are retried.
    The town must get 100 coins. In the control the region is deleted before the timer is due."""
    with Game() as game:
        town, file = game.town("east", "a"), game.folder / "world"
        game.do("/", "tune", {"item": "other", "coins": 1})
        game.do(town, "promise", {"prize": "cup", "ms": 4000})
        game.must("backup", file)
        require(not game.listed("dead-letters"), "the backup took too long")
        if not control:
            require(poll(lambda: game.listed("dead-letters"), 10), "the timer did not fail")
        delete_and_restore(game, "east", file)
        time.sleep(5)
        letters = [letter["why"] for letter in game.listed("dead-letters")]
        game.do("/", "tune", {"item": "cup", "coins": 100})
        require(poll(lambda: game.do(town, "price", {"item": "cup"}), 10), "the row did not take effect")
        game.must("dead-letters", "retry", "--from", "/region:east")
        poll(lambda: game.do(town, "balance"), 10)
        time.sleep(2)  # For a second copy.
        coins = game.do(town, "balance")
    return coins == 100, f"one prize of 100 gave {coins} coins; the dead letters said {letters}"


@check
def restore_overwrites_forwarding(control):
    """A pet leaves town A for B, and the world is backed up. The pet comes back, and leaves for C. A's region is
    deleted and restored, all within a retry window. A follow-up to the pet's address in A must reach it. In the control
    the backup is taken last."""
    with Game() as game:
        a, b, c, file = game.town("east", "a"), game.town("west", "b"), game.town("west", "c"), game.folder / "world"
        game.do(a, "adopt", {"pet": "rex"})
        travel(game, "rex", a, b)
        game.must("backup", file)
        travel(game, "rex", b, a, c)
        if control:
            game.must("backup", file, "--force")
        delete_and_restore(game, "east", file)
        game.do(c, "feed_pet", {"pet": f"{a}/pet:rex", "coins": 7})
        arrived = poll(lambda: game.do(f"{c}/pet:rex", "balance"), 3)
        ways = [game.call(f"{town}/pet:rex", "balance")["rejected"].get("moved_to") for town in (a, b)]
        letters = [letter["code"] for letter in game.listed("dead-letters")]
    return (
        arrived == 7,
        f"{arrived or 0} of 7 coins arrived, dead letters {letters}; A says moved to {ways[0]}, and B to {ways[1]}",
    )


@check
def restore_forwards_to_a_stranger(control):
    """A pet leaves town A for B, and the world is backed up. Another pet of that name is made in A, and leaves for C.
    A's region is deleted and restored. A follow-up to the address in A must go after the pet that has just left. In the
    control nothing is restored."""
    with Game() as game:
        a, b, c, file = game.town("east", "a"), game.town("west", "b"), game.town("west", "c"), game.folder / "world"
        game.do(a, "adopt", {"pet": "rex"})
        travel(game, "rex", a, b)
        game.must("backup", file)
        game.do(a, "adopt", {"pet": "rex"})
        travel(game, "rex", a, c)
        game.do("/", "raze", {"region": "east"}) if control else delete_and_restore(game, "east", file)
        game.do(c, "feed_pet", {"pet": f"{a}/pet:rex", "coins": 7})
        poll(lambda: any(game.do(f"{town}/pet:rex", "balance") for town in (b, c)), 10)
        time.sleep(2)  # For a second copy.
        first, second = (game.do(f"{town}/pet:rex", "balance") for town in (b, c))
    return (first, second) == (0, 7), f"the pet that left last got {second} of 7 coins, and the earlier one {first}"


@check
def restore_timer_pays_outside_again(control):
    """Ada has paid 7 coins, which a timer is to send to Bob in another region. It does so after the backup. Her region
    is deleted and restored, and the operator retries nothing. Bob must have 7 coins. In the control the region is
    deleted before the timer is due."""
    with Game() as game:
        a, b, file = game.town("east", "a"), game.town("west", "b"), game.folder / "world"
        game.do("/", "sign_up", {"town": a, "name": "ada", "coins": 10})
        game.do("/", "sign_up", {"town": b, "name": "bob", "coins": 0})
        game.do(f"{a}/account:ada", "pay_later", {"to": "bob", "coins": 7, "ms": 4000})
        game.must("backup", file)
        require(not game.do(f"{b}/account:bob", "balance"), "the backup took too long")
        if not control:
            require(poll(lambda: game.do(f"{b}/account:bob", "balance"), 10), "the timer did not fire")
        delete_and_restore(game, "east", file)
        time.sleep(5)
        ada, bob = game.do(f"{a}/account:ada", "balance"), game.do(f"{b}/account:bob", "balance")
    return ada + bob <= 10, f"Ada paid {10 - ada} coins, and Bob got {bob}"


@check
def restore_visit_leaves_twice(control):
    """Towns tell the root of each join and leave. One player attends during the backup. The region is deleted, which
    ends the visit, and restored. The root must count nobody online. In the control the player joins after the
    backup."""
    with Game() as game:
        town, file, token = game.town("east", "a"), game.folder / "world", game.token("ada")
        if control:
            game.must("backup", file)
        with Socket(game, 0, token, "json") as client:
            visit = game.do(town, "loom.attend", token=token)["visit"]
            client.send({"op": "subscribe", "context": f"{town}/loom.visit:{visit}"})
            require(poll(lambda: game.do("/", "players_online") == 1, 5), "the root did not hear of the join")
            time.sleep(0.3)
            if not control:
                game.must("backup", file)
            require(game.do(town, "present") == 1, "the visit has lapsed")
        delete_and_restore(game, "east", file)
        require(poll(lambda: game.do(town, "present") == 0, 20), "the restored visit does not lapse")
        poll(lambda: game.do("/", "players_online") <= 0, 10)
        time.sleep(1)  # For a second leave.
        online = game.do("/", "players_online")
    return online == 0, f"after one join, the root counts {online} players online"


@check
def restore_doubles_who_has_left(control):
    """A pet with 500 coins leaves a region after the backup. The region is deleted and restored, within a retry window.
    Unless the command fails or names the pet, the world must have that pet once. In the control the pet stays in the
    region."""
    with Game() as game:
        a, b, file = game.town("east", "a"), game.town("east" if control else "west", "b"), game.folder / "world"
        game.do(a, "adopt", {"pet": "rex"})
        game.do(a, "feed_pet", {"pet": f"{a}/pet:rex", "coins": 500})
        require(poll(lambda: game.do(f"{a}/pet:rex", "balance"), 5), "the coins did not arrive")
        game.must("backup", file)
        travel(game, "rex", a, b)
        game.do("/", "raze", {"region": "east"})
        restored, said = game.loom("restore", file, "--context", "/region:east")
        require(restored or not control, said)
        purses = [reply["ok"] for town in (a, b) if is_ok(reply := game.call(f"{town}/pet:rex", "balance"))]
    return purses == [
        500
    ] or not restored or "rex" in said, f"the pets of that name have {purses} coins; the command said: {said[:100]}"
