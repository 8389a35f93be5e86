"""Rolling deploys of changes that docs/evolution.md allows. The builds are in `apps/deploy_builds.rs`."""

import signal
import time

from lab import Socket, check, is_ok, outcome, poll, require
from support.features_world import World, answer
from support.rollouts import ADA, BOB, roll, spread, start_with


def world(build):
    return World("deploy_builds", 3, 1, ["--disk-mib", "1024", "--no-balancing"], lambda *_: {"BUILD": build})


@check
def deploy_passed_member(control):
    """A struct that contexts only pass to each other gets a member with a default. An old owner takes it from one new
    child and hands it to another. It may wait or fail, but the gems must not vanish. In the control the rollout is
    complete by then."""
    with world("first") as cluster:
        places = spread(cluster)
        cluster.do(ADA, "earn", {"coins": 3, "gems": 500})
        roll(cluster, "new_members", places, ADA, BOB, *["/"] * control)
        reply = cluster.call("/", "hand_over", {"from": "ada", "to": "bob"}, limit=3)
        roll(cluster, "new_members", places, "/")
        ada, bob = cluster.do(ADA, "wealth"), cluster.do(BOB, "wealth")
    return ada[1] + bob[
        1
    ] == 500, f"`hand_over`: {answer(reply)}; coins and gems were [3, 500] and [0, 0], and are {ada} and {bob}"


@check
def deploy_member_and_version(control):
    """A stored struct gets a member, in a deploy that also raises the version of the kind that stores it. An old owner
    takes the value from one new child and hands it to another. The runes must not vanish. In the control the version
    stays."""
    build = "runes" if control else "runes_and_version"
    with world("plain_swords") as cluster:
        places = spread(cluster)
        roll(cluster, build, places, ADA, BOB)
        cluster.do(ADA, "forge", {"sword": {"power": 7, "runes": 9}}, node=places[ADA])
        reply = cluster.call("/", "hand_over", {"from": "ada", "to": "bob"}, limit=3)
        roll(cluster, build, places, "/")
        swords = [cluster.do(player, "sword") for player in (ADA, BOB)]
    return {
        "power": 7,
        "runes": 9,
    } in swords, f"`hand_over` of a sword with 9 runes: {answer(reply)}; the two players have {swords}"


@check
def deploy_retired_argument(control):
    """An argument was once retyped, and is therefore in `retired` for good. A later build gives its type a member. A
    new sender's follow-up with that member reaches an old receiver. The gems must arrive. In the control the argument
    always had its present type."""
    first, last = ("amount", "amount_with_gems") if control else ("amount_as_number", "retyped_amount_with_gems")
    with world(first) as cluster:
        places = spread(cluster)
        if not control:
            roll(cluster, "retyped_amount", places, ADA, BOB, "/")
        roll(cluster, last, places, ADA)
        cluster.do(ADA, "pay", {"to": BOB, "amount": {"coins": 3, "gems": 500}}, node=places[ADA])
        time.sleep(1)
        roll(cluster, last, places, BOB, "/")
        poll(lambda: cluster.do(BOB, "wealth")[0], 10)
        ada, bob = cluster.do(ADA, "wealth"), cluster.do(BOB, "wealth")
    return bob == [3, 500], f"Ada has paid 3 coins and 500 gems; she has {ada}, and Bob has {bob}"


@check
def deploy_returned_copy(control):
    """A stored struct gets a member. An old child reads a value that has it, and returns that to a new owner, which
    stores it. The call may wait, but the copy must not lack the member. In the control the owner's node is an old one
    too."""
    with world("first") as cluster:
        places = spread(cluster)
        roll(cluster, "new_members", places, BOB)
        cluster.pin(ADA, places[BOB])
        cluster.do(ADA, "forge", {"sword": {"power": 7, "runes": 9}})
        cluster.pin(ADA, places[ADA])
        roll(cluster, "new_members", places, *["/"] * (not control))
        reply = cluster.call("/", "deposit", {"player": "ada"}, limit=3)
        roll(cluster, "new_members", places, ADA, *["/"] * control)
        copy = cluster.do("/", "vault", {"player": "ada"})
    return copy in (
        None,
        {"power": 7, "runes": 9},
    ), f"`deposit` of a sword with 9 runes: {answer(reply)}; the vault has {copy}"


MONSTERS = [["bear", {"speed": 3, "armor": 40}], ["wolf", {"speed": 7, "armor": 20}]]


@check
def deploy_shared_republished(control):
    """The rows of a shared table get a member, and a new root publishes it. While that node restarts, an old one
    changes one row's speed, for which it stages all rows again. No armor may be lost. In the control the rollout is
    complete by then."""
    with world("first") as cluster:
        places = spread(cluster)
        roll(cluster, "new_members", places, "/", *[ADA, BOB] * control)
        cluster.do("/", "upload", {"monsters": MONSTERS})
        require(poll(lambda: cluster.do("/", "monsters") == MONSTERS, 10), "the table was not published")
        cluster.stop(places["/"])
        reply = cluster.call("/", "set_speed", {"of": "wolf", "speed": 8}, node=places[ADA], limit=3)
        roll(cluster, "new_members", places, "/", ADA, BOB)
        table = cluster.do("/", "monsters")
    return [row["armor"] for _, row in table] == [
        40,
        20,
    ], f"`set_speed`: {answer(reply)}; armors were 40 and 20, and the table is {table}"


@check
def deploy_shared_row_copied(control):
    """The same rows, of which a player on an old node stores one. In the control its node is a new one."""
    with world("first") as cluster:
        places = spread(cluster)
        roll(cluster, "new_members", places, "/", *[ADA] * control)
        cluster.do("/", "upload", {"monsters": MONSTERS})
        time.sleep(2)
        reply = cluster.call(ADA, "tame", {"monster": "wolf"}, limit=3)
        roll(cluster, "new_members", places, ADA, BOB)
        pets = cluster.do(ADA, "pets")
    return pets in ([], MONSTERS[1:]), f"`tame` of a wolf with armor 20: {answer(reply)}; the pets are {pets}"


@check
def deploy_removed_argument(control):
    """An internal method loses an argument, for which the manual says to do nothing. A new owner calls an old child.
    The event may wait for the rollout, but must not fail. In the control the child's node is replaced first."""
    with world("with_reason") as cluster:
        places = spread(cluster)
        roll(cluster, "without_reason", places, ADA if control else "/")
        reply = cluster.call("/", "reward", {"player": "ada"}, limit=3)
    return reply is None or is_ok(reply), f"`reward` halfway through the rollout: {reply}"


def open_shop(cluster, revisions):
    places = spread(cluster)
    for _ in range(revisions):
        cluster.do("/", "upload", {"wares": [["sword", {"price": 3}]]})
    require(poll(lambda: cluster.do(ADA, "buy", {"ware": "sword"}) == 300, 10), "the table was not published")
    time.sleep(1)
    return places


@check
def deploy_shared_publishing_undone(control):
    """A sword's price is raised to 5 silver, and the node is killed as soon as that is confirmed. It comes back with a
    build whose upgrade converts the table. The sword must cost 500 copper. In the control the node ends 3 s later."""
    with World("deploy_builds", 1, 0, ["--disk-mib", "1024"], lambda *_: {"BUILD": "in_silver"}) as cluster:
        cluster.do("/", "join", {"player": "ada"})
        cluster.do("/", "upload", {"wares": [["sword", {"price": 3}]]})
        require(poll(lambda: cluster.do(ADA, "buy", {"ware": "sword"}) == 300, 10), "the table was not published")
        cluster.do("/", "upload", {"wares": [["sword", {"price": 5}]]})
        time.sleep(3 * control)
        cluster.stop(0, signal.SIGKILL)
        require(start_with(cluster, 0, "in_copper"), "the new build was refused")
        cluster.do("/", "join", {"player": "eve"})
        time.sleep(3)
        price = cluster.do(ADA, "buy", {"ware": "sword"})
    return price == 500, f"a sword whose price was confirmed as 5 silver costs {price} copper"


@check
def deploy_shared_upgrade_fails(control):
    """The root's upgrade converts a shared table whose rows have a renamed member. The table was published twice
    before, and in the control once. After the rollout the root must take events, and a sword must cost 300 copper."""
    with world("in_silver") as cluster:
        places = open_shop(cluster, 1 if control else 2)
        roll(cluster, "renamed_price", places, ADA, BOB, "/")
        joined = cluster.call("/", "join", {"player": "eve"})
        poll(lambda: outcome(cluster.call(ADA, "buy", {"ware": "sword"})) == 300, 5)
        bought = cluster.call(ADA, "buy", {"ware": "sword"})
    return is_ok(joined) and outcome(bought) == 300, f"an event of the root: {joined}; a purchase: {outcome(bought)}"


@check
def deploy_shared_unconverted(control):
    """The root's upgrade converts a table's prices from silver to copper. A sword costs 300 copper before and after, so
    a purchase must cost that or fail, during the rollout and after it. In the control all nodes are replaced together,
    and `loom upgrade` has run a while before the purchase."""
    with world("in_silver") as cluster:
        places = open_shop(cluster, 1)
        roll(cluster, "in_copper", places, ADA, "/")
        if not control:
            unconverted = outcome(cluster.call(ADA, "buy", {"ware": "sword"}, limit=3))
            cluster.do("/", "join", {"player": "eve"})
            time.sleep(2)
            converted = outcome(cluster.call(BOB, "buy", {"ware": "sword"}, limit=3))
        else:
            roll(cluster, "in_copper", places, BOB)
            cluster.must("upgrade")
            time.sleep(2)
            unconverted, converted = (outcome(cluster.call(player, "buy", {"ware": "sword"})) for player in (ADA, BOB))
    holds = all(price == 300 or isinstance(price, str) for price in (unconverted, converted))
    return (
        holds,
        (
            f"a sword of 300 copper cost {unconverted} at a new node before the root's next event, and {converted} at "
            f"an old node after it"
        ),
    )


def lone(build):
    return World("deploy_builds", flags=["--disk-mib", "1024"], environment=lambda *_: {"BUILD": build})


def deploy(cluster, build):
    require(start_with(cluster, 0, build), f"the new build was refused: {cluster.log(0)[-600:]}")


@check
def deploy_presence_deleted(control):
    """A room's map of guests becomes a `Presence`, by an upgrade that takes the map. The room is deleted before any
    event has used it, which must work. In the control `loom upgrade` has run."""
    with lone("guests_in_a_map") as cluster:
        cluster.do("/", "open", {"room": "hall"})
        cluster.do("/room:hall", "enter", {"guest": "ada"})
        deploy(cluster, "map_to_presence")
        if control:
            cluster.must("upgrade")
        reply = cluster.call("/", "close", {"room": "hall"})
    return is_ok(reply), f"deleting the room: {reply}"


@check
def deploy_presence_renamed(control):
    """A `Presence` is renamed, by an upgrade that dismisses its visits. The room is deleted before any event has used
    it. Its one join must get its one leave. In the control `loom upgrade` has run."""
    with lone("presence") as cluster:
        cluster.do("/", "open", {"room": "hall"})
        cluster.do("/room:hall", "loom.attend", token=cluster.token("ada"))
        deploy(cluster, "renamed_presence")
        if control:
            cluster.must("upgrade")
        require(cluster.do("/", "close", {"room": "hall"}), "there was no room")
        poll(lambda: cluster.do("/", "leaves"), 5)
        leaves = cluster.do("/", "leaves")
    return leaves == 1, f"the room is deleted after 1 join, and {leaves} leaves have run"


@check
def deploy_keys_unconverted(control):
    """A map's keys go from `u32` to `i64`. The upgrade names the field, copies its entries and leaves the old ones, so
    the manual says that it is rejected. The chart must be right, or its event must fail. In the control the upgrade
    takes the entries."""
    with lone("unsigned_keys") as cluster:
        cluster.do("/", "bury", {"at": 5, "gold": 100})
        deploy(cluster, "keys_taken" if control else "keys_left")
        chart = outcome(cluster.call("/", "chart"))
    return chart in ([[5, 100]], "handler_failed"), f"100 gold lay at 5, and the chart is {chart}"


@check
def deploy_viewers_in_a_rollout(control):
    """A build replaces `mirror = true` by `#[viewers]`. Once a new node is up, no node may show the cards to a player
    without a seat. In the control the new build takes the cards' mark away instead."""
    with world("open_table") as cluster:
        root = cluster.where("/")
        roll(cluster, "hidden_cards" if control else "seated_table", {"/": root}, "/")
        time.sleep(2)
        cluster.do("/", "deal", {"player": "ada", "card": 13})
        shown = {}
        for node in cluster.nodes:
            with Socket(cluster, node, cluster.token("eve"), "json") as socket:
                message = socket.ask({"op": "mirror", "id": 1, "context": "/"})
                shown["new" if node == root else "old"] = message.get("changes") or message["error"]["code"]
    return "ada" not in str(
        shown
    ), f"a player without a seat gets {shown['new']} at a new node, and {shown['old']} at an old one"
