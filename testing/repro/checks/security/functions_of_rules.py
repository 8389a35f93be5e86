"""A rollout that changes only a function which the access rules call. The builds are in `apps/vault_builds.rs`."""

import os
import time

import marks
from lab import check, now_ms, poll, require
from support.features_world import World, answer
from support.rollouts import start_with


@check
@marks.open_bug("lead-4")
def rule_is_narrowed_within_a_function(control):
    """K243. A build closes an event to players by changing a function that its rule calls. Once a new node is up, no
    player may send it. In the control the build changes the rule's own text."""
    with World("mint_builds" if control else "vault_builds", 3, 1, ["--disk-mib", "512", "--no-balancing"]) as cluster:
        kind, create = ("player", "join") if control else ("vault", "open")
        cluster.do("/", create, {kind: "a"})
        leader = cluster.where(f"/{kind}:a")
        build = "for_servers" if control else "closed_by_function"
        require(start_with(cluster, (leader + 1) % 3, build), "the new build was refused")
        cluster.await_health()
        require(poll(lambda: cluster.where(f"/{kind}:a") == leader, 30), "the context did not stay at its old node")
        time.sleep(2)
        call = {"seq": 1, "at": now_ms(), "to": f"/{kind}:a", "event": "mint", "args": {"coins": 500}}
        replies = [
            cluster.http(node, "/v1/call", call | {"client": os.urandom(8).hex()}, cluster.token("eve"), timeout=3)[1]
            for node in cluster.nodes
        ]
        answers = [answer(reply or None) for reply in replies]
    return "ok" not in answers, f"a player who mints at each node gets {answers}"
