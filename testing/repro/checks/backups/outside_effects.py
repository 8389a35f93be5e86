"""More ways in which a restore in place could do something to the outside twice, with `apps/restore_world.rs`."""

import signal
import time

from lab import Socket, check, poll, require
from support.features_world import EAST, World
from support.restore_world import Game, delete_and_restore, travel


def back_up_a_debt(game, ms):
    """Rex, in town A, has paid 7 coins, which a timer is to send to Tom in another region."""
    a, b, c, file = game.town("east", "a"), game.town("east", "b"), game.town("west", "c"), game.folder / "world"
    game.do(a, "adopt", {"pet": "rex"})
    due = time.monotonic() + ms / 1000
    game.do(f"{a}/pet:rex", "pay_later", {"to": f"{c}/pet:tom", "coins": 7, "ms": ms})
    game.must("backup", file)
    return a, b, c, file, due


@check
def restore_dead_letter_at_a_later_address(control):
    """After the backup Rex goes to another town of his region. His payment becomes a dead letter, since Tom does not
    exist yet. The region is deleted and restored. Both dead letters stand for one payment, so both must be marked. In
    the control Rex stays where he is."""
    with Game() as game:
        a, b, c, file, due = back_up_a_debt(game, 5000)
        if not control:
            travel(game, "rex", a, b)
        require(time.monotonic() < due, "the backup took too long")
        require(poll(lambda: game.listed("dead-letters"), 15), "the payment was not rejected")
        delete_and_restore(game, "east", file)
        require(poll(lambda: len(game.listed("dead-letters")) == 2, 10), "the timer did not fire again")
        marks = [letter["may_be_applied"] for letter in game.listed("dead-letters")]
    return all(marks), f"the two dead letters of one payment are marked {marks}"


@check
def restore_dead_letter_of_a_later_context(control):
    """After the backup Ada signs up, and her payment to Bob becomes a dead letter. Her region is deleted and restored,
    which undoes the payment. Bob signs up, and all dead letters are retried. He must get nothing. In the control Ada
    signs up before the backup."""
    with Game() as game:
        a, b, file = game.town("east", "a"), game.town("west", "b"), game.folder / "world"
        game.must("backup", file)
        game.do("/", "sign_up", {"town": a, "name": "ada", "coins": 0})
        if control:
            game.must("backup", file, "--force")
        game.do(f"{a}/account:ada", "pay", {"to": "bob", "coins": 7})
        require(poll(lambda: game.listed("dead-letters"), 10), "the payment was not rejected")
        delete_and_restore(game, "east", file)
        game.do("/", "sign_up", {"town": b, "name": "bob", "coins": 0})
        game.must("dead-letters", "retry", "--from", "/")
        coins = poll(lambda: game.do(f"{b}/account:bob", "balance"), 2) or 0
    return coins == 0, f"Bob got {coins} coins that nobody has paid"


@check
def restore_timer_after_a_namesakes_deletion(control):
    """After the backup Rex goes to another town of his region, and a namesake is made and deleted at his old address.
    Then his timer pays Tom. The region is deleted and restored. Tom must have 7 coins. The control has no namesake."""
    with Game() as game:
        a, b, c, file, due = back_up_a_debt(game, 8000)
        game.do(c, "adopt", {"pet": "tom"})
        travel(game, "rex", a, b)
        if not control:
            game.do(a, "adopt", {"pet": "rex"})
            game.do(a, "bury", {"pet": "rex"})
        require(time.monotonic() < due - 3, "the backup took too long")
        require(poll(lambda: game.do(f"{c}/pet:tom", "balance"), 15), "the timer did not fire")
        delete_and_restore(game, "east", file)
        time.sleep(3)
        coins = game.do(f"{c}/pet:tom", "balance")
    return coins == 7, f"Rex paid 7 coins, and Tom got {coins}"


def end_a_restored_visit(end):
    with Game() as game:
        town, file, token = game.town("east", "a"), game.folder / "world", game.token("ada")
        with Socket(game, 0, token, "json") as client:
            visit = game.do(town, "loom.attend", token=token)["visit"]
            client.send({"op": "subscribe", "context": f"{town}/loom.visit:{visit}"})
            require(poll(lambda: game.do("/", "players_online") == 1, 5), "the root did not hear of the join")
            time.sleep(0.3)
            game.must("backup", file)
            require(game.do(town, "present") == 1, "the visit has lapsed")
        delete_and_restore(game, "east", file)
        require(game.do(town, "present") == 1, "the restored visit has lapsed too soon")
        end(game, town, visit, token)
        poll(lambda: game.do("/", "players_online") <= 0, 10)
        time.sleep(2)  # For a second leave.
        online = game.do("/", "players_online")
    return online == 0, f"after one join, the root counts {online} players online"


def let_lapse(game, town, *_):
    require(poll(lambda: game.do(town, "present") == 0, 20), "the restored visit does not lapse")


@check
def restore_visit_is_left_by_its_player(control):
    """A deletion ends a visit, and the root is told. A restore brings the visit back, and its player leaves. The root
    must count nobody online. In the control the visit lapses."""
    return end_a_restored_visit(
        let_lapse
        if control
        else lambda game, town, visit, token: game.do(town, "loom.leave", {"visit": visit}, token=token)
    )


@check
def restore_visit_is_deleted_again(control):
    """The same, but the restored region is deleted again, as when the wrong backup was taken."""
    return end_a_restored_visit(let_lapse if control else lambda game, *_: game.do("/", "raze", {"region": "east"}))


@check
def restore_backup_beside_a_paused_root(control):
    """A region is on another node than the root, whose only node is paused. The region must be backed up. In the
    control no node is paused."""
    with World(size=2) as cluster:
        cluster.open_account(EAST, "ada")
        root = cluster.where("/")
        cluster.pin("/region:eu", 1 - root)
        time.sleep(1)
        if not control:
            cluster.processes[root].send_signal(signal.SIGSTOP)
        flags = ["--context", "/region:eu", "--without-latest-bans"]
        code, said = cluster.command("backup", cluster.folder / "region", *flags, nodes=[1 - root])
    return code == 0, f"the command said: {' '.join(said.split())[:150]}"
