"""A node that has announced its absence, and what else fails meanwhile."""

import signal
import time

import marks
from lab import check, poll, require
from support.elastic_cluster import Towns

REPAIR_LIMIT_S = 30
# The news of a founding has passed after so long.
SETTLING_S = 4


@check
@marks.slow
@marks.open_bug("field-2")
def absence_outlasts_a_second_failure(control):
    """If another replica fails too, a shard "is repaired after 6 s, as without the announcement". Of seven nodes, n1
    stops with `--away-on-stop 300`, as the systemd unit has it, and n2 is killed 2 s later. Five nodes are left, so no
    shard that had both may still have either after 30 s. In the control n1 announces nothing."""
    with Towns(size=7, flags=[] if control else ["--away-on-stop", "300"]) as cluster:

        def replicas():
            return {shard["id"]: set(shard["copies"]) for shard in cluster.status(0).get("shards", [])}

        require(poll(lambda: len(replicas()) == 7, 20), "not every node has a shard")
        both = [shard for shard, nodes in replicas().items() if {"n1", "n2"} <= nodes]
        require(both, "no shard has both nodes")
        time.sleep(SETTLING_S)
        cluster.stop(1)
        time.sleep(2)
        cluster.stop(2, signal.SIGKILL)

        def waiting():
            now = replicas()
            return [sorted(gone) for shard in both if (gone := now.get(shard, {"unknown"}) & {"n1", "n2", "unknown"})]

        is_repaired = poll(lambda: not waiting(), REPAIR_LIMIT_S, 0.5)
        figure = f"of {len(both)} shards that lost two replicas, {len(waiting())} still wait for {waiting()}"
        return bool(is_repaired), f"{figure}, and the cluster tolerates {cluster.status(0).get('tolerates')}"


@check
@marks.slow
@marks.open_bug("field-3")
def absence_begins_anew_at_a_restarted_node(control):
    """When "the time is up", the replicas are replaced. Of seven nodes, n1 stops with `--away-on-stop 40`, and never
    returns. After 34 s n2 is restarted, which takes a second. 25 s after the time is up, no shard may still have n1. In
    the control n2 is left alone."""
    cluster = Towns(size=7)
    cluster.settings[1]["flags"] = ["--away-on-stop", "40"]
    with cluster:

        def waiting():
            return [shard["leader"] for shard in cluster.status(0)["shards"] if "n1" in shard["copies"]]

        def seconds_left(node):
            return next(it.get("away_s") for it in cluster.status(node)["nodes"] if it["name"] == "n1")

        require(poll(lambda: len(cluster.status(0).get("shards", [])) == 7, 20), "not every node has a shard")
        require("n2" in waiting(), "the shard of n2 has no replica on n1")
        time.sleep(SETTLING_S)
        cluster.stop(1)
        is_up_at = time.monotonic() + 40
        require(poll(lambda: seconds_left(0), 3), f"the absence was not announced: {cluster.log(1)[-500:]}")
        time.sleep(is_up_at - 6 - time.monotonic())
        if not control:
            cluster.stop(2)
            cluster.start(2)
        time.sleep(max(0, is_up_at + 2 - time.monotonic()))
        left = [seconds_left(node) for node in (0, 2)]
        is_repaired = poll(lambda: not waiting(), 23, 0.5)
        figure = f"once the time was up, n0 and n2 gave `away_s` {left}; the shards led by {waiting()} still wait"
        return bool(is_repaired), f"{figure}, and the cluster tolerates {cluster.status(0)['tolerates']}"


def is_announced(cluster, node):
    """Stops it, and tells whether some other node then knows of its absence."""
    cluster.stop(node)

    def knows(other):
        return any(it["name"] == f"n{node}" and it.get("away_s") for it in cluster.status(other).get("nodes", []))

    return bool(poll(lambda: any(map(knows, cluster.live())), 3))


@check
@marks.slow
@marks.open_bug("field-6")
def absence_is_lost_after_a_burst_of_news(control):
    """With `--away-on-stop`, a node "announces each SIGTERM by itself". A node gets one just after a founding, which
    has made much news. About one in four is lost, so it is tried 16 times. The control waits 4 s, and tries 6 times."""
    tries = 6 if control else 16
    for attempt in range(1, tries + 1):
        with Towns(size=6, flags=["--away-on-stop", "300"]) as cluster:
            time.sleep(SETTLING_S if control else 0)
            if not is_announced(cluster, 1):
                has_warned = "without having announced" in cluster.log(1)
                return (
                    False,
                    f"at try {attempt} no node heard of it, and its log {'says' if has_warned else 'hides'} that",
                )
    return True, f"all {tries} were announced"


@check
@marks.open_bug("field-7")
def absence_from_a_file_is_too_long(control):
    """The flag refuses over 3,600 s. The same setting in the `--config` file must be refused too, or else be announced.
    The control has 3,600."""
    with Towns(3, 1) as cluster:
        cluster.stop(1)
        (file := cluster.folder / "node.toml").write_text(f"away-on-stop = {3600 if control else 7200}\n")
        cluster.settings[1]["flags"] = ["--config", file]
        cluster.start(1)
        require(poll(lambda: not cluster.is_running(1) or cluster.status(1).get("ready"), 30), "n1 did not start")
        if not cluster.is_running(1):
            return not control, "it was refused"
        time.sleep(SETTLING_S)
        was_announced = is_announced(cluster, 1)
        return was_announced, f"the node started, and its stop was {'' if was_announced else 'not '}announced"
