"""Known issues of what operators do and are told. Each check fails while its bug is open."""

import signal
import time

import marks
from lab import check, is_ok, poll, require
from support.recorded_faults import run, world
from support.restore_world import Game, delete_and_restore


@check
@marks.timed
def shown_subtree_returns_through_two_clusters(control):
    """shift-2. Ada has paid 7 coins, which a timer sends to Bob in another region after the backup. Her region goes
    through two other clusters, and is restored in place from the second one's backup. Bob must have 7 coins. In the
    control it goes through one."""
    with Game() as game, Game() as second, Game() as third:
        a, b, file = game.town("east", "a"), game.town("west", "b"), game.folder / "world"
        game.do("/", "sign_up", {"town": a, "name": "ada", "coins": 10})
        game.do("/", "sign_up", {"town": b, "name": "bob", "coins": 0})
        game.do(f"{a}/account:ada", "pay_later", {"to": "bob", "coins": 7, "ms": 15_000})
        game.must("backup", file)
        for other in [second] if control else [second, third]:
            other.must("restore", file, "--context", "/region:east")
            other.must("backup", file := other.folder / "world")
        require(not game.do(f"{b}/account:bob", "balance"), "the backups took too long")
        require(poll(lambda: game.do(f"{b}/account:bob", "balance"), 25), "the timer did not fire")
        delete_and_restore(game, "east", file)
        time.sleep(5)
        coins = game.do(f"{b}/account:bob", "balance")
    return coins == 7, f"Ada paid 7 coins, and Bob got {coins}"


@check
def shown_late_lift_without_a_version(control):
    """late-1. A lift over HTTP comes late, after its subject has been banned again. That ban must hold. In the control
    the lift has the first ban's `version`."""
    with Game() as game:
        town = game.town("east", "a")
        game.must("ban", "mallory")
        lift = {"subject": "mallory"}
        if control:
            lift["version"] = game.http(0, "/v1/bans?subject=mallory")[1]["version"]
        game.must("unban", "mallory")
        game.must("ban", "mallory")
        code, _ = game.http(0, "/v1/bans/lift", lift)
        is_served = poll(lambda: is_ok(game.call(town, "donate", token=game.token("mallory"))), 3)
    return not is_served, f"the late lift got {code}, and Mallory is {'served' if is_served else 'refused'}"


@check
def shown_late_rule_without_a_version(control):
    """late-1. A rule over HTTP is repeated late, after another has replaced it. That one must stay. In the control the
    first has a `version`."""
    with Game() as game:
        rule = {"target": "town", "place": "apart"} | ({"version": 0} if control else {})
        require(game.http(0, "/v1/rules", rule)[0] == 200, "the rule was refused")
        game.must("rules", "town", "with_owner")
        code, _ = game.http(0, "/v1/rules", rule)
        place = game.http(0, "/v1/rules")[1]["rules"][0]["place"]
    return place == "with_owner", f"the late rule got {code}, and the place is {place}"


def survives_a_restart(cluster, path, field, key, control):
    def listed():
        return cluster.http(0, path)[1].get(field)

    require(before := poll(listed, 20), f"{path} lists nothing")
    if not control:
        cluster.stop_all()
        cluster.start_all()
        cluster.await_health()
    is_kept = poll(lambda: before[0][key] in [entry[key] for entry in listed() or []], 10)
    return bool(is_kept), f"{path} {'still lists' if is_kept else 'has forgotten'} {str(before[0])[:110]}"


@check
def shown_full_context_after_a_restart(control):
    """P164. A room has 80,000 of its 100,000 timers. It must still be named after a restart. In the control the node
    keeps running."""
    with world() as cluster:
        run(cluster, "/", [["create", "room", "a", []]])
        for first in range(0, 80_000, 1000):
            run(cluster, "/room:a", [["timer", f"t{n}", 3_600_000, "", []] for n in range(first, first + 1000)])
        return survives_a_restart(cluster, "/v1/limits", "nearly_full", "context", control)


@check
@marks.open_bug("dashboard-3")
def shown_failovers_after_a_restart(control):
    """dashboard-3. A failover must still be listed after the nodes have restarted. In the control they keep running."""
    with world(3) as cluster:
        cluster.stop(leader := cluster.where("/"), signal.SIGKILL)
        run(cluster, "/", [])
        cluster.start(leader)
        cluster.await_health()
        return survives_a_restart(cluster, "/v1/failovers", "failovers", "at", control)
