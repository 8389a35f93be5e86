"""Deploys that the guide allows, or that `loom check-build` and the nodes let through. The builds are in `apps/features_builds.rs`."""

import time

import marks
from lab import check, is_ok, poll, require
from support.features_world import World, answer
from support.rollouts import start_with


def root_and_others(cluster):
    root = cluster.where("/")
    return root, [node for node in cluster.nodes if node != root]


@check
def features_new_member(control):
    """A stored struct gets a member with a default. Halfway through the rollout a new node stores it, and an old one
    then changes another member. The old node may refuse that, but must not erase what it does not know.
    In the control the rollout is complete by then."""
    with World("features_builds", size=3, tolerate=1) as cluster:
        cluster.do("/", "earn", {"coins": 1})
        first, others = root_and_others(cluster)
        for node in cluster.nodes if control else [first]:
            require(start_with(cluster, node, "new_member"), "the new build was refused")
            cluster.await_health()
        require(poll(lambda: cluster.where("/") == first, 20), "the root did not come back")
        cluster.do("/", "buy_gems", {"gems": 500})

        cluster.stop(first)
        earning = cluster.call("/", "earn", {"coins": 1}, node=others[0])
        cluster.start(first)
        cluster.await_health()
        for node in others:
            require(start_with(cluster, node, "new_member"), "the new build was refused")
            cluster.await_health()
        purse = cluster.do("/", "purse")
    return purse["gems"] == 500, f"500 gems were confirmed; `earn` while that node restarts: {answer(earning)}; after the rollout: {purse}"


@check
def features_new_unique_kind(control):
    """Guests get pets with unique names. Halfway through the rollout a new node makes one, and an old node gives its guest
    another room, unless it refuses to. Some windows later, a follow-up by name must reach the pet.
    In the control the rollout is complete by then."""
    with World("features_builds", 3, 1, ["--retry-window", "4"], lambda *_: {"BUILD": "inn"}) as cluster:
        cluster.do("/", "check_in", {"room": "a", "guest": "ada"})
        first, others = root_and_others(cluster)
        for node in cluster.nodes if control else [first]:
            require(start_with(cluster, node, "inn_with_pets"), "the new build was refused")
            cluster.await_health()
        require(poll(lambda: cluster.where("/") == first, 20), "the root did not come back")
        require(cluster.do("/", "adopt", {"pet": "/room:a/guest:ada/pet:rex"}, node=first), "the name was taken")

        cluster.stop(first)
        change = cluster.call("/", "change_room", {"guest": "ada", "from": "a", "to": "b"}, node=others[0])
        cluster.start(first)
        cluster.await_health()
        for node in others:
            require(start_with(cluster, node, "inn_with_pets"), "the new build was refused")
            cluster.await_health()
        pet = f"/room:{'b' if is_ok(change) else 'a'}/guest:ada/pet:rex"
        for _ in range(15):
            cluster.do(pet, "meals")
            time.sleep(1)
        cluster.do("/", "feed", {"pet": "rex"})
        has_eaten = poll(lambda: cluster.do(pet, "meals") == 1, 5)
        listed = cluster.do("/", "loom.find", {"kind": "pet", "name": "rex"})["paths"]
    return bool(has_eaten), f"the pet is at {pet}, and listed at {listed}; the follow-up {'arrived' if has_eaten else 'did not arrive'}"


@check
def features_longer_history(control):
    """`Recent<_, 100>` becomes `Recent<_, 150>`. Unless that build is refused, it must keep the newest entries.
    In the control the build stays the same."""
    with World("features_builds") as cluster:
        cluster.do("/", "record", {"count": 1099})
        if not start_with(cluster, 0, "first" if control else "longer_history"):
            return True, "the build was refused"
        cluster.do("/", "record", {"count": 50})
        kept = cluster.do("/", "history")
    missing = sorted(set(range(1050, 1150)) - set(kept))
    figure = f"of the newest 100 entries {len(missing)} are gone" + (f" ({missing[0]} to {missing[-1]})" if missing else "")
    return not missing, f"{figure}; {len(kept)} are kept, from {kept[0]} on"


def timer_meets(build):
    with World("features_builds") as cluster:
        cluster.do("/", "promise", {"coins": 70, "ms": 6000})
        if not start_with(cluster, 0, build):
            return True, "the build was refused"
        poll(lambda: cluster.do("/", "purse")["coins"], 12)
        coins, waits = cluster.do("/", "purse")["coins"], cluster.http(0, "/v1/waits")[1]["waits"]
    return coins == 70, f"the build was let in; a pending timer paid {coins} of 70 coins, and {'waits' if waits else 'is spent'}"


@check
def features_renamed_argument(control):
    """A pending timer's optional argument is renamed. The build must be refused, or the timer must do what it was set to do."""
    return timer_meets("first" if control else "renamed_argument")


@check
def features_retyped_argument(control):
    """The same for one that is retyped."""
    return timer_meets("first" if control else "retyped_argument")


@check
@marks.slow
def features_schemas_by_gossip(control):
    """One node is down while the others get a build with a new field. After an outage it starts first, with a build in which
    that field has another type. One of the two builds must be refused. In the control it starts last."""
    with World("features_builds", size=3, tolerate=1) as cluster:
        cluster.do("/", "earn", {"coins": 1})
        odd, others = root_and_others(cluster)
        cluster.stop(odd)
        for node in others:
            require(start_with(cluster, node, "level_as_number"), "the new build was refused")
        cluster.do("/", "raise")
        cluster.stop_all()
        for node in [*others, odd] if control else [odd, *others]:
            start_with(cluster, node, "level_as_text" if node == odd else "level_as_number")
        time.sleep(8)
        running = [f"n{node}" for node in cluster.nodes if cluster.is_running(node)]
        reply = cluster.call("/", "raise", limit=10)
    return len(running) < 3 and is_ok(reply), f"running: {' '.join(running)}; an event that uses the field: {answer(reply)}"
