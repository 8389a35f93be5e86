"""Nodes that are drained or declared lost, while a replica is being added or a deploy is under way."""

import signal
import time

import marks
from lab import check, outcome, poll, require
from support.backup_world import World
from support.features_world import World as Bank
from support.members import destroy
from support.ops_world import CuttableRealm, Realm
from support.rollouts import ADA, mint_everywhere


def lose_the_last(world):
    last = world.nodes[-1]
    world.stop(last, signal.SIGKILL)
    world.nodes = range(last)
    require(poll(lambda: world.loom("lost", f"n{last}", "--yes")[0], 30), "the node can't be declared lost")
    world.await_health()


def is_let_in(world, node, town):
    """Starts the node, and waits until it has ended or taken the town."""
    world.start(node)

    def takes_town():
        return world.http(0, "/v1/move", {"context": town, "node": f"n{node}"})[0] == 200

    require(poll(lambda: not world.is_running(node) or takes_town(), 60), "the node neither ends nor takes work")
    return world.is_running(node)


@check
@marks.needs_root
def vote_minority_ends_a_deploy(control):
    """Two nodes of five have a new build, and are cut off. There the other three are declared lost, which gives no
    shard a leader. The three must run on when the cut heals. In the control nothing is declared."""
    with CuttableRealm(5, 2) as world:
        town, few, most = world.town("eu", "east"), (0, 1), ["n2", "n3", "n4"]
        for node in few:
            world.restart(node, "cents")
        for node in few:
            require(world.http(node, "/v1/faults", {"cut": most})[0] == 200, "the links were not cut")
        if not control:
            declared = poll(lambda: world.http(0, "/v1/lost", {"nodes": most}, timeout=15)[0] in (200, 503), 60)
            require(declared, "the three are not missed")
        for node in few:
            world.http(node, "/v1/faults", {"cut": []})

        def ended():
            return [f"n{node}" for node in world.nodes if not world.is_running(node)]

        poll(ended, 10)
        got = outcome(world.call(town, "hoard", {"gold": 1}, limit=15))
        return not ended() and got == 1, f"{ended()} have ended, and a call gets `{got}`"


@check
@marks.needs_root
def vote_lost_node_outlasts_a_full_stop(control):
    """A node is declared lost. All others are stopped, and started with a new build. The node returns with its old
    build, which must be refused. In the control the others restart one at a time."""
    with Realm(4, 1) as world:
        town = world.town("eu", "east")
        lose_the_last(world)
        if control:
            world.deploy("cents")
        else:
            world.stop_all()
            world.build = "cents"
            world.start_all()
            world.await_health()
        world.must("upgrade")
        world.build = "plain"
        is_in, got = is_let_in(world, 3, town), outcome(world.call(town, "hoard", {"gold": 1}, limit=15))
    return not is_in and got == 1, f"the old build is {'admitted' if is_in else 'refused'}, and a call gets `{got}`"


@check
@marks.needs_root
def vote_refused_node_misses_a_turn_back(control):
    """A lost node returns with its old build, and is refused. The others are forced back to that build. The node must
    then be let in. In the control its directory has been emptied."""
    with Realm(4, 1) as world:
        town = world.town("eu", "east")
        lose_the_last(world)
        world.deploy("cents")
        world.build = "plain"
        require(not is_let_in(world, 3, town), "the old build was let in")
        world.stop(3)
        for node in world.nodes:
            world.settings[node]["flags"] = ["--force-schema", world.log(3).split()[-1]]
        world.deploy("plain")
        if control:
            world.settings[3]["data"] = "empty"
        is_in = is_let_in(world, 3, town)
    return is_in, f"the build that all others run is {'admitted' if is_in else 'refused'}"


@check
@marks.needs_root
def vote_lost_node_reopens_an_event(control):
    """A node is declared lost. A deploy closes an event to players, and reaches all others. The node returns with its
    old build, and is given the event's context. No player may send the event. In the control it was only down."""
    with Bank("mint_builds", 4, 1, ["--disk-mib", "1024", "--no-balancing"]) as world:
        world.do("/", "join", {"player": ADA.rpartition(":")[2]})
        if control:
            world.stop(3, signal.SIGKILL)
            world.nodes = range(3)
            world.await_health()
        else:
            lose_the_last(world)
        for node in world.nodes:
            world.variables[node] = {"BUILD": "for_servers"}
        world.restart_one_by_one()
        require("ok" not in mint_everywhere(world), "the event was not closed")
        if is_let_in(world, 3, ADA):
            world.nodes = range(4)
            time.sleep(2)
        answers, books = mint_everywhere(world), world.do(ADA, "books")
    return not books, f"a player who mints at each node gets {answers}, and the books have {books}"


def drain_a_newcomer(control):
    """Whether the cluster serves after the drained machine has been destroyed."""
    with World(3, 0) as world, open(world.folder / "n0.log") as first, open(world.folder / "n1.log") as second:

        def adders():
            lines = [(node, line) for node, log in enumerate((first, second)) for line in log.readlines()]
            return [node for node, line in lines if "adding a replica" in line and '"n2"' in line]

        def has_two_voters():
            return any(len(shard["copies"]) == 2 for shard in world.status(leader).get("shards", []))

        world.must("drain", "n2")
        destroy(world, 2)
        adders()
        world.start(2)
        require(found := poll(adders, 60, 0), "the new node gets no replica")
        leader = found[0]
        if control:
            require(poll(lambda: any(it["leader"] == "n2" for it in world.status(0)["shards"]), 60), "n2 leads nothing")
        else:
            world.processes[leader].send_signal(signal.SIGSTOP)
        code, _ = world.http(1 - leader, "/v1/drain", {"node": "n2"}, timeout=30)
        world.processes[leader].send_signal(signal.SIGCONT)
        if code == 200:
            poll(has_two_voters, 1, 0)
            destroy(world, 2)
        poll(lambda: not world.status(leader).get("ready"), 3)
        return poll(lambda: world.status(leader).get("ready"), 15)


@check
@marks.needs_root
def vote_drained_node_becomes_a_voter(control):
    """With `tolerate` 0, a leader pauses just as it adds a replica at a new node. That node is drained meanwhile, and
    destroyed once the drain has succeeded. All shards must be served. In the control the replica has been added before
    the drain, and nothing pauses."""
    stuck = next((attempt for attempt in range(1, 5) if not drain_a_newcomer(control)), None)
    return not stuck, f"a shard has no quorum in attempt {stuck}" if stuck else "all shards are served, in 4 attempts"
