"""Queries over many shards, and an `at_once` whose items depend on each other."""

import multiprocessing
import os
import signal
import time

import marks
from lab import Cluster, Socket, check, end_with_parent, is_ok, now_ms, outcome, require

FLAGS = ["--disk-mib", "1500", "--no-balancing"]
MEMBERS = 20_000


def score(cluster, node, longest, until):
    """Four players score, each about 200 times a second."""
    end_with_parent()
    with Socket(cluster, node, cluster.server, "json", timeout=30) as socket:
        for seq in range(1, 10**9):
            began = time.time()
            if began > until:
                return
            call = {
                "op": "call",
                "client": f"scorer-{node}",
                "seq": seq,
                "ack": seq - 1,
                "at": now_ms(),
                "to": "/board:top",
            }
            while not is_ok(socket.ask(call | {"event": "score", "args": {"player": f"ada{node}"}})):
                time.sleep(0.02)
            longest.value = max(longest.value, time.time() - began)


@check
@marks.timed
def types_audit_starves(control):
    """The audit reads a snapshot, and no board. The board has 1.1 million scores, and the control's 100,000."""
    with Cluster("types_guilds", flags=[*FLAGS, "--memory-mib", os.environ.get("TYPES_MEMORY_MIB", "512")]) as cluster:
        for node in cluster.nodes:
            cluster.do("/", "open", {"guild": f"g{node}", "members": MEMBERS})
            cluster.pin(f"/guild:g{node}", node)
        cluster.pin("/board:top", 1)
        for start in range(0, 100_000 if control else 1_100_000, 20_000):
            cluster.do("/board:top", "fill", {"from": start, "count": 20_000})
        time.sleep(3)
        require(cluster.do("/", "audit") == [5 * MEMBERS, 0], "the audit is wrong")
        forking, until = multiprocessing.get_context("fork"), time.time() + 30
        longest = forking.RawValue("d", 0)
        scorers = [
            forking.Process(target=score, args=(cluster, node, longest, until), daemon=True) for node in range(4)
        ]
        [scorer.start() for scorer in scorers]
        time.sleep(1)
        waits = []
        while (began := time.time()) < until - 15 and len(waits) < 50:
            reply = cluster.call("/", "audit", limit=until - began - 1)
            waits.append(time.time() - began)
        [scorer.kill() for scorer in scorers]
        began = time.time()
        later = outcome(cluster.call("/", "audit")), time.time() - began
    figure = (
        f"{len(waits)} audits, the longest took {max(waits):.2f} s and the last got {outcome(reply)}; a scorer waited "
        f"{longest.value:.2f} s"
    )
    figure += "; once nobody scored, one got {} after {:.2f} s".format(*later)
    return max(waits) < 10, figure


@check
@marks.timed
def types_dependent_items(control):
    """The guild is on another node than the root. The control pays its members in a plain loop."""
    count = 1000
    with Cluster("types_guilds", flags=[*FLAGS, "--memory-mib", "900"]) as cluster:
        cluster.do("/", "open", {"guild": "g", "members": count})
        args = {"guild": "/guild:g", "count": count, "at_once": not control}
        cluster.pin("/guild:g", cluster.where("/"))
        began = time.time()
        due = cluster.do("/", "share_out", args)
        together = time.time() - began
        cluster.pin("/guild:g", (cluster.where("/") + 1) % 5)
        began, terms = time.time(), cluster.terms()
        reply = cluster.call("/", "share_out", args, limit=60)
        apart = time.time() - began
        began = time.time()
        other = outcome(cluster.call("/guild:g/member:0", "take", {"pool": 0}, limit=20))
        figure = f"on one node it took {together:.2f} s; apart it got {outcome(reply)} after {apart:.1f} s"
        figure += f"; a member's own event then got {other} after {time.time() - began:.1f} s"
        figure += (
            f"; the nodes' peak memory is {max(map(cluster.peak_memory_mb, cluster.nodes))} MB, "
            f"{cluster.terms() - terms} new terms"
        )
    return outcome(reply) == due and apart < 20, figure


@check
@marks.timed
def types_friends_wait(control):
    """A query on n0 reads two friends on other nodes with `at_once`, while a node that has none of them is paused. With
    `tolerate` 0 its shard stays away, which makes the wait plain. The control reads in a loop."""
    with Cluster("types_guilds", tolerate=0, flags=[*FLAGS, "--memory-mib", "900"]) as cluster:
        for node in cluster.nodes:
            cluster.do("/", "open", {"guild": f"g{node}", "members": 1})
            cluster.pin(f"/guild:g{node}", node)
        root = cluster.where("/")
        home, one, other, absent = (node for node in cluster.nodes if node != root)
        friends = [f"/guild:g{node}/member:0" for node in (one, other)]
        args = {"me": f"/guild:g{home}/member:0", "friends": friends, "at_once": not control}
        cluster.do("/", "friends", args, node=home)
        cluster.processes[absent].send_signal(signal.SIGSTOP)
        began = time.time()
        reply = cluster.call("/", "friends", args, node=home, limit=5.5)
        waited = time.time() - began
        cluster.processes[absent].send_signal(signal.SIGCONT)
    return is_ok(reply), f"the query got {outcome(reply)} after {waited:.2f} s"
